#pragma once

#include <deque>

#include "common/callback.h"
#include "raft/output.h"

namespace subspace {

// The read barriers of one replica. Each waits for its read index and then for that to be applied.
class ReadBarrierQueue {
 public:
  // Neither `read_id` nor `deadline_tick` may decrease from one call to the next.
  void add_barrier(uint64_t read_id, uint64_t deadline_tick, Callback<void(bool)> on_done);
  void record_result(const RaftReadResult& result);
  // Runs the callbacks that are due, in order. They may add barriers.
  void complete_barriers(LogIndex applied_index, uint64_t tick);

  size_t get_size() const { return barriers_.size(); }

 private:
  struct Barrier {
    uint64_t read_id;
    uint64_t deadline_tick;
    Callback<void(bool)> on_done;
    std::optional<LogIndex> index;
  };

  std::deque<Barrier> barriers_;
  size_t answered_count_ = 0;  // the leading barriers that have a result
};

}  // namespace subspace
