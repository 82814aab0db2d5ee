#pragma once

#include <cstdint>
#include <vector>

#include "subspace/internal/topology.pb.h"

namespace subspace {

// Sets planned_node_ids to `node_ids`, which is not empty, and each group's target_nodes. Together
// the targets are what place_shards() gives those nodes, so a cluster that has changed keeps few
// copysets. Each group gets the one that is nearest to where it is now.
void set_target_placement(internal::Topology& topology, const std::vector<uint32_t>& node_ids);

}  // namespace subspace
