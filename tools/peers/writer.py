"""One connection of the `writes` scenario, for a peer."""

import itertools
import random
import time
import zlib
from dataclasses import dataclass, field

from peer import REPLICA_COUNT, Peer, Update

# The size of the VesselState that subspace-bench sends: motion, attitude and a 128-byte payload.
# Neither peer compresses, so the content does not matter.
STATE_BYTES = 194
VERIFIED_VESSEL_STRIDE = 20
FIRST_VESSEL_ID = 1 << 40


@dataclass(frozen=True)
class Workload:
    writer_count: int
    vessels_per_writer: int
    batch_size: int
    zipf_exponent: float
    duration_s: int


@dataclass
class WriteRecord:
    update_count: int = 0
    # For a sample of the vessel ids, the busiest included: the sum of their updates' checksums.
    checksums: dict[int, int] = field(default_factory=dict)


class VerificationError(Exception):
    pass


def compute_checksum(update: Update) -> int:
    return zlib.crc32(update.state, update.stamp & 0xFFFFFFFF)


def write_updates(peer: Peer, workload: Workload, writer_index: int) -> WriteRecord:
    """Appends batches for `workload.duration_s`, then checks that a stale update is refused."""
    generator = random.Random(writer_index)
    first_id = FIRST_VESSEL_ID + writer_index * workload.vessels_per_writer
    vessel_ids = range(first_id, first_id + workload.vessels_per_writer)
    cumulative_weights = list(itertools.accumulate(
        rank ** -workload.zipf_exponent for rank in range(1, len(vessel_ids) + 1)))
    record = WriteRecord(checksums=dict.fromkeys(vessel_ids[::VERIFIED_VESSEL_STRIDE], 0))
    connection = peer.open_connection(0)

    def append_updates(updates: list[Update], expected_count: int) -> None:
        appended_count = connection.append_updates(updates)
        if appended_count != expected_count:
            raise VerificationError(f"appended {appended_count} updates, expected {expected_count}")
        record.update_count += appended_count

    deadline = time.monotonic() + workload.duration_s
    while True:
        stamp = time.monotonic_ns() // 1_000_000
        batch = [Update(vessel_id, stamp, generator.randbytes(STATE_BYTES))
                 for vessel_id in generator.choices(
                     vessel_ids, cum_weights=cumulative_weights, k=workload.batch_size)]
        append_updates(batch, expected_count=len(batch))
        for update in batch:
            if update.vessel_id in record.checksums:
                record.checksums[update.vessel_id] += compute_checksum(update)
        if time.monotonic() >= deadline:
            append_updates([batch[0]._replace(stamp=stamp - 1)], expected_count=0)
            return record


def verify_replicas(peer: Peer, record: WriteRecord) -> None:
    for replica_index in range(REPLICA_COUNT):
        connection = peer.open_connection(replica_index)
        for vessel_id, expected_checksum in record.checksums.items():
            checksum = sum(map(compute_checksum, connection.read_history(vessel_id)))
            if checksum != expected_checksum:
                raise VerificationError(f"vessel {vessel_id} has checksum {checksum} on replica "
                                        f"{replica_index}, expected {expected_checksum}")
