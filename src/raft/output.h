#pragma once

#include <optional>
#include <vector>

#include "raft/message.h"

namespace subspace {

// Answers every unanswered read whose id is at most `read_id`.
struct RaftReadResult {
  uint64_t read_id = 0;
  // The reads are linearizable once this index is applied. Empty if they timed out.
  std::optional<LogIndex> index;
};

// What the host must do for a Raft group.
struct RaftOutput {
  // Nonzero if there is something to write. The host writes the next three fields in their order,
  // after all earlier writes, and calls Raft::on_persisted(write_id) once they are durable.
  uint64_t write_id = 0;
  // Discards every stored entry: the log continues after this index, which a snapshot covers.
  std::optional<LogIndex> log_reset_index;
  // Consecutive. They replace all stored entries from the index of the first one on.
  std::vector<RaftEntry> entries;
  std::optional<RaftHardState> hard_state;

  // To be sent at once. Messages that depend on a write appear only after on_persisted().
  std::vector<RaftMessage> messages;
  std::vector<RaftReadResult> reads;
  // Peers that need a snapshot. The host calls Raft::on_snapshot_finished() for each.
  std::vector<NodeId> snapshot_recipients;
};

}  // namespace subspace
