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

 private:
  void take_sample();

  EventLoop& loop_;
  std::function<Duration()> get_busy_time_;
  MonotonicTime sample_time_;
  Duration sampled_busy_time_;
  double utilization_ = 0;
  Timer timer_;
};

}  // namespace subspace
