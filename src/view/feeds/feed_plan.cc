#include "view/feeds/feed_plan.h"

#include <algorithm>
#include <limits>
#include <map>
#include <set>
#include <tuple>

#include <boost/container_hash/hash.hpp>

#include "cluster/feed_shedding.h"
#include "common/shard_partition.h"

namespace subspace {
namespace {

// The gateways, in the order of their ids, take the interchangeable `nodes` round-robin. A random
// choice would give some data node twice the mean number of feeds.
NodeId choose_round_robin(const std::set<NodeId>& nodes, NodeId gateway) {
  const size_t index = gateway.value - std::distance(nodes.begin(), nodes.lower_bound(gateway));
  return *std::next(nodes.begin(), static_cast<ptrdiff_t>(index % nodes.size()));
}

// Moves whole copysets while that makes the two feeds more equal. A feed of all of a node's
// copysets needs two nodes to replace it when that node fails, and both then reload every scene.
void even_out_feeds(const Router& router, const FeedPreferences& preferences, PlannedFeed& source,
                    PlannedFeed& target) {
  std::map<std::set<NodeId>, std::vector<ShardId>> movable_shards;
  for (const ShardId shard : source.shards) {
    const std::span<const NodeId> nodes = router.get_serving_nodes(shard);
    if (std::ranges::count(nodes, target.node) != 0 &&
        get_feed_penalty(router, preferences, shard, target.node) == 0) {
      movable_shards[std::set(nodes.begin(), nodes.end())].push_back(shard);
    }
  }
  for (const auto& [copyset, shards] : movable_shards) {
    if (source.shards.size() < target.shards.size() + 2 * shards.size()) continue;
    for (const ShardId shard : shards) {
      std::erase(source.shards, shard);
      target.shards.push_back(shard);
    }
  }
  std::ranges::sort(target.shards);
}

}  // namespace

int get_feed_penalty(const Router& router, const FeedPreferences& preferences, ShardId shard,
                     NodeId node) {
  return 4 * int{router.is_lagging(shard, node)} + 2 * int{is_shed_by(router, preferences, node)} +
         int{node == preferences.avoided_nodes[shard.value]};
}

// The players of a slow gateway leave, and moving their feeds would add to its load. A feed from
// another machine would cost a busy one more than its own does.
bool is_shed_by(const Router& router, const FeedPreferences& preferences, NodeId node) {
  return preferences.seed % kMaxShedLevel < router.get_shed_level(node) &&
         !router.is_slow(preferences.local_node) &&
         (router.has_slow_feeds(node) || !router.is_on_local_machine(node));
}

std::vector<PlannedFeed> plan_feeds(const Router& router, std::span<const ShardId> shards,
                                    const FeedPreferences& preferences) {
  std::map<NodeId, std::vector<ShardId>> offers;
  const auto get_rank = [&](const std::pair<const NodeId, std::vector<ShardId>>& offer) {
    // Of equal offers, the one whose shards have the smallest other offers adjoins the part of the
    // ring of copysets that is covered. Any other would leave a gap that needs a node of its own.
    int64_t alternative_count = 0;
    std::set<NodeId> alternatives;
    // A penalty for one replica must not exchange the feeds of the others.
    std::set<NodeId> replicas;
    for (const ShardId shard : offer.second) {
      for (const NodeId node : router.get_serving_nodes(shard)) {
        replicas.insert(node);
        if (const auto other = offers.find(node); other != offers.end()) {
          alternative_count += std::ssize(other->second);
          alternatives.insert(node);
        }
      }
    }
    size_t tie_breaker = preferences.seed;
    boost::hash_combine(tie_breaker, offer.first);
    return std::tuple(
        offer.first == preferences.local_node, router.is_on_local_machine(offer.first),
        offer.second.size(), -alternative_count,
        offer.first == choose_round_robin(replicas, preferences.local_node),
        offer.first == choose_round_robin(alternatives, preferences.local_node), tie_breaker);
  };

  std::vector<PlannedFeed> plan;
  std::vector<ShardId> uncovered(shards.begin(), shards.end());
  while (true) {
    offers.clear();
    for (const ShardId shard : uncovered) {
      const std::span<const NodeId> nodes = router.get_serving_nodes(shard);
      int min_penalty = std::numeric_limits<int>::max();
      for (const NodeId node : nodes)
        min_penalty = std::min(min_penalty, get_feed_penalty(router, preferences, shard, node));
      for (const NodeId node : nodes) {
        if (get_feed_penalty(router, preferences, shard, node) == min_penalty) {
          offers[node].push_back(shard);
        }
      }
    }
    if (offers.empty()) return plan;
    const auto best = std::ranges::max_element(offers, {}, get_rank);
    for (const ShardId shard : best->second) std::erase(uncovered, shard);
    plan.push_back({best->first, std::move(best->second)});
    for (PlannedFeed& earlier : std::span(plan).first(plan.size() - 1)) {
      if (earlier.node != preferences.local_node &&
          router.is_on_local_machine(earlier.node) == router.is_on_local_machine(plan.back().node))
        even_out_feeds(router, preferences, earlier, plan.back());
    }
  }
}

std::vector<PlannedFeed> split_by_scene_loop(const PeerNetwork& network, size_t shard_count,
                                             std::span<const PlannedFeed> plan) {
  std::vector<PlannedFeed> feeds;
  for (const PlannedFeed& planned : plan) {
    const size_t loop_count = network.get_scene_loop_count(planned.node);
    for (const ShardId shard : planned.shards) {
      const LoopIndex loop(loop_count == 0 ? 0
                                           : 1 + get_reader_index(shard, shard_count, loop_count));
      if (feeds.empty() || feeds.back().node != planned.node || feeds.back().loop != loop)
        feeds.push_back({.node = planned.node, .loop = loop});
      feeds.back().shards.push_back(shard);
    }
  }
  return feeds;
}

}  // namespace subspace
