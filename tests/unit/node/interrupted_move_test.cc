#include "common/log.h"
#include "unit/node/cluster_fixture.h"

namespace subspace {
namespace {

constexpr NodeId kDepartingNode{3};

class InterruptedMove : public testing::TestWithParam<uint64_t> {};

TEST_P(InterruptedMove, SurvivesANodeLossAfterTheDepartingNodeHasRestarted) {
  set_log_level(LogLevel::kOff);
  Simulation simulation(GetParam());
  SimulatedClusterOptions options;
  // No arriving replica catches up during the test.
  options.node.replication.snapshot_chunk_bytes = 16;
  options.node.replication.snapshot_bytes_per_second = 1;
  SimulatedCluster cluster(simulation, options);
  SUBSPACE_ASSERT_OK(cluster.initialize());
  SUBSPACE_ASSERT_OK(cluster.wait_until_ready());
  const VesselId vessel = cluster.connect_player(PlayerId(1))->launch(make_landed_vessel()).value();
  SUBSPACE_ASSERT_OK(cluster.add_nodes({cluster.create_node()}));
  simulation.run_for(1s);
  SUBSPACE_ASSERT_OK(cluster.drain_nodes({kDepartingNode}));
  simulation.run_for(3s);

  cluster.kill_node(kDepartingNode);
  simulation.run_for(3s);
  SUBSPACE_ASSERT_OK(cluster.restart_node(kDepartingNode));
  simulation.run_for(3s);
  ASSERT_GT(cluster.get_status()->moving_group_count(), 0);

  cluster.cut_power(NodeId(1));
  simulation.run_for(3s);
  EXPECT_EQ(cluster.get_status()->leaderless_group_count(), 0);
  EXPECT_TRUE(cluster.connect_player(PlayerId(1))->get_vessel(vessel).ok());
}

TEST_P(InterruptedMove, SurvivesTheLossOfTheMachineOfBothEndsWhileBothVote) {
  set_log_level(LogLevel::kOff);
  Simulation simulation(GetParam());
  SimulatedCluster cluster(simulation);
  SUBSPACE_ASSERT_OK(cluster.initialize());
  SUBSPACE_ASSERT_OK(cluster.wait_until_ready());
  const NodeId arriving_node = cluster.create_node(cluster.get_record(kDepartingNode).machine());
  SUBSPACE_ASSERT_OK(cluster.add_nodes({arriving_node}));
  const ReplicaHost& replicas = *cluster.find_node(NodeId(1))->find_data_services()->replicas;
  const auto has_four_voters = [&](ShardId group) {
    return replicas.get_group_status(group)->voters.size() == 4;
  };
  ASSERT_TRUE(simulation.run_until(
      [&] { return std::ranges::any_of(replicas.list_groups(), has_four_voters); }, 20s));

  cluster.cut_power(kDepartingNode);
  cluster.cut_power(arriving_node);
  simulation.run_for(3s);
  EXPECT_EQ(cluster.get_status()->leaderless_group_count(), 0);
}

// The controller may already hold the report that lets the departing node delete its replicas.
TEST_P(InterruptedMove, SuspensionAfterConvergenceDoesNotAddTheDepartingNodeAgain) {
  set_log_level(LogLevel::kOff);
  Simulation simulation(GetParam());
  SimulatedClusterOptions options;
  // All groups converge between two rounds of the controller.
  options.node.control.planning_interval = 10s;
  SimulatedCluster cluster(simulation, options);
  SUBSPACE_ASSERT_OK(cluster.initialize());
  SUBSPACE_ASSERT_OK(cluster.wait_until_ready());
  const NodeId arriving_node = cluster.create_node();
  SUBSPACE_ASSERT_OK(cluster.add_nodes({arriving_node}));
  simulation.run_for(1s);
  SUBSPACE_ASSERT_OK(cluster.drain_nodes({kDepartingNode}));
  const ReplicaHost& replicas = *cluster.find_node(NodeId(1))->find_data_services()->replicas;
  const auto has_converged = [&](ShardId group) {
    const GroupStatus status = *replicas.get_group_status(group);
    return status.voters == std::vector{NodeId(1), NodeId(2), arriving_node} &&
           status.placement_version == 1 && !status.is_membership_change_pending;
  };
  ASSERT_TRUE(simulation.run_until(
      [&] { return std::ranges::all_of(replicas.list_groups(), has_converged); }, 60s));

  cluster.kill_node(arriving_node);
  simulation.run_for(3s);
  ASSERT_EQ(cluster.get_status()->moving_group_count(), replicas.list_groups().size());
  for (const ShardId group : replicas.list_groups()) {
    const GroupStatus status = *replicas.get_group_status(group);
    EXPECT_EQ(status.voters, (std::vector{NodeId(1), NodeId(2)})) << "group " << group.value;
    EXPECT_EQ(status.learners, std::vector{arriving_node}) << "group " << group.value;
  }

  SUBSPACE_ASSERT_OK(cluster.restart_node(arriving_node));
  EXPECT_TRUE(simulation.run_until(
      [&] {
        return cluster.find_node(kDepartingNode)
            ->find_data_services()
            ->replicas->list_groups()
            .empty();
      },
      60s));
}

TEST_P(InterruptedMove, LeaderWithStaleTopologyDoesNotAddTheDepartedNode) {
  set_log_level(LogLevel::kOff);
  Simulation simulation(GetParam());
  SimulatedCluster cluster(simulation, {.data_node_count = 4});
  SUBSPACE_ASSERT_OK(cluster.initialize());
  SUBSPACE_ASSERT_OK(cluster.wait_until_ready());
  simulation.run_for(5s);
  const internal::Topology topology = cluster.make_topology().value();
  const auto holds_group = [&](NodeId node, int group) {
    return std::ranges::count(topology.placements(group).nodes(), node.value) != 0;
  };
  // Only a node without a metadata replica depends on its peers' announcements.
  const int metadata_group = topology.placements_size() - 1;
  NodeId stale_node(1);
  while (holds_group(stale_node, metadata_group)) ++stale_node.value;
  int group = 0;
  while (!holds_group(stale_node, group) || topology.placements(group).nodes(0) == stale_node.value)
    ++group;
  const NodeId departed_node(topology.placements(group).nodes(0));
  const auto get_replicas = [&](NodeId node) -> ReplicaHost& {
    return *cluster.find_node(node)->find_data_services()->replicas;
  };
  const auto get_group_status = [&] {
    return *get_replicas(stale_node).get_group_status(ShardId(group));
  };

  cluster.find_node(stale_node)->get_context().mesh.set_handler(Service::kTopology, nullptr);
  SUBSPACE_ASSERT_OK(cluster.drain_nodes({departed_node}));
  ASSERT_TRUE(simulation.run_until(
      [&] { return !get_replicas(departed_node).get_group_status(ShardId(group)); }, 60s));
  const std::vector<NodeId> voters = get_group_status().voters;
  SUBSPACE_ASSERT_OK(
      get_replicas(*get_group_status().leader).transfer_leadership(ShardId(group), stale_node));
  ASSERT_TRUE(simulation.run_until([&] { return get_group_status().leader == stale_node; }, 1s));

  EXPECT_FALSE(simulation.run_until(
      [&] { return get_group_status().voters != voters || !get_group_status().learners.empty(); },
      3s));
}

INSTANTIATE_TEST_SUITE_P(Seeds, InterruptedMove, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace subspace
