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
  // A follower campaigns after one to two times this long without a leader.
  Duration election_timeout = 460ms;

  // A voter that has been unreachable for this long is suspended, so that the others can restart
  // without it. It cannot replace either of them until both have seen it again, so a node that may
  // only be cut off gets longer than one that has closed its links. See
  // journal/decisions/suspension.md.
  Duration closed_peer_suspension_delay = 500ms;
  Duration silent_peer_suspension_delay = 10s;

  // A round proposes and sends for all groups together. Under load there is one per
  // round_interval; after an idle period, up to max_round_burst start without delay.
  Duration round_interval = 4ms;
  // The loop relays the updates of gateway loops, so it also wakes kRelayLeadTime before a round.
  bool relays_updates = false;
  int max_round_burst = 8;
  // Updates wait for every second round while nearly all are still committed within this time.
  // Zero also keeps the loop from coalescing its wake-ups. At twice round_interval, every round is
  // used. 23 ms took 1,200 players from 2.06 to 1.53 cores, but missed the acknowledgement target
  // around faults: use it where CPU matters more than 6 ms. See
  // journal/measurements/cost-per-node.md.
  Duration update_commit_target = 8ms;
  // How far into a round a sync may wait for entries. Later ones need a second sync.
  Duration sync_delay = 2ms;
  Duration read_barrier_timeout = 1s;
  size_t max_read_barriers = 65536;  // per group

  // Per group. A single command may exceed max_entry_bytes, up to kMaxCommandBytes.
  size_t max_entry_bytes = size_t{1} << 20;
  // For all groups that the node leads.
  size_t max_uncommitted_bytes = size_t{8} << 20;
  // For the entries that all groups hold in memory; see LogBudget.
  size_t log_memory_bytes = size_t{208} << 20;
  // If this is more, the entries that await a checkpoint may use it instead, up to three times
  // log_memory_bytes. Retention, bulk data and flushes keep their bounds.
  size_t preferred_log_memory_bytes = 0;
  // Per group and follower. The sum over one link must stay below the bound of its queue.
  size_t max_inflight_bytes = size_t{512} << 10;
  // Checkpointed entries that each group keeps in memory, so that a slow follower needs no
  // snapshot, as far as log_memory_bytes allows.
  size_t retained_log_bytes = size_t{16} << 20;
  // The same bound while a follower receives a snapshot, after which it needs the entries since.
  size_t snapshot_retained_log_bytes = size_t{128} << 20;
  // That bound also applies while a follower lags by less than this, so that replacing a failed
  // link during a burst costs no snapshot.
  Duration link_failover_time = 1500ms;
  // Retained entries beyond those bounds go to temporary files, of this size for all groups. After
  // a longer absence, a snapshot is usually cheaper than the replay.
  size_t max_spilled_log_bytes = size_t{2} << 30;
  Duration max_spilled_log_age = 5min;
  // The entry bytes that are applied before the host yields to other events.
  size_t apply_slice_bytes = size_t{128} << 10;

  // Every group is checkpointed once in this time, one after another.
  Duration checkpoint_interval = 20s;

  size_t snapshot_chunk_bytes = size_t{256} << 10;
  // For all outgoing snapshots of the node together.
  size_t snapshot_bytes_per_second = size_t{64} << 20;
  size_t max_outgoing_snapshots = 4;
  // A transfer that makes no progress for this long is abandoned.
  Duration snapshot_timeout = 20s;

  // While one sync of the log has taken longer than this, the node gives up its leaderships.
  Duration slow_disk_timeout = 1s;
  // While more than this awaits a sync, the node accepts no proposals and no entries.
  size_t max_unsynced_bytes = size_t{32} << 20;

  WriteAheadLogOptions log;
};

inline constexpr size_t kMaxCommandBytes = size_t{12} << 20;

}  // namespace subspace
