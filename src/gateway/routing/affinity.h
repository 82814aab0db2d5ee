#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "orbit/motion.h"

namespace subspace {

// What a player has in common with those that should share their gateway. Players at one site share
// its versions and scenes, and in one subspace its tables too. Both are hashes that are equal on
// all nodes.
struct Affinity {
  uint64_t site_key = 0;
  uint64_t crew_key = 0;
  // A crowd's views are too expensive to gather on one node.
  bool is_in_crowd = false;
};

// A site is a cell of a body's surface, or of the angular momentum of its orbits. Neither changes
// while a vessel coasts, so a warp does not change the site.
Affinity compute_affinity(const Motion& focus, SubspaceId subspace);
// For a player without a focus.
Affinity compute_affinity(PlayerId player);

// A client may forge a hint. That selects only among the gateways that have capacity.
std::string encode_routing_hint(const Affinity& affinity);
std::optional<Affinity> decode_routing_hint(std::string_view hint);

// The rank of `node` in rendezvous hashing.
uint64_t compute_rank(uint64_t key, NodeId node);

}  // namespace subspace
