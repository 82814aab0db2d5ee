"""Decodes ViewUpdate.differences, which docs/protocol.md defines."""

import collections
import enum

from google.protobuf.message import DecodeError

from . import messages as v1
from .view import clears_view, copy_version

_POSITION_FIELDS = ("x_mm", "y_mm", "z_mm")
_VELOCITY_FIELDS = ("vx_um_s", "vy_um_s", "vz_um_s")
_THRUST_FIELDS = ("ax_um_s2", "ay_um_s2", "az_um_s2")
_THRUST_DURATION_MS = 5000
_DIRECTION_BITS = 28
_MAX_PAYLOAD_BYTES = 1 << 16
_RETAINED_DEPARTURE_COUNT = 256


class _Part(enum.IntEnum):
    """The flags of a record's optional parts."""

    SEQUENCE_STEP = 1
    STATE_AGE = 2
    REFERENCE_FRAME = 4
    THRUST = 8
    VELOCITY = 16
    ATTITUDE = 32
    PAYLOAD_SIZE = 64
    PAYLOAD_RUNS = 128


class _Reader:
    def __init__(self, data: bytes) -> None:
        self._data = data
        self._offset = 0

    def is_empty(self) -> bool:
        return self._offset == len(self._data)

    def read_bytes(self, size: int) -> bytes:
        self._offset += size
        if self._offset > len(self._data):
            raise DecodeError("a record of differences is truncated")
        return self._data[self._offset - size:self._offset]

    def read_unsigned(self) -> int:
        value = 0
        for index, byte in enumerate(self._data[self._offset:self._offset + 10]):
            value |= (byte & 0x7f) << 7 * index
            if byte < 0x80:
                self._offset += index + 1
                return value % 2**64
        raise DecodeError("a varint of differences is malformed")

    def read_signed_values(self, count: int) -> list[int]:
        values = [self.read_unsigned() for _ in range(count)]
        return [value >> 1 ^ -(value & 1) for value in values]


class DifferenceDecoder:
    """Turns the differences of one connection into versions."""

    def __init__(self) -> None:
        self._bases: dict[int, v1.VesselVersion] = {}
        # The bases with which vessels have left, the oldest first.
        self._departures: collections.deque[v1.VesselVersion] = collections.deque()

    def decode_update(self, update: v1.ViewUpdate) -> None:
        """Call it for every ViewUpdate. It appends `differences` to `versions`, and clears them."""
        for version in update.versions:
            if version.difference:
                self._decode_embedded_record(version)
        reader = _Reader(update.differences)
        while not reader.is_empty():
            self._decode_record(reader, update.versions.add())
        update.ClearField("differences")
        bases = {version.vessel_id: copy_version(version) for version in update.versions}
        for vessel_id, base in bases.items():
            if not base.HasField("attributes") and vessel_id in self._bases:
                base.attributes.CopyFrom(self._bases[vessel_id].attributes)
        if clears_view(update):
            self._bases.clear()
            self._departures.clear()
        self._bases.update(bases)
        self._departures.extend(self._bases[vessel_id] for vessel_id in update.left_vessel_ids
                                if vessel_id in self._bases)
        retained_count = _RETAINED_DEPARTURE_COUNT if update.HasField("cut_distance_m") else 0
        while len(self._departures) > retained_count:
            base = self._departures.popleft()
            if self._bases.get(base.vessel_id) is base:
                del self._bases[base.vessel_id]

    def _decode_embedded_record(self, version: v1.VesselVersion) -> None:
        reader = _Reader(version.difference)
        self._decode_record(reader, version)
        if not reader.is_empty():
            raise DecodeError("VesselVersion.difference holds more than one record")
        version.ClearField("difference")
        if version.has_only_cargo:
            unchanged = copy_version(self._bases[version.vessel_id]).attributes
            unchanged.ClearField("cargo")
            version.attributes.MergeFrom(unchanged)
            version.ClearField("has_only_cargo")

    def _decode_record(self, reader: _Reader, version: v1.VesselVersion) -> None:
        flags = reader.read_bytes(1)[0]
        serial, slot = divmod(reader.read_unsigned(), 2**16)
        version.vessel_id = slot << 48 | serial
        base = self._bases.get(version.vessel_id)
        if base is None:
            raise DecodeError(
                f"a difference names vessel {version.vessel_id}, which is not in view")
        version.stamp = _wrap_signed(base.stamp + reader.read_unsigned())
        sequence_step = reader.read_unsigned() if flags & _Part.SEQUENCE_STEP else 1
        version.sequence = (base.sequence + sequence_step) % 2**64
        if flags & _Part.STATE_AGE:
            version.state_age_ms = _wrap_signed(reader.read_unsigned())

        state = version.state
        state.CopyFrom(base.state)
        elapsed_ms = (version.stamp - version.state_age_ms) - (base.stamp - base.state_age_ms)
        _update_motion(reader, flags, _wrap_signed(elapsed_ms), state.motion)
        if flags & _Part.ATTITUDE:
            state.attitude = sum(((state.attitude >> 16 * index) + step) % 2**16 << 16 * index
                                 for index, step in enumerate(reader.read_signed_values(4)))
        state.payload = _decode_payload(reader, flags, state.payload)


