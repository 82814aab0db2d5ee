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

TEST(Founding, InterruptionIsReportedWithItsRemedy) {
  set_log_level(LogLevel::kOff);
  Simulation simulation;
  SimulatedCluster cluster(simulation);
  SUBSPACE_ASSERT_OK(cluster.find_node(NodeId(1))->initialize(cluster.make_topology().value()));
  ASSERT_TRUE(simulation.run_until(
      [&] { return cluster.find_node(NodeId(1))->find_topology() != nullptr; }));
  for (const NodeId node : cluster.list_nodes()) cluster.cut_power(node);
  for (const NodeId node : cluster.list_nodes()) SUBSPACE_ASSERT_OK(cluster.restart_node(node));
  EXPECT_THAT(cluster.wait_until_ready(10s),
              FailsWith("`cluster init` or a restore was interrupted"));
}

}  // namespace
}  // namespace subspace
