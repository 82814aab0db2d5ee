#pragma once

#include <optional>

#include "orbit/solar_system.h"
#include "subspace/v1/request.pb.h"

namespace subspace {

// A copy of `request` with a plan for each coasting state that has no flight_plan and will enter a
// sphere of influence. Empty if there is no such state.
std::optional<v1::Request> attach_flight_plans(const SolarSystem& system, uint32_t max_leg_count,
                                               const v1::Request& request);

}  // namespace subspace
