#pragma once

#include <span>
#include <vector>

#include "cluster/peer_network.h"
#include "cluster/router.h"

namespace subspace {

struct PlannedFeed {
  friend bool operator==(const PlannedFeed&, const PlannedFeed&) = default;

  NodeId node;
  // Sorted.
  std::vector<ShardId> shards;
  LoopIndex loop = kMainLoop;
};

struct FeedPreferences {
  NodeId local_node;
  // Breaks the last ties, and selects the shed level from which this gateway leaves a node.
  uint64_t seed = 0;
  // By shard id: a node that is used only if no other serves the shard. May be zero.
  std::vector<NodeId> avoided_nodes;
};

// Covers the sorted `shards` with few nodes, greedily, starting with the local one and those on its
// machine. Shards that no node serves are left out.
std::vector<PlannedFeed> plan_feeds(const Router& router, std::span<const ShardId> shards,
                                    const FeedPreferences& preferences);

// Divides each feed among the scene loops of its node.
std::vector<PlannedFeed> split_by_scene_loop(const PeerNetwork& network, size_t shard_count,
                                             std::span<const PlannedFeed> plan);

// Whether this gateway is among those that `node` asks to read other replicas.
bool is_shed_by(const Router& router, const FeedPreferences& preferences, NodeId node);
// A shard is fed only by its replicas with the lowest penalty. That of a healthy replica is zero.
int get_feed_penalty(const Router& router, const FeedPreferences& preferences, ShardId shard,
                     NodeId node);

}  // namespace subspace
