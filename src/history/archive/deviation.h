#pragma once

#include <optional>

#include "orbit/motion.h"
#include "orbit/solar_system.h"

namespace subspace {

struct Deviation {
  double position_m = 0;
  double velocity_m_s = 0;
};

// An upper bound on the difference between propagate(first, t) and propagate(second, t) over every
// t in `interval`. Returns nothing if it cannot prove a bound within `limit`. The work does not
// depend on the number of orbits in the interval.
std::optional<Deviation> bound_deviation(const SolarSystem& system, const Motion& first,
                                         const Motion& second, TimeInterval interval,
                                         Deviation limit);

// A cheaper proof of the same, and that neither motion crashes or escapes, from later.epoch until
// `end`. It returns false unless `end` is within kThrustDuration of earlier.epoch.
bool prove_brief_deviation(const SolarSystem& system, const Motion& earlier, const Motion& later,
                           UniverseTime end, Deviation limit);

}  // namespace subspace
