#include "raft/write_tracker.h"

#include <algorithm>
#include <utility>

#include "common/check.h"

namespace subspace {

void RaftWriteTracker::on_log_truncated(LogIndex last_index) {
  // A write in progress holds the removed entries, so it proves nothing about their replacements.
  for (PendingWrite& write : pending_writes_)
    write.last_index = std::min(write.last_index, last_index);
  written_index_ = std::min(written_index_, last_index);
  durable_index_ = std::min(durable_index_, last_index);
}

void RaftWriteTracker::on_log_reset(LogIndex snapshot_index) {
  pending_writes_.clear();
  reset_index_ = written_index_ = durable_index_ = snapshot_index;
}

void RaftWriteTracker::on_persisted(uint64_t write_id) {
  SUBSPACE_CHECK(write_id < next_write_id_);
  durable_write_id_ = std::max(durable_write_id_, write_id);
  auto write = pending_writes_.begin();
  for (; write != pending_writes_.end() && write->id <= write_id; ++write) {
    durable_index_ = write->last_index;
  }
  pending_writes_.erase(pending_writes_.begin(), write);
}

void RaftWriteTracker::flush(const RaftLog& log, const RaftHardState& hard_state,
                             RaftOutput& output) {
  output.log_reset_index = std::exchange(reset_index_, std::nullopt);
  while (written_index_ < log.get_last_index()) {
    written_index_ = written_index_ + 1;
    output.entries.push_back(log.get_entry(written_index_));
  }
  if (std::exchange(is_hard_state_requested_, false) || hard_state_write_id_ == next_write_id_)
    output.hard_state = hard_state;
  if (!output.log_reset_index && output.entries.empty() && !output.hard_state) return;
  output.write_id = next_write_id_++;
  pending_writes_.push_back({output.write_id, written_index_});
}

}  // namespace subspace
