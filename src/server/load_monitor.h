#pragma once

#include <functional>

#include "common/timer.h"

namespace subspace {

// The fraction of time that an event loop is busy, averaged over a few seconds so that a burst of
// logins is not taken for overload.
class LoadMonitor {
 public:
  LoadMonitor(EventLoop& loop, std::function<Duration()> get_busy_time);

  double get_utilization() const { return utilization_; }
  // A loop that batches is busy nearly all the time long before it is slow, so overload also needs
  // events to be waiting.
  bool is_delaying_events() const;

 private:
  void take_sample();

  EventLoop& loop_;
  std::function<Duration()> get_busy_time_;
  MonotonicTime sample_time_;
  Duration sampled_busy_time_;
  double utilization_ = 0;
  std::chrono::duration<double> timer_delay_{};
  Timer timer_;
};

}  // namespace subspace
