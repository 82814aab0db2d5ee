#pragma once

#include "checker/run.h"

namespace subspace::checker {

// As AccessPolicy defines it. The operator is none.
bool is_stranger(uint64_t player_id, const v1::VesselAttributes& attributes);

// The hash of the attributes with which `version`, an element of vessel.versions, must reach a
// player. Zero if it is unknown.
uint32_t get_visible_attributes_hash(const Vessel& vessel, const Version& version,
                                     uint64_t player_id);

}  // namespace subspace::checker
