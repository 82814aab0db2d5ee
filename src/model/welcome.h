#pragma once

#include "common/time.h"
#include "subspace/v1/frame.pb.h"

namespace subspace {

class SolarSystem;

// Sets each absent field to its default, so that a client needs no table of defaults.
v1::Settings fill_default_settings(v1::Settings settings);

void append_bodies(const SolarSystem& system, v1::Welcome& welcome);

// The longest time for which a client may send nothing.
Duration get_client_keepalive_interval(const v1::Settings& settings);

}  // namespace subspace
