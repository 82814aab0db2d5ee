#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "subspace/internal/topology.pb.h"

namespace subspace {

struct DataNode {
  uint32_t id = 0;
  // Machines are numbered from zero, without gaps.
  size_t machine_index = 0;
  size_t replica_count = 0;
  size_t leader_count = 0;
};

// Nodes that replicate only with each other.
using Cell = std::vector<DataNode*>;

// How many replicas of one group a machine may hold: one, unless there are too few machines.
size_t get_max_replicas_per_machine(const std::vector<DataNode>& nodes);

// Partitions `nodes` into as many cells as their machines allow. With machines of similar size, all
// cells have three nodes except for one of up to five, so that a third of the nodes cover all
// shards. Nodes that share groups in `current` stay together where possible.
std::vector<Cell> form_cells(std::vector<DataNode>& nodes, const internal::Topology& current);

}  // namespace subspace
