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
  id_ = priority_ == TimerPriority::kBulk ? loop_.start_bulk_timer(delay, task)
                                          : loop_.start_timer(delay, task);
}

}  // namespace subspace
