#pragma once

#include <cstddef>

#include "common/time.h"
#include "storage/write_ahead_log.h"

namespace subspace {

struct ReplicationOptions {
  // One timer drives the timeouts, heartbeats and idle entries of all groups, so that they share a
  // sync and a frame. Other intervals are rounded down to whole ticks. Timeouts count the ticks
  // that were run, so they do not expire while the local process is paused.
  Duration tick_interval = 20ms;
  Duration heartbeat_interval = 100ms;
  Duration min_election_timeout = 500ms;
  Duration max_election_timeout = 900ms;

  // The minimum time between two rounds of proposals and read barriers. An idle node starts a round
  // at once.
  Duration round_interval = 2ms;
  Duration read_barrier_timeout = 1s;

  // Per group. A single command may exceed max_entry_bytes, up to kMaxCommandBytes.
  size_t max_entry_bytes = size_t{1} << 20;
  size_t max_uncommitted_bytes = size_t{16} << 20;
  // Checkpointed entries that each group keeps in memory, so that a slow follower needs no
  // snapshot.
  size_t retained_log_bytes = size_t{8} << 20;
  // The entry bytes that one group applies before it yields to other events.
  size_t apply_slice_bytes = size_t{64} << 10;

  // Every group is checkpointed once in this time, one after another.
  Duration checkpoint_interval = 10s;

  size_t snapshot_chunk_bytes = size_t{256} << 10;
  // For all outgoing snapshots of the node together.
  size_t snapshot_bytes_per_second = size_t{64} << 20;
  size_t max_outgoing_snapshots = 4;
  // A transfer that makes no progress for this long is abandoned.
  Duration snapshot_timeout = 20s;

  // While one sync of the log has taken longer than this, the node gives up its leaderships.
  Duration slow_disk_timeout = 3s;
  // While more than this awaits a sync, the node accepts no proposals and no entries.
  size_t max_unsynced_bytes = size_t{64} << 20;

  WriteAheadLogOptions log;
};

inline constexpr size_t kMaxCommandBytes = size_t{12} << 20;

}  // namespace subspace
