#pragma once

#include <cstdint>
#include <set>

#include "subspace/internal/control.pb.h"

namespace subspace {

// The controller's decision: `topology` with converged moves finished, targets recomputed if the
// usable nodes have changed, and further moves started. `status` summarizes the same topology.
// `lost_nodes` have been unreachable for so long that their replicas should be rebuilt.
internal::Topology plan_moves(internal::Topology topology, const internal::ClusterStatus& status,
                              const std::set<uint32_t>& lost_nodes, size_t max_incoming_moves);

}  // namespace subspace
