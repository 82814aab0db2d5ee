#include "model/privacy.h"

#include <algorithm>

namespace subspace {

std::vector<PlayerId> list_trusted_players(const v1::VesselAttributes& attributes) {
  std::vector<PlayerId> players{PlayerId(), PlayerId(attributes.owner_id())};
  for (const uint64_t pilot : attributes.access().piloting().player_ids())
    players.emplace_back(pilot);
  return players;
}

bool is_stranger(PlayerId player, const v1::VesselAttributes& attributes) {
  return std::ranges::count(list_trusted_players(attributes), player) == 0;
}

void redact_cargo(PlayerId player, v1::VesselVersion& version) {
  if (hides_cargo_from(player, version.attributes())) version.mutable_attributes()->clear_cargo();
}

}  // namespace subspace
