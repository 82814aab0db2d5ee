#include "model/version_difference.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "common/slot.h"
#include "model/version.h"

namespace subspace {
namespace {

// The optional parts of a record, in their order.
enum DifferenceFlag : uint8_t {
  kHasSequenceStep = 1,
  kHasStateAge = 2,
  kHasReferenceFrame = 4,
  kHasThrust = 8,
  kHasVelocity = 16,
  kHasAttitude = 32,
  kHasPayloadSize = 64,
  kHasPayloadRuns = 128
};

// Above every value of Settings.max_payload_bytes.
constexpr uint64_t kMaxDecodedPayloadBytes = 1 << 16;
// The header of a new run costs as much as repeating this many unchanged bytes.
constexpr size_t kMaxRunGapBytes = 2;

// Predictions wrap modulo 2^64, as residuals do, so an overflow costs bytes but loses nothing.
constexpr int64_t add_wrapping(uint64_t left, uint64_t right) { return left + right; }
constexpr int64_t subtract_wrapping(uint64_t left, uint64_t right) { return left - right; }
constexpr int64_t multiply_wrapping(uint64_t left, uint64_t right) { return left * right; }

constexpr uint64_t get_magnitude(int64_t value) {
  return value < 0 ? subtract_wrapping(0, value) : value;
}

// Gravity is parallel to the position. So its effect along the position's longest axis, which is
// sent, predicts its effect along the other two, without any constant of the body.
class MotionPredictor {
 public:
  MotionPredictor(const Motion& base, UniverseTime next_epoch)
      : base_(base), elapsed_ms_(subtract_wrapping(next_epoch.value, base.epoch.value)) {
    for (const size_t axis : {1, 2}) {
      if (get_magnitude(base.position_mm[axis]) > get_magnitude(base.position_mm[major_axis_])) {
        major_axis_ = axis;
      }
    }
    const int bit_count = std::bit_width(get_magnitude(base.position_mm[major_axis_]));
    shift_ = std::max(bit_count - kDirectionBits, 0);
  }

  size_t get_major_axis() const { return major_axis_; }

  int64_t predict_velocity(size_t axis, int64_t major_residual) const {
    const int64_t thrust_ms = elapsed_ms_ <= kThrustDuration.count() ? elapsed_ms_ : 0;
    const int64_t velocity = add_wrapping(
        base_.velocity_um_s[axis], multiply_wrapping(base_.thrust_um_s2[axis], thrust_ms) / 1000);
    const int64_t major_direction = get_direction(major_axis_);
    // A divisor of -1 could overflow.
    if (axis == major_axis_ || get_magnitude(major_direction) <= 1) return velocity;
    return add_wrapping(velocity,
                        multiply_wrapping(major_residual, get_direction(axis)) / major_direction);
  }

  // The trapezoidal rule.
  int64_t predict_position(size_t axis, int64_t next_velocity) const {
    const int64_t velocity_sum = add_wrapping(base_.velocity_um_s[axis], next_velocity);
    return add_wrapping(base_.position_mm[axis],
                        multiply_wrapping(velocity_sum, elapsed_ms_) / 2'000'000);
  }

 private:
  static constexpr int kDirectionBits = 28;

  // The position halfway between the two states, scaled down.
  int64_t get_direction(size_t axis) const { return predict_position(axis, 0) >> shift_; }

  const Motion& base_;
  const int64_t elapsed_ms_;
  size_t major_axis_ = 0;
  int shift_;
};

class DifferenceWriter {
 public:
  explicit DifferenceWriter(char* output) : position_(reinterpret_cast<uint8_t*>(output)) {}

  const char* get_position() const { return reinterpret_cast<const char*>(position_); }

