#include "common/timer.h"

namespace subspace {

void Timer::stop() {
  if (id_) loop_.cancel_timer(*id_);
  id_.reset();
}

void Timer::schedule(Duration delay, std::optional<Duration> period) {
  stop();
  const auto task = [this, period] {
    id_.reset();
    if (period) schedule(*period, period);
    on_expiry_();
  };
  id_ = scheduling_class_ == SchedulingClass::kUrgent
            ? loop_.start_timer(delay, task)
            : loop_.start_class_timer(scheduling_class_, delay, task);
}

}  // namespace subspace
