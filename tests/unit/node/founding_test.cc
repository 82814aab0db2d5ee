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

}  // namespace
}  // namespace subspace
