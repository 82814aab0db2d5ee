#pragma once

#include <vector>

#include "raft/log.h"
#include "raft/output.h"

namespace subspace {

// Tracks which part of a replica's state has been given to the host, and which part is durable.
class RaftWriteTracker {
 public:
  explicit RaftWriteTracker(LogIndex durable_index = {})
      : written_index_(durable_index), durable_index_(durable_index) {}

  LogIndex get_written_index() const { return written_index_; }
  LogIndex get_durable_index() const { return durable_index_; }
  bool is_idle() const { return pending_writes_.empty(); }
  bool is_hard_state_durable() const { return hard_state_write_id_ <= durable_write_id_; }

  void on_hard_state_changed() { hard_state_write_id_ = next_write_id_; }
  // The next write stores the hard state, but no message waits for that.
  void request_hard_state_write() { is_hard_state_requested_ = true; }
  void on_log_truncated(LogIndex last_index);
  void on_log_reset(LogIndex snapshot_index);
  void on_persisted(uint64_t write_id);
  // Adds what has changed since the last call to `output`, as one write.
  void flush(const RaftLog& log, const RaftHardState& hard_state, RaftOutput& output);

 private:
  struct PendingWrite {
    uint64_t id = 0;
    LogIndex last_index;
  };

  std::vector<PendingWrite> pending_writes_;
  uint64_t next_write_id_ = 1;
  uint64_t hard_state_write_id_ = 0;
  uint64_t durable_write_id_ = 0;
  bool is_hard_state_requested_ = false;
  std::optional<LogIndex> reset_index_;
  LogIndex written_index_;
  LogIndex durable_index_;
};

}  // namespace subspace
