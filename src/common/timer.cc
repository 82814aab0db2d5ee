#include "common/timer.h"

namespace subspace {

void Timer::stop() {
  if (id_) loop_.cancel_timer(*id_);
  id_.reset();
}

void Timer::schedule(Duration delay, std::optional<Duration> period) {
  stop();
  // With two words, the task needs no allocation.
  const auto task = [this, interval = period.value_or(Duration::min())] {
    id_.reset();
    if (interval != Duration::min()) schedule(interval, interval);
    on_expiry_();
  };
  id_ = scheduling_class_ == SchedulingClass::kUrgent
            ? loop_.start_timer(delay, task)
            : loop_.start_class_timer(scheduling_class_, delay, task);
}

}  // namespace subspace
