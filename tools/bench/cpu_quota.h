#pragma once

#include <algorithm>

#include "common/time.h"

namespace subspace::bench {

// Decides when to stop and resume processes so that they behave as under a cgroup's CPU quota: they
// run until they have used a period's quota, and are then throttled until the next period.
class CpuQuota {
 public:
  static constexpr Duration kPeriod = 100ms;
  static constexpr Duration kPollInterval = 2ms;

  CpuQuota(double cpu_count, MonotonicTime start_time, double total_cpu_s)
      : quota_s_(cpu_count * std::chrono::duration<double>(kPeriod).count()),
        period_end_time_(start_time + kPeriod),
        limit_s_(total_cpu_s + quota_s_) {}

  // `total_cpu_s` is the processes' CPU time. An overrun is charged to the next periods, and unused
  // quota expires.
  bool is_throttled(MonotonicTime now, double total_cpu_s) {
    for (; period_end_time_ <= now; period_end_time_ += kPeriod)
      limit_s_ = std::min(limit_s_, total_cpu_s) + quota_s_;
    return total_cpu_s >= limit_s_;
  }

 private:
  double quota_s_;
  MonotonicTime period_end_time_;
  double limit_s_;
};

}  // namespace subspace::bench
