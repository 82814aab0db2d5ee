#pragma once

#include "common/event_loop.h"

namespace subspace {

// The time for which one task of a scheduling class may run. A long job does at least one step,
// and schedules its next task once the slice has expired.
class TimeSlice {
 public:
  static constexpr Duration kDuration = 150us;

  explicit TimeSlice(const EventLoop& loop) : loop_(loop), end_time_(loop.get_time() + kDuration) {}

  bool has_expired() const { return loop_.get_time() >= end_time_; }

 private:
  const EventLoop& loop_;
  const MonotonicTime end_time_;
};

}  // namespace subspace
