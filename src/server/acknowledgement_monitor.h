#pragma once

#include <functional>

#include "common/timer.h"
#include "common/wait_histogram.h"

namespace subspace {

// Detects that a gateway's updates keep being acknowledged late. Work that is sliced can fall
// seconds behind while timers still run on time, so LoadMonitor alone notices overload too late.
class AcknowledgementMonitor {
 public:
  // `get_waits` returns the totals since the start.
  AcknowledgementMonitor(EventLoop& loop, std::function<WaitHistogram()> get_waits);

  bool is_late() const { return is_late_; }

 private:
  void take_sample();

  std::function<WaitHistogram()> get_waits_;
  WaitHistogram sampled_waits_;
  // The moving average of whether an interval had too many late acknowledgements.
  double late_interval_share_ = 0;
  bool is_late_ = false;
  Timer timer_;
};

}  // namespace subspace
