#include "gateway/frame_scheduler.h"

#include <algorithm>
#include <functional>

#include "model/protocol.h"
#include "view/viewer.h"

namespace subspace {
namespace {

// Frames this close to their deadline go with those that are due, which saves wake-ups.
constexpr Duration kDeadlineSlack = 2ms;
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
      queues_{{{0ms, {}},
               {delivery_delay * 2 / 3, {}},
               {delivery_delay, {}},
               {kPendingKeepaliveInterval * 4 / 5, {}},
               {broadcast_delay, {}}}},
      timer_(
          loop, [this] { send_due_frames(); }, TimerPriority::kBulk),
      tasks_(loop) {}

void FrameScheduler::schedule_frame(FrameSender& sender, Urgency urgency) {
  // The common case of a second delivery for the same frame does not even read the clock.
  if (sender.is_linked() && sender.urgency_ <= urgency) return;
  Queue& queue = queues_[static_cast<size_t>(urgency)];
  if (urgency == Urgency::kImmediate) {
    if (!std::exchange(is_flush_posted_, true)) tasks_.post([this] { send_immediate_frames(); });
    sender.deadline_ = {};
  } else {
    const MonotonicTime now = loop_.get_time();
    if (sender.is_linked() && sender.deadline_ <= now + queue.delay) return;
    sender.deadline_ = now + queue.delay;
    wake_at(sender.deadline_, now);
  }
  sender.urgency_ = urgency;
  sender.unlink();
  queue.senders.push_back(sender);
}

void FrameScheduler::send_immediate_frames() {
  Queue& queue = queues_[static_cast<size_t>(Urgency::kImmediate)];
  while (!queue.senders.empty()) send_batch(queue, MonotonicTime::max(), kFramesPerSlice);
  is_flush_posted_ = false;
}

void FrameScheduler::send_due_frames() {
  wake_time_ = MonotonicTime::max();
  const MonotonicTime now = loop_.get_time();
  const Duration lateness =
      std::clamp(now - expected_slice_time_, Duration(), kMaxCompensatedLateness);
  const int slice_size = kFramesPerSlice + static_cast<int>(lateness / kLatenessPerExtraFrame);
  int remaining_count = slice_size;
  for (Queue& queue : queues_) {
    remaining_count -= send_frames(queue, now + kDeadlineSlack,
                                   std::max(remaining_count, slice_size / kMinQueueShareDivisor));
  }
  const MonotonicTime end_time = loop_.get_time();
  for (const Queue& queue : queues_) {
    if (!queue.senders.empty()) wake_at(queue.senders.front().deadline_, end_time);
  }
}

int FrameScheduler::send_frames(Queue& queue, MonotonicTime time, int max_count) {
  int count = 0;
  while (const int batch_size =
             send_batch(queue, time, std::min(max_count - count, kFramesPerSlice)))
    count += batch_size;
  return count;
}

int FrameScheduler::send_batch(Queue& queue, MonotonicTime time, int max_count) {
  int count = 0;
  for (const FrameSender& sender : queue.senders) {
    if (count == max_count || sender.deadline_ > time) break;
    sender.prefetch_direct_state();
    ++count;
  }
  std::for_each_n(queue.senders.begin(), count, std::mem_fn(&FrameSender::prefetch_indirect_state));
  for (int level = 0; level < Viewer::kPrefetchLevelCount; ++level) {
    std::for_each_n(queue.senders.begin(), count,
                    [level](const FrameSender& sender) { sender.prefetch_view_state(level); });
  }
  for (int index = 0; index < count && !queue.senders.empty(); ++index) {
    FrameSender& sender = queue.senders.front();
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
