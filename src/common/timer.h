#pragma once

#include <optional>

#include "common/event_loop.h"

namespace subspace {

// A restartable timer that is cancelled by its destructor. `on_expiry` may restart or stop it.
class Timer {
 public:
  Timer(EventLoop& loop, Task on_expiry,
        SchedulingClass scheduling_class = SchedulingClass::kUrgent)
      : loop_(loop), scheduling_class_(scheduling_class), on_expiry_(std::move(on_expiry)) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { stop(); }

  // Both replace any earlier schedule.
  void start(Duration delay) { schedule(delay, std::nullopt); }
  void start_periodic(Duration period) { schedule(period, period); }

  void stop();
  bool is_running() const { return id_.has_value(); }

 private:
  void schedule(Duration delay, std::optional<Duration> period);

  EventLoop& loop_;
  const SchedulingClass scheduling_class_;
  Task on_expiry_;
  std::optional<TimerId> id_;
};

}  // namespace subspace
