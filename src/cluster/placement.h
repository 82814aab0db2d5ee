#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "common/status.h"
#include "subspace/internal/topology.pb.h"

namespace subspace {

inline constexpr size_t kReplicationFactor = 3;
inline constexpr size_t kMaxDataNodes = 48;

// Returns `topology` with placements for `shard_count` shards and the metadata group. Each has
// min(kReplicationFactor, data node count) replicas, on distinct machines where there are enough.
// Nodes beyond `max_data_nodes`, chosen evenly from the machines, become gateway-only.
StatusOr<internal::Topology> place_shards(internal::Topology topology, uint32_t shard_count,
                                          size_t max_data_nodes = kMaxDataNodes);

// Fails, naming a group and a machine, unless each group keeps a majority without any one machine.
Status check_survives_machine_loss(const internal::Topology& topology);

}  // namespace subspace
