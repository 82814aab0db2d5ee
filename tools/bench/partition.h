#pragma once

#include "bench/peer_proxy.h"
#include "bench/scenario.h"

namespace subspace::bench {

// The directions that a partition of `nodes` blocks. `target` is one of them, and is on the side
// that is cut off.
std::set<Direction> list_blocked_directions(PartitionShape shape, NodeId target,
                                            std::vector<NodeId> nodes);

}  // namespace subspace::bench
