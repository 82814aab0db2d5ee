#pragma once

#include <algorithm>
#include <span>

#include "orbit/motion.h"

namespace subspace {

// A written state and the legs of its flight plan, each of which takes over at its epoch. It refers
// to both.
struct FlightPath {
  // The one in effect at `time`.
  const Motion& get_motion(UniverseTime time) const {
    const size_t count = count_started_legs(time);
    return count == 0 ? first_motion : legs[count - 1];
  }

  // When the result of get_motion() next changes after `time`, or kEndOfTime.
  UniverseTime get_next_leg_time(UniverseTime time) const {
    const size_t count = count_started_legs(time);
    return count == legs.size() ? kEndOfTime : legs[count].epoch;
  }

  // Calls visit(motion, part) for each part of `interval` that has a motion of its own. An empty
  // interval has one part.
  void visit_segments(TimeInterval interval, auto visit) const {
    do {
      const UniverseTime end = std::min(interval.end, get_next_leg_time(interval.start));
      visit(get_motion(interval.start), TimeInterval{interval.start, end});
      interval.start = end;
    } while (!interval.is_empty());
  }

  size_t count_started_legs(UniverseTime time) const {
    return std::ranges::upper_bound(legs, time, {}, &Motion::epoch) - legs.begin();
  }

  const Motion& first_motion;
  // In ascending order of epoch.
  std::span<const Motion> legs;
};

}  // namespace subspace
