#pragma once

#include "common/time.h"

// Background threads share their CPUs with event loops. Linux ends a time slice only at a scheduler
// tick, every 4 ms, and a nice value that protects the loops would starve a checkpoint under
// overload. So long background work yields by itself, unless it has fallen behind
// (journal/background-scheduling.md).

namespace subspace {

// Decides at which of one thread's yield points it yields.
class YieldPolicy {
 public:
  static constexpr Duration kYieldInterval = 200us;
  // A burst of work stops yielding at this age, and then gets the share of its nice value.
  static constexpr Duration kMaxBurstAge = 1500ms;
  // This long without a yield point ends a burst.
  static constexpr Duration kMinIdleTime = 250ms;

  bool should_yield(MonotonicTime now);
  // The thread runs again after a yield.
  void record_resumption(MonotonicTime now) { slice_start_time_ = last_run_time_ = now; }

 private:
  MonotonicTime burst_start_time_;
  MonotonicTime slice_start_time_;
  MonotonicTime last_run_time_ = MonotonicTime::min();
};

// For the calling thread. On all others, such as a simulator's, yield_if_due() does nothing.
void enable_cooperative_yield();

// A yield point. Call it every few microseconds, while holding no lock that an event loop takes.
void yield_if_due();

}  // namespace subspace
