#include "view/wake_queue.h"

#include <algorithm>

namespace subspace {
namespace {

constexpr Milliseconds kMinTickInterval = 8ms;
// A slice takes a quarter of the time that it has waited, within these limits. A fixed length would
// starve the landings of a loop whose iterations are long.
constexpr Duration kMinSliceDuration = 300us;
constexpr Duration kMaxSliceDuration = 10ms;
// Ends a slice in simulated time too.
constexpr Duration kMinWakeCost = 2us;

}  // namespace

WakeQueue::Alarm::Alarm(WakeQueue& queue, Task on_wake)
    : queue_(queue), index_(queue.alarms_.add_owner(*this)), waiter_(std::move(on_wake)) {}

WakeQueue::Alarm::~Alarm() { queue_.alarms_.remove_owner(index_); }

void WakeQueue::Alarm::set_time(ClusterTime time) {
  if (std::exchange(time_, time) == time) return;
  queue_.alarms_.set_deadline(index_, time);
  queue_.schedule_tick(time);
}

WakeQueue::WakeQueue(EventLoop& loop, const ClusterClock& clock)
    : loop_(loop),
      clock_(clock),
      tick_timer_(loop, [this] { run_tick(); }),
      slice_timer_(loop, [this] { run_slice(); }, SchedulingClass::kNearUpdate) {}

void WakeQueue::enqueue_waiter(Waiter& waiter) {
  if (waiter.is_linked()) return;
  due_waiters_.add_waiter(waiter);
  if (!slice_timer_.is_running()) request_slice();
}

void WakeQueue::schedule_tick(ClusterTime time) {
  time = std::max(time, last_tick_time_ + kMinTickInterval);
  if (time >= next_tick_time_) return;
  next_tick_time_ = time;
  tick_timer_.start(std::max(time - clock_.get_time(), 0ms));
}

void WakeQueue::run_tick() {
  last_tick_time_ = clock_.get_time();
  next_tick_time_ = kNever;
  schedule_tick(alarms_.scan_deadlines(last_tick_time_, [this](uint32_t index) {
    Alarm& alarm = alarms_.get_owner(index);
    alarm.set_time(kNever);
    alarm.wake_now();
  }));
}

void WakeQueue::request_slice() {
  slice_requested_at_ = loop_.get_time();
  slice_timer_.start(0ms);
}

void WakeQueue::run_slice() {
  const MonotonicTime now = loop_.get_time();
  const Duration duration =
      std::clamp((now - slice_requested_at_) / 4, kMinSliceDuration, kMaxSliceDuration);
  const MonotonicTime deadline = now + duration;
  for (int count = 0;
       count < duration / kMinWakeCost && due_waiters_.has_waiters() && loop_.get_time() < deadline;
       ++count) {
    due_waiters_.notify_first();
  }
  if (due_waiters_.has_waiters()) request_slice();
}

}  // namespace subspace
