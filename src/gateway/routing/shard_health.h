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
  // This node has just started and has yet to reach some shard, whose replicas are probably
  // loading. It is false during a partition, because other nodes may then be serving.
  bool is_starting() const {
    return remaining_startup_time_ > 0s && minority_time_ < kMaxMinorityTime;
  }
  // `shard` lacks a quorum while others commit, so another node would probably not reach it either.
  bool is_partial_outage(ShardId shard) const;
  // Every shard is unreachable, as on a node that is partitioned or fenced.
  bool is_node_isolated() const;

 private:
  static constexpr Duration kMaxStartupTime = 30s;
  // Covers the time in which the processes of a cold start link to each other.
  static constexpr Duration kMaxMinorityTime = 3s;

  const GatewayDependencies& dependencies_;
  std::vector<int> stalled_sample_counts_;
  Duration remaining_startup_time_ = kMaxStartupTime;
  // For how long the node has not reached most data nodes. It is measured only during the startup.
  Duration minority_time_{};
};

}  // namespace subspace
