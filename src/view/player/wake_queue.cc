#include "view/player/wake_queue.h"

#include <algorithm>

#include "common/prefetch.h"

namespace subspace {
namespace {

constexpr Milliseconds kMinScanInterval = 8ms;
constexpr Duration kSliceDuration = 200us;
// Ends a slice in simulated time too.
constexpr Duration kMinWakeCost = 2us;
constexpr int kPrefetchBatchSize = 12;

}  // namespace

WakeQueue::Alarm::Alarm(WakeQueue& queue, Sleeper& sleeper)
    : queue_(queue), sleeper_(sleeper), index_(queue.alarms_.add_owner(*this)) {}

WakeQueue::Alarm::~Alarm() { queue_.alarms_.remove_owner(index_); }

void WakeQueue::Alarm::set_time(ClusterTime time, SchedulingClass scheduling_class) {
  scheduling_class_ = scheduling_class;
  if (std::exchange(time_, time) == time) return;
  queue_.alarms_.set_deadline(index_, time);
  queue_.schedule_scan(time);
}

void WakeQueue::Alarm::wake_now(SchedulingClass scheduling_class) {
  enqueue(scheduling_class, queue_.loop_.get_time());
}

void WakeQueue::Alarm::enqueue(SchedulingClass scheduling_class, MonotonicTime now) {
  if (std::exchange(queued_class_, scheduling_class) == scheduling_class && is_linked()) return;
  queued_at_ = now;
  RunQueue& run_queue = queue_.get_run_queue(scheduling_class);
  unlink();
  run_queue.alarms.push_back(*this);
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
  due_alarms_.clear();
  schedule_scan(alarms_.scan_deadlines(last_scan_time_, [this](uint32_t index) {
    prefetch_object(due_alarms_.emplace_back(&alarms_.get_owner(index)));
  }));
  const MonotonicTime now = loop_.get_time();
  for (Alarm* alarm : due_alarms_) {
    alarm->set_time(kEndOfClusterTime, alarm->scheduling_class_);
    alarm->enqueue(alarm->scheduling_class_, now);
  }
}

int WakeQueue::prefetch_sleepers(const RunQueue& queue) {
  int count = 0;
  for (int level = 0; level < Sleeper::kWakePrefetchLevelCount; ++level) {
    count = 0;
    for (const Alarm& alarm : queue.alarms) {
      alarm.sleeper_.prefetch_wake(level);
      if (++count == kPrefetchBatchSize) break;
    }
  }
  return count;
}

void WakeQueue::run_slice(RunQueue& queue) {
  MonotonicTime now = loop_.get_time();
  slice_end_time_ = now + kSliceDuration;
  int prefetched_count = 0;
  for (int count = 0;
       count < kSliceDuration / kMinWakeCost && !queue.alarms.empty() && now < slice_end_time_;
       ++count) {
    if (count == prefetched_count) prefetched_count += prefetch_sleepers(queue);
    Alarm& alarm = queue.alarms.front();
    queue.alarms.pop_front();
    if (alarm.queued_class_ != SchedulingClass::kFarUpdate)
      quality_.report_lateness(now - alarm.queued_at_);
    alarm.sleeper_.on_wake();
    now = loop_.get_time();
  }
  if (!queue.alarms.empty()) queue.timer.start(0ms);
}

}  // namespace subspace