def _update_motion(reader: _Reader, flags: int, elapsed_ms: int, motion: v1.Motion) -> None:
    position, velocity, thrust = (
        [getattr(motion, name) for name in names]
        for names in (_POSITION_FIELDS, _VELOCITY_FIELDS, _THRUST_FIELDS))
    if flags & _Part.REFERENCE_FRAME:
        reference_frame = reader.read_unsigned()
        motion.body_id, motion.is_landed = (reference_frame >> 1) % 2**32, bool(reference_frame & 1)
    thrust_steps = reader.read_signed_values(3) if flags & _Part.THRUST else [0, 0, 0]
    velocity_residuals = reader.read_signed_values(3) if flags & _Part.VELOCITY else [0, 0, 0]
    position_residuals = reader.read_signed_values(3)

    def predict_position(axis: int, next_velocity: int) -> int:
        return _wrap_signed(
            position[axis] + _scale_value(velocity[axis] + next_velocity, elapsed_ms, 2_000_000))

    major_axis = max(range(3), key=lambda axis: abs(position[axis]))
    shift = max(position[major_axis].bit_length() - _DIRECTION_BITS, 0)
    direction = [predict_position(axis, 0) >> shift for axis in range(3)]
    thrust_ms = elapsed_ms if elapsed_ms <= _THRUST_DURATION_MS else 0
    for axis in range(3):
        next_velocity = (
            velocity[axis] + _scale_value(thrust[axis], thrust_ms, 1000) + velocity_residuals[axis])
        if axis != major_axis and abs(direction[major_axis]) > 1:
            next_velocity += _scale_value(
                velocity_residuals[major_axis], direction[axis], direction[major_axis])
        next_position = predict_position(axis, next_velocity) + position_residuals[axis]
        setattr(motion, _POSITION_FIELDS[axis], _wrap_signed(next_position))
        setattr(motion, _VELOCITY_FIELDS[axis], _wrap_signed(next_velocity))
        setattr(motion, _THRUST_FIELDS[axis], _wrap_signed(thrust[axis] + thrust_steps[axis], 32))


def _decode_payload(reader: _Reader, flags: int, base: bytes) -> bytes:
    size = reader.read_unsigned() if flags & _Part.PAYLOAD_SIZE else len(base)
    if size > _MAX_PAYLOAD_BYTES:
        raise DecodeError(f"payload size {size} of a difference exceeds {_MAX_PAYLOAD_BYTES}")
    payload = bytearray(base[:size].ljust(size, b"\0"))
    end = 0
    has_run = flags & _Part.PAYLOAD_RUNS
    while has_run:
        start = end + reader.read_unsigned()
        run_size, has_run = divmod(reader.read_unsigned(), 2)
        end = start + run_size
        if end > size:
            raise DecodeError(f"a difference writes up to offset {end} of a {size}-byte payload")
        payload[start:end] = reader.read_bytes(run_size)
    return bytes(payload)


def _wrap_signed(value: int, bit_count: int = 64) -> int:
    sign_bit = 1 << bit_count - 1
    return (value + sign_bit) % (2 * sign_bit) - sign_bit


def _scale_value(value: int, multiplier: int, divisor: int) -> int:
    """The product wraps to 64 bits, and the quotient is rounded toward zero."""
    product = _wrap_signed(value * multiplier)
    quotient = abs(product) // abs(divisor)
    return quotient if (product < 0) == (divisor < 0) else -quotient
