#include <map>

#include <gtest/gtest.h>

#include "cluster/feed_shedding.h"
#include "cluster/placement.h"
#include "view/feeds/feed_plan.h"

namespace subspace {
namespace {

constexpr uint16_t kShardCount = 96;

// Reports every replica of a new cluster of `node_count` machines as serving. Their ids are
// `id_stride` apart.
class PlacementRouter final : public Router {
 public:
  explicit PlacementRouter(uint32_t node_count, uint32_t id_stride = 1) {
    internal::Topology topology;
    for (uint32_t id = 1; id <= node_count * id_stride; id += id_stride) {
      internal::NodeRecord& record = *topology.add_nodes();
      record.set_id(id);
      record.set_machine(std::to_string(id));
    }
    topology = place_shards(topology, kShardCount).value();
    for (const internal::Placement& placement : topology.placements()) {
      serving_nodes_.emplace_back(placement.nodes().begin(), placement.nodes().end());
    }
  }

  void remove_node(NodeId node) {
    for (std::vector<NodeId>& nodes : serving_nodes_) std::erase(nodes, node);
  }

  std::span<const NodeId> get_serving_nodes(ShardId shard) const override {
    return serving_nodes_[shard.value];
  }
  std::optional<NodeId> find_leader(ShardId) const override { return std::nullopt; }
  std::string_view get_client_address(NodeId) const override { return {}; }
  bool is_on_local_machine(NodeId node) const override { return node == local_machine_node; }
  bool is_lagging(ShardId, NodeId) const override { return false; }
  bool is_slow(NodeId) const override { return false; }
  uint8_t get_shed_level(NodeId node) const override { return node == NodeId(1) ? shed_level : 0; }
  void announce_lag(ShardId, bool) override {}
  void add_listener(Callback<void(ShardId)>) override {}
  void announce_replica(ShardId, Term, bool, bool) override {}

  NodeId local_machine_node;
  // Of node 1.
  uint8_t shed_level = 0;

