#pragma once

#include <array>
#include <mutex>

#include "common/timer.h"

namespace subspace {

struct LoopTimes {
  MonotonicTime sample_time;
  Duration busy_time{};
  // By SchedulingClass.
  std::array<Duration, kSchedulingClassCount> class_times{};
};

// Call it on `loop`.
inline LoopTimes read_loop_times(const EventLoop& loop) {
  LoopTimes times{loop.get_time(), loop.get_busy_time()};
  for (size_t index = 0; index < kSchedulingClassCount; ++index)
    times.class_times[index] = loop.get_class_time(static_cast<SchedulingClass>(index));
  return times;
}

// Samples a loop's times for other threads.
class LoopTimesPublisher {
 public:
  static constexpr Duration kStallTimeout = 10s;

  explicit LoopTimesPublisher(EventLoop& loop)
      : times_(read_loop_times(loop)), timer_(loop, [this, &loop] {
          const std::scoped_lock lock(mutex_);
          times_ = read_loop_times(loop);
        }) {
    timer_.start_periodic(kSampleInterval);
  }

  LoopTimes get_times() const {
    const std::scoped_lock lock(mutex_);
    return times_;
  }

 private:
  static constexpr Duration kSampleInterval = 100ms;

  mutable std::mutex mutex_;
  LoopTimes times_;
  Timer timer_;
};

}  // namespace subspace
