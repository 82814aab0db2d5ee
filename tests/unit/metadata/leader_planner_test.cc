#include "metadata/leader_planner.h"

#include <random>
#include <set>

#include <gmock/gmock.h>

#include "cluster/placement.h"
#include "common/log.h"
#include "metadata/load_planner.h"

namespace subspace {
namespace {

using testing::ElementsAre;

constexpr int kShardCount = 24;
constexpr uint32_t kDataNodeCount = 36;
constexpr Duration kRoundInterval = 500ms;

// Leaderships follow the placement at once. Nodes 1 to 3 are a cell with two shards.
struct LatencyModel {
  explicit LatencyModel(uint32_t data_node_count = kDataNodeCount,
                        uint32_t gateway_node_count = kDataNodeCount) {
    set_log_level(LogLevel::kOff);
    for (uint32_t id = 1; id <= data_node_count + gateway_node_count; ++id) {
      internal::NodeRecord& record = *topology.add_nodes();
      record.set_id(id);
      record.set_machine(fmt::format("{:03}", id));
      record.set_is_gateway_only(id > data_node_count);
    }
    topology.mutable_settings()->set_shard_count(kShardCount);
    topology = place_shards(topology, kShardCount).value();
  }

  // Of the shards that `node` holds.
  std::set<uint32_t> list_leaders(uint32_t node) const {
    std::set<uint32_t> leaders;
    for (int shard = 0; shard < kShardCount; ++shard) {
      const auto& nodes = topology.placements(shard).nodes();
      if (std::ranges::count(nodes, node) != 0) leaders.insert(nodes[0]);
    }
    return leaders;
  }

  internal::ClusterStatus make_status() {
    internal::ClusterStatus status;
    status.set_is_balanced(true);
    for (const internal::Placement& placement : topology.placements()) {
      internal::GroupHealth& group = *status.add_groups();
      *group.mutable_placement() = placement;
      group.set_leader(placement.nodes(0));
      group.set_max_lag_entries(lag_entry_count);
      group.mutable_load()->set_player_count(25'000);
      for (const uint32_t node : placement.nodes()) {
        if (node != lagging_node) group.add_serving_nodes(node);
      }
    }
    for (const internal::NodeRecord& record : topology.nodes()) {
      internal::NodeStatus& node = *status.add_nodes();
      *node.mutable_record() = record;
      const uint32_t id = record.id();
      const double round_trip_us = round_trips.try_emplace(id, 3ms).first->second / 1us *
                                   (list_leaders(id).contains(id) ? leader_factor : 1) *
                                   std::lognormal_distribution(0.0, 0.4)(random);
      node.mutable_report()->set_round_trip_us(static_cast<uint64_t>(round_trip_us));
      node.mutable_report()->set_uptime_ms(3'600'000);
      if (id == slow_node) node.mutable_report()->set_slow_reason("disk");
    }
    return status;
  }

  // Returns the number of new topologies.
  int run_for(Duration duration) {
    int change_count = 0;
    for (const MonotonicTime end_time = now + duration; now < end_time; now += kRoundInterval) {
      const std::string previous = topology.SerializeAsString();
      const internal::ClusterStatus status = make_status();
      load_planner.plan_round(topology, status, now);
      planner.plan_round(topology, status, now);
      change_count += int{topology.SerializeAsString() != previous};
    }
    return change_count;
  }

  internal::Topology topology;
  LeaderPlanner planner;
  LoadPlanner load_planner{ControlOptions()};
  MonotonicTime now;
  std::mt19937_64 random{1};
  // As a follower; 3 ms by default.
  std::map<uint32_t, Duration> round_trips;
  double leader_factor = 1.3;
  uint32_t lagging_node = 0;
  uint64_t lag_entry_count = 2;
  uint32_t slow_node = 0;
};

TEST(LeaderPlanner, GivesEachCellOneLeaderAndThenIgnoresNoise) {
  LatencyModel model;
  EXPECT_EQ(model.list_leaders(1).size(), 2);
  EXPECT_EQ(model.run_for(1min), 3);
  for (uint32_t node = 1; node <= kDataNodeCount; ++node)
    EXPECT_EQ(model.list_leaders(node).size(), 1) << "node " << node;
  EXPECT_EQ(model.run_for(10min), 0);
}

TEST(LeaderPlanner, ReplacesASlowerLeaderByTheQuickestReplica) {
  LatencyModel model;
  model.round_trips = {{1, 2ms}, {2, 5ms}, {3, 3ms}};
  model.run_for(1min);
  ASSERT_THAT(model.list_leaders(1), ElementsAre(1));
  model.round_trips[1] = 9ms;
  EXPECT_EQ(model.run_for(15s), 1);
  EXPECT_THAT(model.list_leaders(1), ElementsAre(3));
  model.round_trips[1] = 2500us;
  EXPECT_EQ(model.run_for(5min), 0);
}

TEST(LeaderPlanner, IgnoresASingleStall) {
  LatencyModel model;
  model.run_for(1min);
  const uint32_t leader = *model.list_leaders(1).begin();
  model.round_trips[leader] = 500ms;
  model.run_for(kRoundInterval);
  model.round_trips[leader] = 3ms;
  EXPECT_EQ(model.run_for(1min), 0);
}

TEST(LeaderPlanner, BacksOffIfLeadingIsWhatSlowsANode) {
  LatencyModel model(/*data_node_count=*/kShardCount + 3);
  model.leader_factor = 5;
  model.run_for(70min);
  // Each node is tried at most once per penalty period of 64 minutes.
  EXPECT_LE(model.run_for(30min), kShardCount + 3);
}

TEST(LeaderPlanner, KeepsTheLeadersOfACellWithALaggingReplica) {
  LatencyModel model;
  const std::set<uint32_t> leaders = model.list_leaders(1);
  model.lagging_node = 3;
  model.round_trips[1] = 12ms;
  model.run_for(2min);
  EXPECT_EQ(model.list_leaders(1), leaders);
  model.lagging_node = 0;
  model.lag_entry_count = 4000;
  model.run_for(1min);
  EXPECT_EQ(model.list_leaders(1), leaders);
  model.lag_entry_count = 2;
  model.run_for(kRoundInterval);
  EXPECT_THAT(model.list_leaders(1), ElementsAre(2));
}

TEST(LeaderPlanner, SkipsANodeWithASlowNodeVerdict) {
  LatencyModel model;
  model.slow_node = 1;
  model.round_trips = {{1, 1ms}, {2, 12ms}, {3, 3ms}};
  model.run_for(1min);
  EXPECT_THAT(model.list_leaders(1), ElementsAre(3));
}

TEST(LeaderPlanner, ChangesNothingIfAllNodesLeadOrPlayersFollowLeaders) {
  for (const auto& [data_node_count, gateway_node_count] : {std::pair(24U, 50U), {36U, 35U}}) {
    LatencyModel model(data_node_count, gateway_node_count);
    model.round_trips[1] = 12ms;
    EXPECT_EQ(model.run_for(50s), 0) << data_node_count << " data nodes";
  }
}

}  // namespace
}  // namespace subspace
