#pragma once

#include <algorithm>
#include <utility>

#include "common/timer.h"

namespace subspace {

inline constexpr MonotonicTime kNoDeadline = MonotonicTime::max();

// A timer for deadlines that move later with every frame. It is restarted only for an earlier
// deadline, so `on_expiry` checks what is due and then requests its next deadline.
class DeadlineTimer {
 public:
  DeadlineTimer(EventLoop& loop, Callback<void(Duration lateness)> on_expiry)
      : loop_(loop), on_expiry_(std::move(on_expiry)), timer_(loop, [this] {
          on_expiry_(loop_.get_time() - std::exchange(deadline_, kNoDeadline));
        }) {}

  void expire_by(MonotonicTime deadline) {
    if (deadline >= deadline_) return;
    const MonotonicTime now = loop_.get_time();
    deadline_ = std::max(deadline, now);
    timer_.start(deadline_ - now);
  }

 private:
  EventLoop& loop_;
  Callback<void(Duration)> on_expiry_;
  MonotonicTime deadline_ = kNoDeadline;
  Timer timer_;
};

}  // namespace subspace
