#include "gateway/frame_scheduler.h"

#include <algorithm>

#include <absl/container/inlined_vector.h>

#include "common/prefetch.h"
#include "model/protocol.h"
#include "view/viewer.h"

namespace subspace {
namespace {

// Frames this close to their deadline go with those that are due, which saves wake-ups.
constexpr Duration kDeadlineSlack = 2ms;
// A quarter of a millisecond of sends, after which requests and commits get their turn.
constexpr size_t kFramesPerSlice = 16;
// A slice that starts late is longer, so that frames keep their share of a saturated loop. Without
// them, clients take the node for dead, and their handshakes saturate it further.
constexpr Duration kLatenessPerExtraFrame = 40us;
constexpr Duration kMaxCompensatedLateness = 80ms;
// A broadcast's deadlines are spread, or thousands of frames would delay the deliveries behind
// them.
constexpr uint32_t kBroadcastSpreadMs = 100;
// Covers what FrameSender::prefetch_direct_state() reads.
constexpr size_t kPrefetchedSenderBytes = 256;

}  // namespace

FrameSender::FrameSender(FrameScheduler& scheduler)
    : scheduler_(scheduler), index_(scheduler.senders_.size()) {
  if (scheduler.free_indexes_.empty()) {
    scheduler.senders_.push_back(this);
    scheduler.deadlines_.push_back(FrameScheduler::kUnscheduled);
  } else {
    index_ = scheduler.free_indexes_.back();
    scheduler.free_indexes_.pop_back();
    scheduler.senders_[index_] = this;
  }
}

FrameSender::~FrameSender() {
  scheduler_.deadlines_[index_] = FrameScheduler::kUnscheduled;
  scheduler_.free_indexes_.push_back(index_);
}

FrameScheduler::FrameScheduler(EventLoop& loop, Duration delivery_delay, Duration broadcast_delay)
    : loop_(loop),
      delivery_delay_(delivery_delay),
      broadcast_delay_(broadcast_delay),
      timer_(
          loop, [this] { send_due_frames(); }, TimerPriority::kBulk),
      tasks_(loop) {}

void FrameScheduler::schedule_frame(const FrameSender& sender, Urgency urgency) {
  const uint32_t index = sender.index_;
  switch (urgency) {
    case Urgency::kImmediate:
      if (std::exchange(deadlines_[index], kImmediate) == kImmediate) return;
      if (!std::exchange(is_flush_posted_, true)) tasks_.post([this] { send_immediate_frames(); });
      return immediate_queue_.push_back(index);
    case Urgency::kEarlyChat:
      return lower_deadline(index, delivery_delay_ / 8);
    case Urgency::kChat:
      return lower_deadline(index, delivery_delay_ / 2);
    case Urgency::kDelivery:
      return lower_deadline(index, delivery_delay_);
    case Urgency::kKeepalive:
      return lower_deadline(index, kPendingKeepaliveInterval * 4 / 5);
    case Urgency::kBroadcast:
      return lower_deadline(index, broadcast_delay_ - Milliseconds(index % kBroadcastSpreadMs));
  }
}

void FrameScheduler::schedule_delivery(const FrameSender& sender, Duration age) {
  // Output is old when the cluster is overloaded, and more frames would add to that load.
  lower_deadline(sender.index_,
                 std::clamp(delivery_delay_ - age, delivery_delay_ / 2, delivery_delay_ * 5 / 4));
}

void FrameScheduler::lower_deadline(uint32_t index, Duration delay) {
  const MonotonicTime now = loop_.get_time();
  const MonotonicTime deadline = now + delay;
  if (deadline >= deadlines_[index]) return;
  deadlines_[index] = deadline;
  if (deadline >= scan_time_) return;
  scan_time_ = deadline;
  if (due_queue_.empty()) start_timer(now);
}

void FrameScheduler::send_immediate_frames() {
  while (!immediate_queue_.empty()) send_batch(immediate_queue_, kImmediate);
  is_flush_posted_ = false;
}

void FrameScheduler::send_due_frames() {
  const MonotonicTime now = loop_.get_time();
  if (scan_time_ <= now) collect_due_senders(now);
  const Duration lateness =
      std::clamp(now - expected_slice_time_, Duration(), kMaxCompensatedLateness);
  const size_t batch_count = 1 + lateness / kLatenessPerExtraFrame / kFramesPerSlice;
  for (size_t count = 0; count < batch_count; ++count) send_batch(due_queue_, kDue);
  start_timer(loop_.get_time());
}

void FrameScheduler::collect_due_senders(MonotonicTime now) {
  MonotonicTime earliest = kUnscheduled;
  for (MonotonicTime& deadline : deadlines_) {
    if (deadline > now + kDeadlineSlack) {
      earliest = std::min(earliest, deadline);
    } else if (deadline > kDue) {
      deadline = kDue;
      due_queue_.push_back(&deadline - deadlines_.data());
    }
  }
  scan_time_ = earliest;
}

void FrameScheduler::send_batch(std::deque<uint32_t>& queue, MonotonicTime deadline) {
  absl::InlinedVector<uint32_t, kFramesPerSlice> batch;
  for (; !queue.empty() && batch.size() < kFramesPerSlice; queue.pop_front()) {
    if (deadlines_[queue.front()] == deadline) batch.push_back(queue.front());
  }
  for (const uint32_t index : batch) prefetch_bytes(senders_[index], kPrefetchedSenderBytes);
  for (const uint32_t index : batch) senders_[index]->prefetch_direct_state();
  for (const uint32_t index : batch) senders_[index]->prefetch_indirect_state();
  for (int level = 0; level < Viewer::kPrefetchLevelCount; ++level) {
    for (const uint32_t index : batch) senders_[index]->prefetch_view_state(level);
  }
  for (const uint32_t index : batch) {
    if (deadlines_[index] != deadline) continue;
    deadlines_[index] = kUnscheduled;
    senders_[index]->send_frame();
  }
}

void FrameScheduler::start_timer(MonotonicTime now) {
  expected_slice_time_ = due_queue_.empty() ? std::max(scan_time_, now) : now;
  if (expected_slice_time_ != kUnscheduled) timer_.start(expected_slice_time_ - now);
}

}  // namespace subspace