 private:
  std::vector<std::vector<NodeId>> serving_nodes_;
};

std::vector<PlannedFeed> plan_gateway_feeds(const Router& router, uint32_t id) {
  std::vector<ShardId> shards;
  shards.reserve(kShardCount);
  for (uint16_t shard = 0; shard < kShardCount; ++shard) shards.emplace_back(shard);
  return plan_feeds(router, shards, {NodeId(id), id, std::vector<NodeId>(kShardCount)});
}

TEST(FeedCoverTest, GatewayTakesEveryShardOfTheDataNodeOnItsMachine) {
  for (const uint32_t node_count : {3, 4, 9}) {
    PlacementRouter router(node_count);
    for (uint32_t id = 1; id <= node_count; ++id) {
      router.local_machine_node = NodeId(id);
      for (const PlannedFeed& feed : plan_gateway_feeds(router, /*id=*/100)) {
        for (const ShardId shard : feed.shards) {
          const bool is_local =
              std::ranges::count(router.get_serving_nodes(shard), NodeId(id)) != 0;
          ASSERT_EQ(feed.node == NodeId(id), is_local) << node_count << " nodes";
        }
      }
    }
  }
}

TEST(FeedCoverTest, ReplicasOfAShardServeSimilarNumbersOfFeeds) {
  for (const uint32_t node_count : {6, 9, 12, 16, 24, 48}) {
    const PlacementRouter router(node_count);
    std::map<NodeId, int> feed_counts;
    for (uint32_t id = 1; id <= node_count; ++id) {
      for (const PlannedFeed& feed : plan_gateway_feeds(router, id)) ++feed_counts[feed.node];
    }
    for (uint16_t shard = 0; shard < kShardCount; ++shard) {
      const std::span<const NodeId> nodes = router.get_serving_nodes(ShardId(shard));
      const auto [min_count, max_count] =
          std::minmax({feed_counts[nodes[0]], feed_counts[nodes[1]], feed_counts[nodes[2]]});
      ASSERT_LE(max_count - min_count, node_count % 3 == 0 ? 1 : 2) << node_count << " nodes";
    }
  }
}

TEST(FeedCoverTest, ShedLevelMovesThatShareOfOneNodesFeedsAndNoOthers) {
  constexpr int kFeedsPerNode = 2 * kMaxShedLevel;
  const PlacementRouter healthy_router(3);
  PlacementRouter router(3);
  for (; router.shed_level <= kMaxShedLevel; ++router.shed_level) {
    std::map<uint32_t, int> counts;
    for (uint32_t id = 4; id < 4 + 3 * kFeedsPerNode; ++id) {
      const NodeId node = plan_gateway_feeds(router, id).at(0).node;
      const NodeId usual_node = plan_gateway_feeds(healthy_router, id).at(0).node;
      EXPECT_TRUE(node == usual_node || usual_node == NodeId(1)) << "gateway " << id;
      ++counts[node.value];
    }
    EXPECT_EQ(counts[1], kFeedsPerNode - 2 * router.shed_level);
    EXPECT_LE(std::abs(counts[2] - counts[3]), 2);
  }
}

TEST(FeedCoverTest, FeedsOfAFailedNodeSpreadOverItsCell) {
  constexpr uint32_t kNodeCount = 16;
  const PlacementRouter router(kNodeCount);
  for (uint32_t failed_id = 1; failed_id <= kNodeCount; ++failed_id) {
    PlacementRouter survivors(kNodeCount);
    survivors.remove_node(NodeId(failed_id));
    std::map<NodeId, int> new_feed_counts;
    for (uint32_t id = 1; id <= kNodeCount; ++id) {
      for (const PlannedFeed& lost : plan_gateway_feeds(router, id)) {
        if (id == failed_id || lost.node != NodeId(failed_id)) continue;
        const FeedPreferences preferences{NodeId(id), id, std::vector<NodeId>(kShardCount)};
        for (const PlannedFeed& feed : plan_feeds(survivors, lost.shards, preferences))
          ++new_feed_counts[feed.node];
      }
    }
    ASSERT_GE(new_feed_counts.size(), 2);
    for (const auto& [node, count] : new_feed_counts) EXPECT_LE(count, 4) << "node " << failed_id;
  }
}

// The default layout, with the data nodes first in the cluster or first on each machine.
TEST(FeedCoverTest, NoSurvivorGetsMostFeedsOfThePool) {
  for (const uint32_t data_node_count : {3, 4}) {
    for (const uint32_t id_stride : {1, 4}) {
      const PlacementRouter router(data_node_count, id_stride);
      std::map<NodeId, int> lost_counts;
      std::map<std::pair<NodeId, NodeId>, int> moved_counts;
      for (uint32_t id = 1; id <= 4 * data_node_count; ++id) {
        if ((id - 1) % id_stride == 0 && id <= data_node_count * id_stride) continue;
        for (const PlannedFeed& lost : plan_gateway_feeds(router, id)) {
          ++lost_counts[lost.node];
          PlacementRouter survivors(data_node_count, id_stride);
          survivors.remove_node(lost.node);
          const FeedPreferences preferences{NodeId(id), id, std::vector<NodeId>(kShardCount)};
          for (const PlannedFeed& feed : plan_feeds(survivors, lost.shards, preferences))
            ++moved_counts[{lost.node, feed.node}];
        }
      }
      for (const auto& [nodes, count] : moved_counts) {
        EXPECT_LE(count, (lost_counts[nodes.first] + 1) / 2)
            << "from node " << nodes.first.value << " to " << nodes.second.value << " of "
            << data_node_count << ", id_stride " << id_stride;
      }
    }
  }
}

TEST(FeedCoverTest, PlannerFindsASmallCoverOfTheRealPlacement) {
  for (uint32_t node_count = 3; node_count <= kMaxDataNodes;
       node_count += node_count < 48 ? 1 : 47) {
    const PlacementRouter router(node_count);
    for (uint32_t id = 1; id <= std::min(node_count, 48U); ++id) {
      const size_t feed_count = plan_gateway_feeds(router, id).size();
      EXPECT_LE(feed_count, (node_count + 2) / 3) << "node " << id << " of " << node_count;
    }
  }
}

}  // namespace
}  // namespace subspace
