#pragma once

#include <vector>

#include "gateway/gateway_context.h"

namespace subspace {

// Tells when a player would be better served by another node than by this one.
class ShardHealth {
 public:
  static constexpr Duration kSampleInterval = 100ms;

  explicit ShardHealth(const GatewayDependencies& dependencies)
      : dependencies_(dependencies), stalled_sample_counts_(dependencies.settings.shard_count()) {}

  // Call it every kSampleInterval. Counting samples instead of time keeps a stall of this node's
  // own loop from looking like a partition.
  void take_samples();
  bool is_unreachable(ShardId shard) const;
  // Every shard is unreachable, as on a node that is partitioned or fenced.
  bool is_node_isolated() const;

 private:
  const GatewayDependencies& dependencies_;
  std::vector<int> stalled_sample_counts_;
};

}  // namespace subspace
