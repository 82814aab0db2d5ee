#pragma once

#include <string_view>

#include "orbit/solar_system.h"
#include "subspace/core/core.pb.h"

namespace subspace {

// `system` is null before the first Welcome.
core::PlannedFlight make_planned_flight(const SolarSystem* system, uint32_t max_leg_count,
                                        std::string_view encoded_flight);

core::OrbitResult answer_orbit_query(std::string_view encoded_query);

}  // namespace subspace
