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
// If all readers of a chat message had one deadline, the last would be far past it, and so would
// the deliveries behind them.
constexpr Duration kMaxChatDeadlineSpacing = 100us;
constexpr Duration kMaxChatDeadlineSpread = 100ms;
// Covers what FrameSender::prefetch_direct_state() reads.
constexpr size_t kPrefetchedSenderBytes = 256;

}  // namespace

FrameSender::FrameSender(FrameScheduler& scheduler)
    : scheduler_(scheduler), index_(scheduler.senders_.add_owner(*this)) {}

FrameSender::~FrameSender() { scheduler_.senders_.remove_owner(index_); }

FrameScheduler::FrameScheduler(EventLoop& loop, Duration delivery_delay, Duration broadcast_delay)
    : loop_(loop),
      delivery_delay_(delivery_delay),
      broadcast_delay_(broadcast_delay),
      timer_(
          loop, [this] { send_due_frames(); }, SchedulingClass::kNearUpdate),
      tasks_(loop) {}

void FrameScheduler::schedule_frame(const FrameSender& sender, Urgency urgency) {
  const uint32_t index = sender.index_;
  switch (urgency) {
    case Urgency::kImmediate:
      if (senders_.get_deadline(index) == kImmediate) return;
      senders_.set_deadline(index, kImmediate);
      if (!std::exchange(is_flush_posted_, true)) tasks_.post([this] { send_immediate_frames(); });
      return immediate_queue_.push_back(index);
    case Urgency::kDelivery:
      return schedule_frame(sender, loop_.get_time() + delivery_delay_);
    case Urgency::kKeepalive:
      return schedule_frame(sender, loop_.get_time() + kPendingKeepaliveInterval * 4 / 5);
  }
}

void FrameScheduler::schedule_frame(const FrameSender& sender, MonotonicTime deadline) {
  if (deadline >= senders_.get_deadline(sender.index_)) return;
  senders_.set_deadline(sender.index_, deadline);
  if (deadline >= scan_time_) return;
  scan_time_ = deadline;
  if (due_queue_.empty()) start_timer();
}

void FrameScheduler::schedule_delivery(const FrameSender& sender, Duration age) {
  // Output is old when the cluster is overloaded, and more frames would add to that load.
  schedule_frame(sender, loop_.get_time() + std::clamp(delivery_delay_ - age, delivery_delay_ / 2,
                                                       delivery_delay_ * 5 / 4));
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
  start_timer();
}

void FrameScheduler::collect_due_senders(MonotonicTime now) {
  scan_time_ = senders_.scan_deadlines(now + kDeadlineSlack, [this](uint32_t index) {
    if (senders_.get_deadline(index) <= kDue) return;
    senders_.set_deadline(index, kDue);
    due_queue_.push_back(index);
  });
}

void FrameScheduler::send_batch(std::deque<uint32_t>& queue, MonotonicTime deadline) {
  absl::InlinedVector<uint32_t, kFramesPerSlice> batch;
  for (; !queue.empty() && batch.size() < kFramesPerSlice; queue.pop_front()) {
    if (senders_.get_deadline(queue.front()) == deadline) batch.push_back(queue.front());
  }
  for (const uint32_t index : batch) {
    prefetch_bytes(&senders_.get_owner(index), kPrefetchedSenderBytes);
  }
  for (const uint32_t index : batch) senders_.get_owner(index).prefetch_direct_state();
  for (const uint32_t index : batch) senders_.get_owner(index).prefetch_indirect_state();
  for (int level = 0; level < Viewer::kPrefetchLevelCount; ++level) {
    for (const uint32_t index : batch) senders_.get_owner(index).prefetch_view_state(level);
  }
  const MonotonicTime now = loop_.get_time();
  for (const uint32_t index : batch) {
    if (senders_.get_deadline(index) != deadline) continue;
    senders_.set_deadline(index, kUnscheduled);
    senders_.get_owner(index).send_frame(now);
  }
}

void FrameScheduler::start_timer() {
  const MonotonicTime now = loop_.get_time();
  expected_slice_time_ = due_queue_.empty() ? std::max(scan_time_, now) : now;
  if (expected_slice_time_ != kUnscheduled) timer_.start(expected_slice_time_ - now);
}

}  // namespace subspace
