#include "gateway/frame_scheduler.h"

#include <algorithm>

#include "model/protocol.h"

namespace subspace {
namespace {

// Frames this close to their deadline go with those that are due, which saves wake-ups.
constexpr Duration kDeadlineSlack = 2ms;
// About half a millisecond of sends, after which requests and commits get their turn.
constexpr int kFramesPerSlice = 16;

}  // namespace

FrameScheduler::FrameScheduler(EventLoop& loop, Duration delivery_delay, Duration broadcast_delay)
    : loop_(loop),
      queues_{{{0ms, {}},
               {delivery_delay, {}},
               {kPendingKeepaliveInterval * 4 / 5, {}},
               {broadcast_delay, {}}}},
      timer_(loop, [this] { send_due_frames(); }),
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
  while (!queue.senders.empty()) send_first_frame(queue);
  is_flush_posted_ = false;
}

void FrameScheduler::send_due_frames() {
  wake_time_ = MonotonicTime::max();
  const MonotonicTime now = loop_.get_time();
  for (Queue& queue : queues_) {
    for (int count = 0; count < kFramesPerSlice && !queue.senders.empty() &&
                        queue.senders.front().deadline_ <= now + kDeadlineSlack;
         ++count) {
      send_first_frame(queue);
    }
    if (!queue.senders.empty()) wake_at(queue.senders.front().deadline_, now);
  }
}

void FrameScheduler::send_first_frame(Queue& queue) {
  FrameSender& sender = queue.senders.front();
  sender.unlink();
  sender.send_frame();
}

void FrameScheduler::wake_at(MonotonicTime deadline, MonotonicTime now) {
  if (deadline >= wake_time_) return;
  wake_time_ = deadline;
  timer_.start(std::max(deadline, now) - now);
}

}  // namespace subspace
