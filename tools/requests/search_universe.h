#pragma once

#include <random>
#include <vector>

#include "orbit/propagation.h"
#include "subspace/v1/view.pb.h"

// Random vessels around the Earth, and the answers to searches among them by brute force.

namespace subspace {

struct SearchedVessel {
  VesselId id;
  v1::VesselKind kind = v1::VESSEL_KIND_DEBRIS;
  Motion motion;
};

// Its periapsis is from 200 km up to `max_altitude_m`. One in ten is eccentric, and two are
// equatorial. Of 1,000, one is a station and 250 are ships.
SearchedVessel draw_searched_vessel(std::mt19937_64& random, UniverseTime stamp,
                                    double max_altitude_m);

// Sorted.
std::vector<VesselId> list_by_brute_force(const std::vector<SearchedVessel>& vessels,
                                          const v1::ListVessels& listing);

// Describes how `list` differs from the result of sampling every distance, or returns nothing.
std::string compare_with_brute_force(const std::vector<SearchedVessel>& vessels,
                                     const v1::FindApproaches& search, UniverseTime time,
                                     const v1::ApproachList& list);

}  // namespace subspace
