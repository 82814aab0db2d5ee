#pragma once

#include <algorithm>

#include "cluster/placement.h"

namespace subspace {

// How many of a new cluster's nodes hold replicas; the others are gateway-only. Data nodes do a
// third of the work, and are cheapest in cells of three. See journal/gateway-layout.md.
constexpr size_t choose_data_node_count(size_t node_count) {
  constexpr size_t kNodesPerCell = 8;
  if (node_count < kNodesPerCell) return node_count;
  return std::min((node_count + 2) / kNodesPerCell * kReplicationFactor, kMaxDataNodes);
}

// Each shard costs an entry in every round, but their number is fixed for good. This one lets the
// data nodes grow at least fourfold, up to kMaxDataNodes.
constexpr uint32_t choose_shard_count(size_t data_node_count) {
  if (data_node_count <= 6) return 24;
  return data_node_count <= 12 ? 48 : 96;
}

}  // namespace subspace
