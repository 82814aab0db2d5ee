#include "common/timer.h"

namespace subspace {

void Timer::stop() {
  if (id_) loop_.cancel_timer(*id_);
  id_.reset();
}

void Timer::schedule(Duration delay, std::optional<Duration> period) {
  stop();
  id_ = loop_.start_timer(delay, [this, period] {
    id_.reset();
    if (period) schedule(*period, period);
    on_expiry_();
  });
}

}  // namespace subspace
