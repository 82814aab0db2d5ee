#include "common/log.h"
#include "unit/node/cluster_fixture.h"

namespace subspace {
namespace {

// `cluster init` and `backup restore` return once all nodes are ready.
TEST(Founding, SurvivesAPowerLossOfAllNodesAsSoonAsTheyAreReady) {
  set_log_level(LogLevel::kOff);
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    Simulation simulation(seed);
    SimulatedCluster cluster(simulation, {.data_node_count = 1 + seed % 6});
    SUBSPACE_ASSERT_OK(cluster.initialize());
    ASSERT_TRUE(simulation.run_until([&] { return cluster.check_readiness().ok(); }));
    for (const NodeId node : cluster.list_nodes()) cluster.cut_power(node);
    for (const NodeId node : cluster.list_nodes()) SUBSPACE_ASSERT_OK(cluster.restart_node(node));
    SUBSPACE_EXPECT_OK(cluster.wait_until_ready());
  }
}

// Cuts the power as soon as `nodes` have stored the topology. Returns why the last node is unready.
Status interrupt_founding(const std::vector<NodeId>& nodes) {
  set_log_level(LogLevel::kOff);
  Simulation simulation;
  SimulatedCluster cluster(simulation);
  const internal::Topology topology = cluster.make_topology().value();
  for (const NodeId node : cluster.list_nodes()) {
    simulation.get_network().isolate_host(cluster.get_machine(node).get_host_name());
    cluster.get_machine(node).get_loop().hang_queue(BackgroundQueue::kStore);
  }
  for (const NodeId node : nodes) SUBSPACE_EXPECT_OK(cluster.find_node(node)->initialize(topology));
  simulation.run_for(1s);
  for (const NodeId node : cluster.list_nodes()) cluster.cut_power(node);
  simulation.get_network().heal();
  for (const NodeId node : cluster.list_nodes()) SUBSPACE_EXPECT_OK(cluster.restart_node(node));
  simulation.run_for(10s);
  return cluster.find_node(cluster.list_nodes().back())->check_readiness();
}

TEST(Founding, InterruptionIsReportedWithItsRemedy) {
  EXPECT_THAT(interrupt_founding({NodeId(1)}), FailsWith("see \"Empty data directories\""));
  EXPECT_THAT(interrupt_founding({NodeId(1), NodeId(2)}),
              FailsWith("`cluster init` or a restore was interrupted"));
}

bool is_founding_unfinished(SimulatedCluster& cluster) {
  return std::ranges::any_of(cluster.list_nodes(), [&](NodeId node) {
    return cluster.find_node(node)->is_founding_unfinished();
  });
}

// Each node loses power at a random disk operation, so some groups may have a log and others none.
TEST(Founding, ResumesAfterAPowerLossAtAnyStep) {
  set_log_level(LogLevel::kOff);
  int resumed_count = 0;
  for (uint64_t seed = 1; seed <= 120; ++seed) {
    SCOPED_TRACE(seed);
    Simulation simulation(seed);
    SimulatedCluster cluster(simulation,
                             {.data_node_count = 1 + seed % 7, .gateway_node_count = seed % 2});
    const internal::Topology topology = cluster.make_topology().value();
    for (const NodeId node : cluster.list_nodes()) {
      SimulatedMachine& machine = cluster.get_machine(node);
      machine.cut_power_after_disk_operations(machine.get_loop().generate_random() % 40);
      SUBSPACE_ASSERT_OK(cluster.find_node(node)->initialize(topology));
    }
    simulation.run_for(2s);
    bool has_topology = false;
    for (const NodeId node : cluster.list_nodes()) cluster.cut_power(node);
    for (const NodeId node : cluster.list_nodes()) {
      SUBSPACE_ASSERT_OK(cluster.restart_node(node));
      has_topology |= cluster.find_node(node)->find_topology() != nullptr;
    }
    // The command may be repeated at once, or after the nodes have recovered what they can.
    if (!has_topology || cluster.wait_until_ready(seed % 3 == 0 ? 1ms : 15s).ok()) continue;
    ASSERT_TRUE(is_founding_unfinished(cluster));
    for (const NodeId node : cluster.list_nodes()) {
      ASSERT_TRUE(simulation.run_until(
          [&] { return cluster.find_node(node)->resume_founding(topology).ok(); }));
    }
    SUBSPACE_ASSERT_OK(cluster.wait_until_ready());
    simulation.run_for(2s);
    for (const NodeId node : cluster.list_nodes()) cluster.cut_power(node);
    for (const NodeId node : cluster.list_nodes()) SUBSPACE_ASSERT_OK(cluster.restart_node(node));
    EXPECT_FALSE(is_founding_unfinished(cluster));
    SUBSPACE_ASSERT_OK(cluster.wait_until_ready());
    ++resumed_count;
  }
  EXPECT_GE(resumed_count, 30);
}

TEST(Founding, RestoreIsNotResumed) {
  set_log_level(LogLevel::kOff);
  Simulation simulation;
  SimulatedCluster cluster(simulation);
  internal::Topology topology = cluster.make_topology().value();
  topology.set_epoch(2);
  simulation.get_network().isolate_host("node1");
  SUBSPACE_ASSERT_OK(cluster.find_node(NodeId(1))->initialize(topology));
  simulation.run_for(1s);
  EXPECT_FALSE(is_founding_unfinished(cluster));
  EXPECT_THAT(cluster.find_node(NodeId(1))->resume_founding(topology), FailsWith("epoch 2"));
}

}  // namespace
}  // namespace subspace
