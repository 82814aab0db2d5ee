#include "gateway/connection/frame_scheduler.h"

#include <algorithm>

#include <absl/container/inlined_vector.h>

#include "common/prefetch.h"
#include "common/time_slice.h"
#include "model/protocol.h"

namespace subspace {
namespace {

// The next bucket goes with those that are due, which saves wake-ups.
constexpr Duration kDeadlineSlack = 1ms;
// Their cache misses overlap.
constexpr size_t kFramesPerBatch = 16;
using Batch = absl::InlinedVector<uint32_t, kFramesPerBatch>;
// The datagrams of a slice leave in one system call, which evicts the code of their assembly. Both
// take about half a millisecond, after which requests and commits get their turn.
constexpr size_t kMaxBatchesPerSlice = 4;
// Deadlines below any other, of the senders that are queued.
constexpr MonotonicTime kImmediate = MonotonicTime::min();
constexpr MonotonicTime kDue = kImmediate + 1ns;
constexpr MonotonicTime kUnscheduled = MonotonicTime::max();
// If all readers of a chat message had one deadline, the last would be far past it, and so would
// the deliveries behind them.
constexpr Duration kMaxChatDeadlineSpacing = 100us;
constexpr Duration kMaxChatDeadlineSpread = 100ms;
// Covers what a frame reads of the connection itself.
constexpr size_t kPrefetchedSenderBytes = 344;

MonotonicTime get_bucket_time(MonotonicTime deadline) {
  return std::chrono::floor<Milliseconds>(deadline);
}

}  // namespace

FrameSender::FrameSender(FrameScheduler& scheduler)
    : scheduler_(scheduler), index_(scheduler.near_queue_.get_senders().add_owner(*this)) {
  scheduler.far_queue_.get_senders().add_owner(*this);
}

FrameSender::~FrameSender() {
  scheduler_.near_queue_.get_senders().remove_owner(index_);
  scheduler_.far_queue_.get_senders().remove_owner(index_);
}

FrameScheduler::FrameScheduler(EventLoop& loop, Duration delivery_delay, Duration broadcast_delay,
                               Callback<void(Duration)> on_deadline_served)
    : loop_(loop),
      delivery_delay_(delivery_delay),
      broadcast_delay_(broadcast_delay),
      on_deadline_served_(std::move(on_deadline_served)),
      frame_buffers_(kFramesPerBatch),
      tasks_(loop) {}

void FrameScheduler::schedule_frame(const FrameSender& sender, Urgency urgency) {
  const uint32_t index = sender.index_;
  switch (urgency) {
    case Urgency::kImmediate:
      if (near_queue_.get_senders().get_deadline(index) == kImmediate) return;
      near_queue_.get_senders().set_deadline(index, kImmediate);
      if (!std::exchange(is_flush_posted_, true)) tasks_.post([this] { send_immediate_frames(); });
      return immediate_queue_.push_back(index);
    case Urgency::kDelivery:
      return schedule_frame(sender, loop_.get_recent_time() + delivery_delay_);
    case Urgency::kKeepalive:
      return schedule_frame(sender, loop_.get_recent_time() + kPendingKeepaliveInterval * 4 / 5);
  }
}

void FrameScheduler::schedule_frame(const FrameSender& sender, MonotonicTime deadline) {
  near_queue_.lower_deadline(sender.index_, deadline);
}

void FrameScheduler::schedule_delivery(uint32_t sender_index, const FrameRequest& request) {
  // Output is old when the cluster is overloaded, and more frames would add to that load.
  const Duration delay =
      std::clamp(delivery_delay_ - request.age, delivery_delay_ / 2, delivery_delay_ * 5 / 4);
  (request.scheduling_class == SchedulingClass::kFarUpdate ? far_queue_ : near_queue_)
      .lower_deadline(sender_index, loop_.get_recent_time() + delay + request.extra_delay);
}

DeadlineSeries FrameScheduler::spread_chat_deadlines(bool is_broadcast, size_t reader_count) const {
  // A chat message has already passed two logs.
  const Duration delay = is_broadcast ? broadcast_delay_ : delivery_delay_ / 2;
  const Duration spread = std::min(delay * 3 / 4, kMaxChatDeadlineSpread);
  const auto divisor = static_cast<int64_t>(std::max<size_t>(reader_count, 1));
  return {.latest = loop_.get_time() + delay,
          .spacing = std::min(spread / divisor, kMaxChatDeadlineSpacing)};
}

void FrameScheduler::send_immediate_frames() {
  while (!immediate_queue_.empty()) {
    Batch batch;
    for (; !immediate_queue_.empty() && batch.size() < kFramesPerBatch;
         immediate_queue_.pop_front()) {
      const uint32_t index = immediate_queue_.front();
      if (near_queue_.get_senders().get_deadline(index) == kImmediate) batch.push_back(index);
    }
    send_batch(batch);
  }
  is_flush_posted_ = false;
}

void FrameScheduler::send_batch(std::span<const uint32_t> indexes) {
  DeadlineTable<FrameSender>& senders = near_queue_.get_senders();
  for (const uint32_t index : indexes) {
    prefetch_bytes(&senders.get_owner(index), kPrefetchedSenderBytes);
    far_queue_.get_senders().prefetch_deadline(index);
  }
  for (const uint32_t index : indexes) senders.get_owner(index).prefetch_direct_state();
  for (const uint32_t index : indexes) senders.get_owner(index).prefetch_indirect_state();
  for (int level = 0; level < Viewer::kPrefetchLevelCount; ++level) {
    for (const uint32_t index : indexes) senders.get_owner(index).prefetch_view_state(level);
  }
  const MonotonicTime now = loop_.get_time();
  auto buffer = frame_buffers_.begin();
  for (const uint32_t index : indexes) {
    senders.set_deadline(index, kUnscheduled);
    far_queue_.get_senders().set_deadline(index, kUnscheduled);
    if (FrameSender* sender = senders.find_owner(index)) sender->assemble_frame(now, *buffer++);
  }
  for (const uint32_t index : indexes) {
    if (FrameSender* sender = senders.find_owner(index)) sender->send_frame(now);
  }
}

FrameScheduler::DeadlineQueue::DeadlineQueue(FrameScheduler& scheduler,
                                             SchedulingClass scheduling_class)
    : scheduler_(scheduler),
      timer_(scheduler.loop_, [this] { send_due_frames(); }, scheduling_class) {}

void FrameScheduler::DeadlineQueue::lower_deadline(uint32_t index, MonotonicTime deadline) {
  if (deadline >= senders_.get_deadline(index)) return;
  senders_.set_deadline(index, deadline);
  get_bucket(deadline).push_back(index);
  if (deadline >= first_bucket_time_) return;
  first_bucket_time_ = get_bucket_time(deadline);
  if (due_senders_.empty()) start_timer();
}

std::vector<uint32_t>& FrameScheduler::DeadlineQueue::get_bucket(MonotonicTime time) {
  return buckets_[static_cast<uint64_t>(get_bucket_time(time).time_since_epoch() / 1ms) %
                  buckets_.size()];
}

void FrameScheduler::DeadlineQueue::collect_due_senders(MonotonicTime limit) {
  const MonotonicTime end_time = get_bucket_time(limit) + 1ms;
  const Duration period = std::ssize(buckets_) * 1ms;
  for (MonotonicTime time = first_bucket_time_;
       time < std::min(end_time, first_bucket_time_ + period); time += 1ms) {
    std::vector<uint32_t>& bucket = get_bucket(time);
    std::erase_if(bucket, [&](uint32_t index) {
      const MonotonicTime deadline = senders_.get_deadline(index);
      if (deadline <= kDue || deadline == kUnscheduled || &get_bucket(deadline) != &bucket)
        return true;
      if (deadline >= end_time) return false;
      due_senders_.emplace_back(index, deadline);
      senders_.set_deadline(index, kDue);
      return true;
    });
  }
  first_bucket_time_ = MonotonicTime::max();
  for (MonotonicTime time = end_time; time < end_time + period; time += 1ms) {
    if (get_bucket(time).empty()) continue;
    first_bucket_time_ = time;
    return;
  }
}

void FrameScheduler::DeadlineQueue::send_due_frames() {
  const MonotonicTime now = scheduler_.loop_.get_time();
  if (first_bucket_time_ <= now) collect_due_senders(now + kDeadlineSlack);
  const TimeSlice slice(scheduler_.loop_);
  size_t batch_count = 0;
  do {
    send_next_batch(now);
  } while (!due_senders_.empty() && ++batch_count < kMaxBatchesPerSlice && !slice.has_expired());
  start_timer();
}

void FrameScheduler::DeadlineQueue::send_next_batch(MonotonicTime now) {
  Batch batch;
  for (; !due_senders_.empty() && batch.size() < kFramesPerBatch; due_senders_.pop_front()) {
    const auto [index, deadline] = due_senders_.front();
    // An immediate frame may have taken its place, which is late all the same.
    if (this == &scheduler_.near_queue_) scheduler_.on_deadline_served_(now - deadline);
    if (senders_.get_deadline(index) == kDue) batch.push_back(index);
  }
  scheduler_.send_batch(batch);
}

void FrameScheduler::DeadlineQueue::start_timer() {
  if (!due_senders_.empty()) return timer_.start(0s);
  if (first_bucket_time_ != MonotonicTime::max())
    timer_.start(std::max(first_bucket_time_ - scheduler_.loop_.get_time(), Duration()));
}

}  // namespace subspace
