#pragma once

#include <algorithm>

#include "cluster/placement.h"

namespace subspace {

// How many of a new cluster's nodes hold replicas; the others are gateway-only. Data nodes do a
// fifth of the event loops' work, and need headroom for a failure. See
// journal/decisions/gateway-layout.md.
constexpr size_t choose_data_node_count(size_t node_count) {
  // Three data nodes would take too large a part of a smaller cluster.
  if (node_count < 8) return node_count;
  // Every cell answers every scene, so more of them need the operator's decision.
  constexpr size_t kMaxDefaultCount = 48;
  return std::clamp((node_count + 3) / 4, kReplicationFactor, kMaxDefaultCount);
}

// Each shard costs an entry in every round, but their number is fixed for good. This one lets a
// small cluster's data nodes grow at least fourfold, and gives each of a large one a leadership.
constexpr uint32_t choose_shard_count(size_t data_node_count) {
  if (data_node_count <= 6) return 24;
  if (data_node_count <= 12) return 48;
  return data_node_count <= 96 ? 96 : kMaxDataNodes;
}

}  // namespace subspace
