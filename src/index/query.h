#pragma once

#include <vector>

#include "index/level.h"

namespace subspace {

// The live entries of `levels` and `newest` that meet `query`: filters first, then the contact
// test.
std::vector<IndexMatch> search_levels(const SolarSystem& system, const Tube& query,
                                      std::span<const Level> levels, const Level& newest,
                                      UniverseTime floor);

}  // namespace subspace
