#pragma once

#include <vector>

#include "common/ids.h"
#include "subspace/v1/vessel.pb.h"

// What AccessPolicy.hides_cargo and .is_unlisted keep from whom.

namespace subspace {

// The players who are no strangers to a vessel. The operator, who is player zero, is one of them.
std::vector<PlayerId> list_trusted_players(const v1::VesselAttributes& attributes);
bool is_stranger(PlayerId player, const v1::VesselAttributes& attributes);

inline bool hides_cargo_from(PlayerId player, const v1::VesselAttributes& attributes) {
  return attributes.access().hides_cargo() && is_stranger(player, attributes);
}

// Clears the cargo of `version` if it is hidden from `player`.
void redact_cargo(PlayerId player, v1::VesselVersion& version);

}  // namespace subspace
