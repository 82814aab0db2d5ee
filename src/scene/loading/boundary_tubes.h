#pragma once

#include "index/tube.h"

namespace subspace {

// The index keeps a vessel in the frame of its central body, so a scene at the boundary of a sphere
// of influence has to be queried in the frame across that boundary too.
//
// Returns one tube for each boundary that `scene` may approach to within a tenth of the sphere's
// radius; usually none. Each is in the other frame, and contains the centre of `scene`.
std::vector<Tube> make_boundary_tubes(const SolarSystem& system, const Tube& scene);

}  // namespace subspace
