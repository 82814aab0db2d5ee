#include "replication/read_barrier_queue.h"

namespace subspace {

void ReadBarrierQueue::add_barrier(uint64_t read_id, uint64_t deadline_tick,
                                   Callback<void(bool)> on_done) {
  barriers_.push_back({read_id, deadline_tick, std::move(on_done)});
}

void ReadBarrierQueue::record_result(const RaftReadResult& result) {
  while (answered_count_ < barriers_.size() &&
         barriers_[answered_count_].read_id <= result.read_id) {
    barriers_[answered_count_++].index = result.index;
  }
}

void ReadBarrierQueue::complete_barriers(LogIndex applied_index, uint64_t tick) {
  while (!barriers_.empty()) {
    Barrier& barrier = barriers_.front();
    const bool has_passed = barrier.index && *barrier.index <= applied_index;
    const bool has_failed = (answered_count_ > 0 && !barrier.index) || tick > barrier.deadline_tick;
    if (!has_passed && !has_failed) return;
    Callback<void(bool)> on_done = std::move(barrier.on_done);
    barriers_.pop_front();
    if (answered_count_ > 0) --answered_count_;
    on_done(has_passed);
  }
}

}  // namespace subspace
