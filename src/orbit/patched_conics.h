#pragma once

#include <optional>
#include <span>
#include <vector>

#include "orbit/trajectory.h"

// Computes flight plans, as "Flight plans" in docs/orbits.md defines.

namespace subspace {

// An impulsive change of velocity, on the inertial axes.
struct Burn {
  UniverseTime time;
  Vector3 delta_v_m_s;
};

// The legs that follow `motion`: one for each entry into a sphere of influence, and one for each of
// `burns`. They end with a crash, or after `max_leg_count`. It is an error if `burns` are not in
// ascending order after the epoch, or if the legs end before one of them.
StatusOr<std::vector<Motion>> plan_flight(const SolarSystem& system, const Motion& motion,
                                          std::span<const Burn> burns, size_t max_leg_count);

// The burn that makes the orbit of `motion` circular at its next periapsis. Empty if the vessel is
// landed, or crashes or escapes before that.
std::optional<Burn> find_circularization_burn(const SolarSystem& system, const Motion& motion);

}  // namespace subspace
