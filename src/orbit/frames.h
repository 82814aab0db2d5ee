#pragma once

#include "orbit/trajectory.h"

namespace subspace {

// The state of `location` relative to the centre of `body` at `time`. The inertial axes of all
// bodies are parallel, so only the origin moves.
StateVector convert_to_frame(const SolarSystem& system, const Location& location, BodyId body,
                             UniverseTime time);

}  // namespace subspace
