#pragma once

#include <optional>

#include "common/time.h"
#include "orbit/solar_system.h"
#include "subspace/v1/frame.pb.h"

namespace subspace {

void append_bodies(const SolarSystem& system, v1::Welcome& welcome);
// Empty unless `welcome` has bodies, in the order of their ids and after their parents.
std::optional<SolarSystem> decode_bodies(const v1::Welcome& welcome);

// The longest time for which a client may send nothing.
Duration get_client_keepalive_interval(const v1::Settings& settings);

}  // namespace subspace
