#include "host_loop.h"

#include <algorithm>

namespace subspace {
namespace {

using FractionalMilliseconds = std::chrono::duration<double, std::milli>;

// Two centuries, which leaves room for any deadline within 64 bits of nanoseconds.
constexpr double kMaxTimeMs = 6.3e12;

}  // namespace

void HostLoop::advance_time(double now_ms) {
  if (!(now_ms >= 0 && now_ms <= kMaxTimeMs)) return;
  now_ = std::max(now_, MonotonicTime(std::chrono::ceil<Duration>(FractionalMilliseconds(now_ms))));
}

void HostLoop::run_tasks() {
  run_posted_tasks();
  // A timer that a task starts now expires in a later poll, after the host has passed its input.
  while (Task task = timers_.pop_expired(now_)) {
    task();
    run_posted_tasks();
  }
}

void HostLoop::run_posted_tasks() {
  for (; !tasks_.empty(); tasks_.pop_front()) tasks_.front()();
}

std::optional<double> HostLoop::find_next_deadline_ms() const {
  const std::optional<MonotonicTime> deadline = timers_.find_next_deadline();
  if (!deadline) return std::nullopt;
  return FractionalMilliseconds(deadline->time_since_epoch() + 1ms).count();
}

TimerId HostLoop::start_timer(Duration delay, Task task) {
  const TimerId timer(++timer_count_);
  timers_.add(timer, now_ + delay, std::move(task));
  return timer;
}

}  // namespace subspace
