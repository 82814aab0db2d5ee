#pragma once

#include "orbit/trajectory.h"

namespace subspace {

// Every update is checked several times, and almost all are far from an impact or an escape. These
// functions settle those cases without predict_trajectory_end().

// False only if `motion` never escapes from its body.
bool may_escape(const SolarSystem& system, const Motion& motion);

// Whether predict_trajectory_end(motion).time is before `time`.
bool has_trajectory_end_before(const SolarSystem& system, const Motion& motion, UniverseTime time);

}  // namespace subspace
