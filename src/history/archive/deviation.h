#pragma once

#include <optional>

#include "orbit/motion.h"
#include "orbit/solar_system.h"
#include "orbit/vector.h"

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

// The state of a coasting motion at one time.
struct CoastSample {
  UniverseTime time = kEndOfTime;
  StateVector state;
};

// An upper bound on the distance between `motion` and the coast through `sample`, from the epoch of
// `motion` until `end`. It solves no Kepler equation, and returns nothing unless it is within a few
// metres of the true distance. Both are in flight around one body, and `sample` is not later.
std::optional<double> bound_brief_distance(const SolarSystem& system, const CoastSample& sample,
                                           const Motion& motion, UniverseTime end);

}  // namespace subspace
