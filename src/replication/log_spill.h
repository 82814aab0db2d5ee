#pragma once

#include <deque>
#include <memory>
#include <span>

#include "common/task_scope.h"
#include "raft/raft.h"
#include "replication/host_context.h"

namespace subspace {

// Keeps the data of one group's retained entries in a temporary file, so that a member that returns
// needs no snapshot. The positions stay in RaftLog. The file has no name, and ends with the
// process. See journal/decisions/log-spill.md.
class LogSpill {
 public:
  // `on_failure` must compact the log through get_last_index().
  LogSpill(ReplicaHostContext& host, ShardId shard, Raft& raft, Task on_failure);
  ~LogSpill() { close_file(); }

  // Every later entry is in memory. At least the log's base index.
  LogIndex get_last_index() const;
  bool is_empty() const { return last_index_ <= raft_.get_log().get_base_index(); }
  // Whether the entries through `index` fit the bounds on disk and memory.
  bool can_spill_through(LogIndex index) const;
  // They must be checkpointed.
  void spill_through(LogIndex index);
  // Loads the entries that follow each of `sent_indexes`, and unloads all others.
  void read_ahead(std::span<const LogIndex> sent_indexes);
  void discard_compacted_blocks();

 private:
  struct Block {
    enum class State { kUnloaded, kLoading, kLoaded };

    // It holds the entries in (`after`, `last`].
    LogIndex after;
    LogIndex last;
    uint64_t offset = 0;
    size_t size = 0;
    State state = State::kUnloaded;
  };
  class SpillFile;

  void load_block(Block& block);
  void finish_load(LogIndex last, StatusOr<std::vector<RaftEntry>> entries);
  void unload_block(Block& block);
  void report_failure(const Status& status);
  void close_file();

  ReplicaHostContext& host_;
  const ShardId shard_;
  Raft& raft_;
  Task on_failure_;

  // Only BackgroundQueue::kStore dereferences it. Null while nothing is spilled.
  std::shared_ptr<SpillFile> file_;
  // The written ones, in log order.
  std::deque<Block> blocks_;
  LogIndex last_index_;
  SpillUsage usage_;
  TaskScope scope_;
};

}  // namespace subspace
