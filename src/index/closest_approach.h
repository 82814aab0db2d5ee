#pragma once

#include <limits>

#include "index/prepared_tube.h"

namespace subspace {

struct ClosestApproach {
  double distance_m = std::numeric_limits<double>::infinity();
  UniverseTime time;
  double relative_speed_m_s = 0;
};

// Of the references of two tubes around one body, without thrust, during their intervals and
// `interval`. The distance is infinite if those have no time in common.
ClosestApproach find_closest_approach(const PreparedTube& first, const PreparedTube& second,
                                      TimeInterval interval);

}  // namespace subspace
