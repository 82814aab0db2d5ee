#include "history/changes/change_queue.h"

#include "history/reads/history_reader.h"

namespace subspace {

ChangeQueue::ChangeQueue(EventLoop& loop, HistoryReader& reader, size_t max_bytes,
                         Callback<StoreState()> get_store_state, Task on_overflow)
    : reader_(reader),
      max_bytes_(max_bytes),
      get_store_state_(std::move(get_store_state)),
      on_overflow_(std::move(on_overflow)),
      scope_(loop),
      reader_scope_(reader.get_loop()) {}

void ChangeQueue::push_update(ReadableShard& shard, const VesselUpdate& update,
                              const TubeState& tubes) {
  if (batch_.updates.empty()) {
    batch_.updates.reserve(expected_update_count_);
    batch_.payloads.reserve(expected_payload_bytes_);
  }
  batch_.updates.emplace_back(&shard, update.vessel, update.motion, update.attitude,
                              update.payload.size(), tubes);
  batch_.payloads.append(update.payload);
  schedule_flush();
}

void ChangeQueue::push_change(Task apply, size_t byte_count) {
  batch_.changes.push_back({batch_.updates.size(), std::move(apply)});
  change_bytes_ += sizeof(ChangeBatch::Change) + byte_count;
  schedule_flush();
}

void ChangeQueue::schedule_flush() {
  if (!std::exchange(is_flush_posted_, true)) scope_.post([this] { flush_batch(); });
}

void ChangeQueue::flush_batch() {
  if (queued_bytes_ > max_bytes_) on_overflow_();
  is_flush_posted_ = false;
  batch_.store_state = get_store_state_();
  const size_t byte_count = sizeof(ChangeBatch) + std::exchange(change_bytes_, 0) +
                            std::span(batch_.updates).size_bytes() + batch_.payloads.size();
  queued_bytes_ += byte_count;
  if (!batch_.updates.empty()) {
    expected_update_count_ = std::max(batch_.updates.size(), expected_update_count_ * 15 / 16);
    expected_payload_bytes_ = std::max(batch_.payloads.size(), expected_payload_bytes_ * 15 / 16);
  }
  reader_scope_.submit([this, byte_count, batch = std::exchange(batch_, {})]() mutable {
    reader_.apply_batch(batch);
    queued_bytes_ -= byte_count;
  });
}

}  // namespace subspace