  void write_unsigned(uint64_t value) {
    for (; value >= 0x80; value >>= 7) *position_++ = static_cast<uint8_t>(value | 0x80);
    *position_++ = static_cast<uint8_t>(value);
  }
  void write_signed(int64_t value) {
    write_unsigned(static_cast<uint64_t>(value) << 1 ^ static_cast<uint64_t>(value >> 63));
  }
  // Writes nothing, and returns false, if all of `values` are zero.
  bool write_unless_zero(const auto& values) {
    if (std::ranges::all_of(values, [](int64_t value) { return value == 0; })) return false;
    for (const int64_t value : values) write_signed(value);
    return true;
  }
  void write_bytes(std::string_view bytes) {
    std::memcpy(position_, bytes.data(), bytes.size());
    position_ += bytes.size();
  }

 private:
  uint8_t* position_;
};

uint64_t get_reference_frame(const Motion& motion) {
  return uint64_t{motion.body.value} << 1 | uint64_t{motion.is_landed};
}

// Returns the flags of the parts that it has written.
unsigned write_motion(const Motion& base, const Motion& next, DifferenceWriter& writer) {
  const MotionPredictor predictor(base, next.epoch);
  const auto get_velocity_residual = [&](size_t axis, int64_t major_residual) {
    return subtract_wrapping(next.velocity_um_s[axis],
                             predictor.predict_velocity(axis, major_residual));
  };
  const int64_t major_residual = get_velocity_residual(predictor.get_major_axis(), 0);
  std::array<int32_t, 3> thrust_steps;
  std::array<int64_t, 3> velocity_residuals;
  for (size_t axis = 0; axis < 3; ++axis) {
    thrust_steps[axis] =
        static_cast<int32_t>(int64_t{next.thrust_um_s2[axis]} - base.thrust_um_s2[axis]);
    velocity_residuals[axis] = get_velocity_residual(axis, major_residual);
  }

  unsigned flags = 0;
  if (get_reference_frame(next) != get_reference_frame(base)) {
    flags |= kHasReferenceFrame;
    writer.write_unsigned(get_reference_frame(next));
  }
  if (writer.write_unless_zero(thrust_steps)) flags |= kHasThrust;
  if (writer.write_unless_zero(velocity_residuals)) flags |= kHasVelocity;
  for (size_t axis = 0; axis < 3; ++axis) {
    writer.write_signed(subtract_wrapping(
        next.position_mm[axis], predictor.predict_position(axis, next.velocity_um_s[axis])));
  }
  return flags;
}

// The first index from `index` on at which `next` differs from `base` or is past its end.
size_t find_changed_byte(std::string_view base, std::string_view next, size_t index) {
  const size_t size = std::min(base.size(), next.size());
  const auto load_word = [&index](std::string_view bytes) {
    return boost::endian::load_little_u64(reinterpret_cast<const uint8_t*>(&bytes[index]));
  };
  for (; index + sizeof(uint64_t) <= size; index += sizeof(uint64_t)) {
    const uint64_t changed_bits = load_word(base) ^ load_word(next);
    if (changed_bits != 0) return index + std::countr_zero(changed_bits) / 8;
  }
  while (index < size && base[index] == next[index]) ++index;
  return index;
}

// Returns false if there is no run.
bool write_payload_runs(std::string_view base, std::string_view next, DifferenceWriter& writer) {
  size_t previous_end = 0;
  for (size_t start = find_changed_byte(base, next, 0); start < next.size();) {
    size_t end = start + 1;
    size_t next_start = find_changed_byte(base, next, end);
    while (next_start < next.size() && next_start <= end + kMaxRunGapBytes) {
      end = next_start + 1;
      next_start = find_changed_byte(base, next, end);
    }
    writer.write_unsigned(start - previous_end);
    writer.write_unsigned((end - start) << 1 | size_t{next_start < next.size()});
    writer.write_bytes(next.substr(start, end - start));
    previous_end = end;
    start = next_start;
  }
  return previous_end > 0;
}

// Calls visit(unchanged_count, bytes) for each run. Returns false as soon as a call does.
bool visit_payload_runs(ByteReader& reader, auto visit) {
  while (true) {
    const uint64_t unchanged_count = reader.read_varint();
    const uint64_t header = reader.read_varint();
    const std::string_view bytes = reader.read_bytes(header >> 1);
    if (reader.has_failed() || !visit(unchanged_count, bytes)) return false;
    if ((header & 1) == 0) return true;
  }
}

template <typename Integer, size_t kCount>
void read_signed_values(ByteReader& reader, std::array<Integer, kCount>& values) {
  for (Integer& value : values) value = static_cast<Integer>(reader.read_signed_varint());
}

// Counts the final bytes of varints eight at a time, without a branch per varint.
void skip_varints(ByteReader& reader, uint64_t count) {
  constexpr uint64_t kLowBits = 0x0101010101010101;
  while (reader.get_remainder().size() >= sizeof(uint64_t)) {
    const uint64_t word = boost::endian::load_little_u64(
        reinterpret_cast<const uint8_t*>(reader.get_remainder().data()));
    // Each byte is the number of varints that end at it or before it.
    const uint64_t end_counts = (~word >> 7 & kLowBits) * kLowBits;
    if (end_counts >> 56 >= count) {
      const uint64_t reached_bits = (end_counts + (0x80 - count) * kLowBits) & kLowBits << 7;
      reader.read_bytes(std::countr_zero(reached_bits) / 8 + 1);
      return;
    }
    count -= end_counts >> 56;
    reader.read_bytes(sizeof(uint64_t));
  }
  for (; count > 0; --count) reader.read_varint();
}

}  // namespace

VersionFields get_version_fields(const Version& version) {
  return {version.vessel, version.sequence, version.stamp,
          version.motion, version.attitude, version.payload};
}

VersionFields get_version_fields(const v1::VesselVersion& message) {
  const UniverseTime epoch(subtract_wrapping(message.stamp(), message.state_age_ms()));
  return {.vessel = VesselId(message.vessel_id()),
          .sequence = message.sequence(),
          .stamp = UniverseTime(message.stamp()),
          .motion = decode_motion(message.state().motion(), epoch),
          .attitude = message.state().attitude(),
          .payload = message.state().payload()};
}

size_t encode_difference(const VersionFields& base, const VersionFields& next, char* output) {
  DifferenceWriter writer(output + 1);
  unsigned flags = 0;
  // The slot is in the high bits of an id, and the serial is small.
  writer.write_unsigned(std::rotl(next.vessel.value, kSlotBits));
  writer.write_unsigned(subtract_wrapping(next.stamp.value, base.stamp.value));
  if (next.sequence != base.sequence + 1) {
    flags |= kHasSequenceStep;
    writer.write_unsigned(next.sequence - base.sequence);
  }
  if (next.motion.epoch != next.stamp) {
    flags |= kHasStateAge;
    writer.write_unsigned(subtract_wrapping(next.stamp.value, next.motion.epoch.value));
  }
  flags |= write_motion(base.motion, next.motion, writer);

  std::array<int16_t, 4> attitude_steps;
  for (size_t index = 0; index < attitude_steps.size(); ++index) {
    attitude_steps[index] =
        static_cast<int16_t>((next.attitude >> 16 * index) - (base.attitude >> 16 * index));
  }
  if (writer.write_unless_zero(attitude_steps)) flags |= kHasAttitude;

  if (next.payload.size() != base.payload.size()) {
    flags |= kHasPayloadSize;
    writer.write_unsigned(next.payload.size());
  }
  if (write_payload_runs(base.payload, next.payload, writer)) flags |= kHasPayloadRuns;
  output[0] = static_cast<char>(flags);
  return writer.get_position() - output;
}

std::optional<VersionDifference> read_difference(ByteReader& reader) {
  const std::string_view start = reader.get_remainder();
  std::optional<VersionDifference> difference(std::in_place);
  // As a local, the reader stays in registers.
  ByteReader input = reader;
  const auto flags = input.read_big_endian<uint8_t>();
  difference->vessel = VesselId(std::rotr(input.read_varint(), kSlotBits));
  difference->stamp_step_ms = static_cast<int64_t>(input.read_varint());
  if (flags & kHasSequenceStep) difference->sequence_step = input.read_varint();
  if (flags & kHasStateAge) difference->state_age_ms = static_cast<int64_t>(input.read_varint());
  if (flags & kHasReferenceFrame) difference->reference_frame = input.read_varint();
  if (flags & kHasThrust) read_signed_values(input, difference->thrust_steps);
  if (flags & kHasVelocity) read_signed_values(input, difference->velocity_residuals);
  read_signed_values(input, difference->position_residuals);
  if (flags & kHasAttitude) read_signed_values(input, difference->attitude_steps);
  if (flags & kHasPayloadSize) {
    difference->payload_size = std::min(input.read_varint(), kMaxDecodedPayloadBytes + 1);
  }
  if (flags & kHasPayloadRuns) {
    const std::string_view runs = input.get_remainder();
    visit_payload_runs(input, [](uint64_t, std::string_view) { return true; });
    difference->payload_runs = runs.substr(0, runs.size() - input.get_remainder().size());
  }
  reader = input;
  if (input.has_failed() || difference->payload_size > kMaxDecodedPayloadBytes) difference.reset();
  if (difference)
    difference->encoded = start.substr(0, start.size() - input.get_remainder().size());
  return difference;
}

VesselId skip_difference(ByteReader& reader) {
  ByteReader input = reader;
  const auto flags = input.read_big_endian<uint8_t>();
  const auto count_if_set = [flags](DifferenceFlag flag) { return flags / flag % 2; };
  const VesselId vessel(std::rotr(input.read_varint(), kSlotBits));
  // The stamp and the position are always present.
  skip_varints(input, 4 + count_if_set(kHasSequenceStep) + count_if_set(kHasStateAge) +
                          count_if_set(kHasReferenceFrame) + 3 * count_if_set(kHasThrust) +
                          3 * count_if_set(kHasVelocity) + 4 * count_if_set(kHasAttitude) +
                          count_if_set(kHasPayloadSize));
  if (flags & kHasPayloadRuns)
    visit_payload_runs(input, [](uint64_t, std::string_view) { return true; });
  reader = input;
  return vessel;
}

void apply_difference(const VersionDifference& difference, VersionFields& fields) {
  fields.sequence += difference.sequence_step;
  fields.stamp.value = add_wrapping(fields.stamp.value, difference.stamp_step_ms);

  const Motion base = fields.motion;
  Motion& next = fields.motion;
  next.epoch.value = subtract_wrapping(fields.stamp.value, difference.state_age_ms);
  if (difference.reference_frame) {
    next.body = BodyId(static_cast<uint32_t>(*difference.reference_frame >> 1));
    next.is_landed = (*difference.reference_frame & 1) != 0;
  }
  const MotionPredictor predictor(base, next.epoch);
  const int64_t major_residual = difference.velocity_residuals[predictor.get_major_axis()];
  for (size_t axis = 0; axis < 3; ++axis) {
    next.thrust_um_s2[axis] =
        static_cast<int32_t>(int64_t{base.thrust_um_s2[axis]} + difference.thrust_steps[axis]);
    next.velocity_um_s[axis] = add_wrapping(predictor.predict_velocity(axis, major_residual),
                                            difference.velocity_residuals[axis]);
    next.position_mm[axis] =
        add_wrapping(predictor.predict_position(axis, next.velocity_um_s[axis]),
                     difference.position_residuals[axis]);
  }

  uint64_t attitude = 0;
  for (size_t index = 0; index < difference.attitude_steps.size(); ++index) {
    const uint64_t component = (fields.attitude >> 16 * index) + difference.attitude_steps[index];
    attitude |= (component & 0xffff) << 16 * index;
  }
  fields.attitude = attitude;
}

bool apply_payload_runs(const VersionDifference& difference, std::span<char> payload) {
  if (difference.payload_runs.empty()) return true;
  ByteReader reader(difference.payload_runs);
  return visit_payload_runs(reader, [&payload](uint64_t unchanged_count, std::string_view bytes) {
    if (unchanged_count > payload.size() || bytes.size() > payload.size() - unchanged_count) {
      return false;
    }
    std::ranges::copy(bytes, payload.data() + unchanged_count);
    payload = payload.subspan(unchanged_count + bytes.size());
    return true;
  });
}

}  // namespace subspace
