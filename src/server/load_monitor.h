#pragma once

#include <atomic>
#include <functional>

#include "common/timer.h"
#include "common/wait_histogram.h"

namespace subspace {

// Since the node started.
struct LoadTotals {
  Duration busy_time{};
  WaitHistogram update_ack;
};

// Measures a loop's pressure (see AdmissionControl) by how long its events wait for the loop.
// Utilization counts only close to 1, because a loop that batches fills any slack with smaller
// batches.
class LoadMonitor {
 public:
  // A loop that is at most `min_utilization` busy has no pressure: its delays have another cause.
  LoadMonitor(EventLoop& loop, double min_utilization, std::function<LoadTotals()> get_totals);

  // Any thread may call it.
  double get_pressure() const { return pressure_; }

 private:
  void probe_delay();
  double compute_sample(const LoadTotals& totals, Duration elapsed_time) const;

  EventLoop& loop_;
  const double min_utilization_;
  std::function<LoadTotals()> get_totals_;
  LoadTotals sampled_totals_;
  MonotonicTime sample_time_;
  MonotonicTime probe_time_;
  Duration total_delay_{};
  int probe_count_ = 0;
  // Moving averages of the samples, over about one second and about eight.
  double fast_average_ = 0;
  double slow_average_ = 0;
  std::atomic<double> pressure_ = 0;
  Timer timer_;
};

}  // namespace subspace
