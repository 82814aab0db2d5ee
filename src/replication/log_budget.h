#pragma once

#include <algorithm>
#include <cstddef>

#include "replication/replication_options.h"

namespace subspace {

// The memory of log entries, of one group or of all.
struct LogUsage {
  // Checkpointed, and kept for members that lack them.
  size_t retained_bytes = 0;
  // Committed, and not checkpointed.
  size_t committed_bytes = 0;
  // The part of committed_bytes whose checkpoint is in progress.
  size_t checkpointing_bytes = 0;
  size_t uncommitted_bytes = 0;
  // The part of uncommitted_bytes in groups that this node leads.
  size_t proposed_bytes = 0;
};

// What LogSpill holds, of one group or of all.
struct SpillUsage {
  void operator+=(const SpillUsage& other);
  void operator-=(const SpillUsage& other);

  // Both include the entries that were compacted since the file was created.
  size_t file_bytes = 0;
  size_t entry_count = 0;
  size_t loaded_bytes = 0;
};

// Keeps the logs of all groups of a node within log_memory_bytes, in steps: it spills retained
// entries, checkpoints early, stops proposing, and at last stops appending. Until its checkpoint an
// entry counts twice, because the state machine holds its effect.
//
// Two rules keep backpressure from becoming an outage. Every group has a reserve, so that one
// group's bulk data stops no other's updates. And a follower refuses entries only because of
// committed ones, which it frees without any peer, so that nodes never wait for each other.
class LogBudget {
 public:
  explicit LogBudget(const ReplicationOptions& options)
      : capacity_bytes_(options.log_memory_bytes),
        max_committed_bytes_(
            std::clamp(options.preferred_log_memory_bytes, capacity_bytes_, 3 * capacity_bytes_) /
            2),
        max_proposed_bytes_(options.max_uncommitted_bytes) {}

  void set_group_count(size_t group_count) { group_count_ = group_count; }
  // Replaces `group`, which starts and must end empty, by `usage`.
  void update_usage(LogUsage& group, const LogUsage& usage);
  size_t get_used_bytes() const;
  size_t get_max_used_bytes() const { return 2 * max_committed_bytes_; }

  // `entry_bytes` includes `command_bytes`.
  bool can_propose(const LogUsage& group, size_t entry_bytes, size_t command_bytes) const;
  // On a follower.
  bool can_append(const LogUsage& group, size_t byte_count, bool can_checkpoint) const;
  // False while the effects would only queue for the store, as when a restart replays a long log.
  bool can_apply(const LogUsage& group) const;

  // This much may always be retained. Otherwise a burst would cost each slower follower a snapshot.
  size_t get_min_retained_bytes() const { return capacity_bytes_ / 8; }
  bool has_excess_retention() const;
  bool may_need_early_checkpoint() const;
  // `byte_count` is the most that the checkpoint of one group would free.
  bool needs_early_checkpoint(size_t byte_count) const;

  // Returns whether the store must be flushed after the checkpoint, because a restart would
  // otherwise read more entries than the budget holds.
  bool record_checkpoint(size_t byte_count);
  void on_flush_queued() { unflushed_bytes_ = 0; }

 private:
  // The reserves of all groups together are a quarter of `limit`.
  size_t get_reserve(size_t limit) const { return limit / (4 * group_count_ + 1); }
  bool fits_in_reserve(const LogUsage& group, size_t byte_count) const {
    return group.committed_bytes + byte_count <= get_reserve(max_committed_bytes_);
  }

  const size_t capacity_bytes_;
  const size_t max_committed_bytes_;
  const size_t max_proposed_bytes_;
  size_t group_count_ = 0;
  LogUsage total_;
  // Of the entries whose checkpoints began after the last flush.
  size_t unflushed_bytes_ = 0;
};

}  // namespace subspace
