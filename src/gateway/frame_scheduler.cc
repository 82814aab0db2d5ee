#include "gateway/frame_scheduler.h"

#include <algorithm>
#include <functional>

#include "model/protocol.h"
#include "view/viewer.h"

namespace subspace {
namespace {

// Frames this close to their deadline go with those that are due, which saves wake-ups.
constexpr Duration kDeadlineSlack = 1ms;
// A third of a millisecond of sends, after which requests and commits get their turn.
constexpr int kFramesPerSlice = 16;
// A slice that starts late is longer, so that frames keep their share of a saturated loop. Without
// them, clients take the node for dead, and their handshakes saturate it further.
constexpr Duration kLatenessPerExtraFrame = 40us;
constexpr Duration kMaxCompensatedLateness = 80ms;
// A broadcast makes thousands of frames due at once. They get what deliveries leave of each slice,
// and at least this fraction of it.
constexpr int kMinQueueShareDivisor = 5;

}  // namespace

FrameScheduler::FrameScheduler(EventLoop& loop, Duration delivery_delay, Duration broadcast_delay)
    : loop_(loop),
      delays_{0ms, delivery_delay / 2, delivery_delay, kPendingKeepaliveInterval * 4 / 5,
              broadcast_delay},
      timer_(
          loop, [this] { send_due_frames(); }, TimerPriority::kBulk),
      tasks_(loop) {}

void FrameScheduler::schedule_frame(FrameSender& sender, Urgency urgency) {
  if (urgency != Urgency::kImmediate) {
    return enqueue_sender(urgency == Urgency::kBroadcast ? broadcasts_ : deliveries_, sender,
                          delays_[static_cast<size_t>(urgency)]);
  }
  if (sender.is_linked() && sender.deadline_ == MonotonicTime::min()) return;
  if (!std::exchange(is_flush_posted_, true)) tasks_.post([this] { send_immediate_frames(); });
  sender.deadline_ = MonotonicTime::min();
  sender.unlink();
  immediate_senders_.push_back(sender);
}

void FrameScheduler::schedule_delivery(FrameSender& sender, Duration age) {
  const Duration delay = delays_[static_cast<size_t>(Urgency::kDelivery)];
  // Output is old when the cluster is overloaded, and more frames would add to that load.
  enqueue_sender(deliveries_, sender, std::clamp(delay - age, delay / 2, delay * 5 / 4));
}

void FrameScheduler::enqueue_sender(Queue& queue, FrameSender& sender, Duration delay) {
  const MonotonicTime now = loop_.get_time();
  const MonotonicTime deadline = std::chrono::floor<Milliseconds>(now + delay);
  if (sender.is_linked() && sender.deadline_ <= deadline) return;
  sender.deadline_ = deadline;
  sender.unlink();
  queue[deadline].push_back(sender);
  wake_at(deadline, now);
}

void FrameScheduler::send_immediate_frames() {
  while (!immediate_senders_.empty()) send_batch(immediate_senders_, kFramesPerSlice);
  is_flush_posted_ = false;
}

void FrameScheduler::send_due_frames() {
  wake_time_ = MonotonicTime::max();
  const MonotonicTime now = loop_.get_time();
  const Duration lateness =
      std::clamp(now - expected_slice_time_, Duration(), kMaxCompensatedLateness);
  const int slice_size = kFramesPerSlice + static_cast<int>(lateness / kLatenessPerExtraFrame);
  const int delivery_count = send_frames(deliveries_, now + kDeadlineSlack, slice_size);
  send_frames(broadcasts_, now + kDeadlineSlack,
              std::max(slice_size - delivery_count, slice_size / kMinQueueShareDivisor));
  const MonotonicTime end_time = loop_.get_time();
  for (Queue* queue : {&deliveries_, &broadcasts_}) {
    while (!queue->empty() && queue->begin()->second.empty()) queue->erase(queue->begin());
    if (!queue->empty()) wake_at(queue->begin()->first, end_time);
  }
}

int FrameScheduler::send_frames(Queue& queue, MonotonicTime due_time, int max_count) {
  int count = 0;
  while (count < max_count && !queue.empty() && queue.begin()->first <= due_time) {
    const auto first = queue.begin();
    count += send_batch(first->second, std::min(max_count - count, kFramesPerSlice));
    if (first->second.empty()) queue.erase(first);
  }
  return count;
}

int FrameScheduler::send_batch(SenderList& senders, int max_count) {
  int count = 0;
  for (const FrameSender& sender : senders) {
    if (count == max_count) break;
    sender.prefetch_direct_state();
    ++count;
  }
  std::for_each_n(senders.begin(), count, std::mem_fn(&FrameSender::prefetch_indirect_state));
  for (int level = 0; level < Viewer::kPrefetchLevelCount; ++level) {
    std::for_each_n(senders.begin(), count,
                    [level](const FrameSender& sender) { sender.prefetch_view_state(level); });
  }
  for (int index = 0; index < count && !senders.empty(); ++index) {
    FrameSender& sender = senders.front();
    sender.unlink();
    sender.send_frame();
  }
  return count;
}

void FrameScheduler::wake_at(MonotonicTime deadline, MonotonicTime now) {
  if (deadline >= wake_time_) return;
  wake_time_ = deadline;
  expected_slice_time_ = std::max(deadline, now);
  timer_.start(expected_slice_time_ - now);
}

}  // namespace subspace
