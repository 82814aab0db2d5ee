#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "common/ids.h"
#include "common/status.h"
#include "subspace/internal/topology.pb.h"

namespace subspace {

inline constexpr size_t kReplicationFactor = 3;
inline constexpr size_t kMaxDataNodes = 192;

// Returns `topology` with placements for `shard_count` shards and the metadata group. Each has
// min(kReplicationFactor, data node count) replicas, on distinct machines where there are enough.
// Nodes beyond `max_data_nodes`, chosen evenly from the machines, become gateway-only. Nodes that
// share groups in the existing placements of `topology` keep doing so where possible.
StatusOr<internal::Topology> place_shards(internal::Topology topology, uint32_t shard_count,
                                          size_t max_data_nodes = kMaxDataNodes);

// Version 1 of a new cluster's topology. `cluster_id` is random and nonzero.
StatusOr<internal::Topology> make_founding_topology(uint64_t cluster_id,
                                                    const v1::Settings& settings,
                                                    const std::vector<internal::NodeRecord>& nodes);

// The voters that a group has once no move is in progress.
std::vector<NodeId> list_voters(const internal::Placement& placement);
// Those, followed by the departing nodes.
std::vector<NodeId> list_holders(const internal::Placement& placement);

// The most replicas that any group has or is due to get.
size_t get_replica_count(const internal::Topology& topology);
bool is_moving(const internal::Placement& placement);

// Fails, naming a group and a machine, unless each group keeps a majority without any one machine.
Status check_survives_machine_loss(const internal::Topology& topology);

}  // namespace subspace
