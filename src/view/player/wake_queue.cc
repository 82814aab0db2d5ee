#include "view/player/wake_queue.h"

#include <algorithm>

namespace subspace {
namespace {

constexpr Milliseconds kMinScanInterval = 8ms;
constexpr Duration kSliceDuration = 200us;
// Ends a slice in simulated time too.
constexpr Duration kMinWakeCost = 2us;

}  // namespace

WakeQueue::Alarm::Alarm(WakeQueue& queue, Task on_wake)
    : queue_(queue),
      index_(queue.alarms_.add_owner(*this)),
      on_wake_(std::move(on_wake)),
      waiter_([this] {
        if (queued_class_ != SchedulingClass::kFarUpdate)
          queue_.quality_.report_lateness(queue_.now_ - queued_at_);
        on_wake_();
      }) {}

WakeQueue::Alarm::~Alarm() { queue_.alarms_.remove_owner(index_); }

void WakeQueue::Alarm::set_time(ClusterTime time, SchedulingClass scheduling_class) {
  scheduling_class_ = scheduling_class;
  if (std::exchange(time_, time) == time) return;
  queue_.alarms_.set_deadline(index_, time);
  queue_.schedule_scan(time);
}

void WakeQueue::Alarm::wake_now(SchedulingClass scheduling_class) {
  if (std::exchange(queued_class_, scheduling_class) == scheduling_class && waiter_.is_linked())
    return;
  queued_at_ = queue_.loop_.get_time();
  RunQueue& run_queue = queue_.get_run_queue(scheduling_class);
  run_queue.waiters.add_waiter(waiter_);
  if (!run_queue.timer.is_running()) run_queue.timer.start(0ms);
}

WakeQueue::WakeQueue(EventLoop& loop, const ClusterClock& clock, QualityController& quality)
    : loop_(loop), clock_(clock), quality_(quality), scan_timer_(loop, [this] { run_scan(); }) {}

WakeQueue::RunQueue& WakeQueue::get_run_queue(SchedulingClass scheduling_class) {
  if (scheduling_class == SchedulingClass::kLanding) return landing_queue_;
  return scheduling_class == SchedulingClass::kNearUpdate ? near_queue_ : far_queue_;
}

void WakeQueue::schedule_scan(ClusterTime time) {
  time = std::max(time, last_scan_time_ + kMinScanInterval);
  if (time >= next_scan_time_) return;
  next_scan_time_ = time;
  scan_timer_.start(std::max(time - clock_.get_time(), 0ms));
}

void WakeQueue::run_scan() {
  last_scan_time_ = clock_.get_time();
  next_scan_time_ = kEndOfClusterTime;
  schedule_scan(alarms_.scan_deadlines(last_scan_time_, [this](uint32_t index) {
    Alarm& alarm = alarms_.get_owner(index);
    alarm.set_time(kEndOfClusterTime, alarm.scheduling_class_);
    alarm.wake_now(alarm.scheduling_class_);
  }));
}

void WakeQueue::run_slice(RunQueue& queue) {
  now_ = loop_.get_time();
  slice_end_time_ = now_ + kSliceDuration;
  for (int count = 0; count < kSliceDuration / kMinWakeCost && queue.waiters.has_waiters() &&
                      now_ < slice_end_time_;
       ++count) {
    queue.waiters.notify_first();
    now_ = loop_.get_time();
  }
  if (queue.waiters.has_waiters()) queue.timer.start(0ms);
}

}  // namespace subspace
