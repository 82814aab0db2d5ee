#include "history/changes/change_queue.h"

#include "common/prefetch.h"
#include "history/reads/history_reader.h"

namespace subspace {
namespace {

// While updates arrive in every round, a reader with a loop of its own wakes only at these ticks.
// A delivery is due at a fixed time after its log entry, so it is no later for that. See
// journal/decisions/relay-ticks.md.
constexpr Duration kTickInterval = 4ms;
// Two rounds.
constexpr Duration kMaxSteadyUpdateGap = 8ms;

}  // namespace

ChangeQueue::ChangeQueue(EventLoop& loop, HistoryReader& reader, size_t max_bytes,
                         Callback<StoreState()> get_store_state, Task on_overflow)
    : loop_(loop),
      reader_(reader),
      max_bytes_(max_bytes),
      get_store_state_(std::move(get_store_state)),
      on_overflow_(std::move(on_overflow)),
      scope_(loop),
      reader_scope_(reader.get_loop()) {}

Duration ChangeQueue::measure_delay() const {
  const uint64_t unapplied_count = submitted_count_ - applied_count_;
  if (unapplied_count == 0) return {};
  return loop_.get_time() - submitted_batches_[submitted_batches_.size() - unapplied_count].time;
}

void ChangeQueue::push_update(ReadableShard& shard, const HeadUpdate& update) {
  if (batch_.updates.empty()) {
    batch_.updates.reserve(expected_update_count_);
    batch_.patches.reserve(expected_patch_bytes_);
  }
  batch_.updates.emplace_back(&shard, update);
  batch_.patches.append(update.step.patch);
  // The reader's CPU, or none, has these lines.
  if (const size_t index = batch_.updates.size() + 1; index < batch_.updates.capacity())
    prefetch_object(batch_.updates.data() + index);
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

void ChangeQueue::pace_reader() {
  const MonotonicTime now = loop_.get_time();
  if (now - std::exchange(update_time_, now) > kMaxSteadyUpdateGap ||
      &reader_.get_loop() == &loop_) {
    return;
  }
  batch_.changes.push_back({batch_.updates.size(), [&loop = reader_.get_loop()] {
                              const MonotonicTime time = loop.get_time() + kMaxSteadyUpdateGap;
                              loop.pace_wakeups(kTickInterval,
                                                time - (time - MonotonicTime()) % kTickInterval);
                            }});
}

void ChangeQueue::flush_batch() {
  while (submitted_batches_.size() > submitted_count_ - applied_count_) {
    submitted_bytes_ -= submitted_batches_.front().byte_count;
    submitted_batches_.pop_front();
  }
  if (submitted_bytes_ > max_bytes_) on_overflow_();
  is_flush_posted_ = false;
  batch_.store_state = get_store_state_();
  const size_t byte_count = sizeof(ChangeBatch) + std::exchange(change_bytes_, 0) +
                            std::span(batch_.updates).size_bytes() + batch_.patches.size();
  submitted_batches_.push_back({loop_.get_time(), byte_count});
  submitted_bytes_ += byte_count;
  ++submitted_count_;
  if (!batch_.updates.empty()) {
    pace_reader();
    expected_update_count_ = std::max(batch_.updates.size(), expected_update_count_ * 15 / 16);
    expected_patch_bytes_ = std::max(batch_.patches.size(), expected_patch_bytes_ * 15 / 16);
  }
  reader_scope_.submit([this, batch = std::exchange(batch_, {})]() mutable {
    reader_.apply_batch(batch);
    ++applied_count_;
  });
}

}  // namespace subspace
