#include <set>

#include "cluster_fixture.h"

namespace subspace {
namespace {

constexpr Duration kRemovalDelay = ControlOptions().gateway_removal_delay;

class EphemeralGatewayTest : public LoadedCluster {
 protected:
  NodeId get_process_id(NodeId gateway) { return cluster_->find_node(gateway)->get_context().id; }

  internal::Topology get_topology() { return *cluster_->find_node(NodeId(2))->find_topology(); }

  std::set<NodeId> list_gateways() {
    std::set<NodeId> nodes;
    for (const internal::Topology topology = get_topology(); const auto& node : topology.nodes()) {
      if (node.is_gateway_only()) nodes.emplace(node.id());
    }
    return nodes;
  }

  NodeId start_gateway() {
    const NodeId gateway = cluster_->create_ephemeral_gateway();
    SUBSPACE_EXPECT_OK(cluster_->wait_until_ready());
    return gateway;
  }

  void stop_gateway(NodeId gateway) {
    bool is_done = false;
    cluster_->find_node(gateway)->prepare_shutdown([&] { is_done = true; });
    ASSERT_TRUE(simulation_.run_until([&] { return is_done; }, 19s));
    cluster_->kill_node(gateway);
  }
};

TEST_P(EphemeralGatewayTest, ManyJoinAtOnceAndLeaveWithoutATrace) {
  start_cluster({.gateway_loop_count = 2});
  const internal::Topology initial_topology = get_topology();
  std::vector<NodeId> gateways(12);
  for (NodeId& gateway : gateways) gateway = cluster_->create_ephemeral_gateway();
  SUBSPACE_ASSERT_OK(cluster_->wait_until_ready());
  simulation_.run_for(2 * kRemovalDelay);
  EXPECT_EQ(list_gateways().size(), gateways.size());
  EXPECT_EQ(get_topology().version(), initial_topology.version() + gateways.size());
  for (const NodeId gateway : gateways) stop_gateway(gateway);
  simulation_.run_for(1s);
  EXPECT_EQ(get_topology().nodes_size(), initial_topology.nodes_size());
  EXPECT_TRUE(get_topology().removed_node_ids().empty());
  verify_launches();
}

TEST_P(EphemeralGatewayTest, StopAtAnyTimeOfTheJoinLeavesNoRecord) {
  start_cluster();
  for (Duration uptime = 0ms; uptime < 700ms; uptime += 23ms) {
    const NodeId gateway = cluster_->create_ephemeral_gateway();
    simulation_.run_for(uptime);
    stop_gateway(gateway);
    simulation_.run_for(1s);
    ASSERT_TRUE(list_gateways().empty()) << uptime / 1ms;
  }
  verify_launches();
}

TEST_P(EphemeralGatewayTest, SilentGatewayExpiresAndRejoinsWhenItWakes) {
  start_cluster();
  const NodeId gateway = start_gateway();
  cluster_->get_machine(gateway).pause_process();
  simulation_.run_for(kRemovalDelay - 1s);
  EXPECT_EQ(list_gateways().size(), 1);
  ASSERT_TRUE(simulation_.run_until([&] { return list_gateways().empty(); }, kRemovalDelay));
  cluster_->get_machine(gateway).resume_process();
  simulation_.run_for(5s);
  SUBSPACE_ASSERT_OK(cluster_->wait_until_ready());
  EXPECT_EQ(list_gateways(), std::set{get_process_id(gateway)});

  ClientOptions options = cluster_->make_client_options({PlayerId(1000)});
  options.addresses = {cluster_->get_record(gateway).client_address()};
  options.follows_redirects = options.uses_advertised_addresses = false;
  BlockingClient player(cluster_->make_client_runtime(), options);
  EXPECT_TRUE(player.launch(make_landed_vessel()).ok());
  verify_launches();
}

TEST_P(EphemeralGatewayTest, OutlastsTheLossOfItsSeedAndARestartOfAllDataNodes) {
  start_cluster();
  const NodeId gateway = start_gateway();
  for (const uint32_t id : {1, 2, 3}) cluster_->kill_node(NodeId(id));
  simulation_.run_for(5s);
  for (const uint32_t id : {1, 2, 3}) SUBSPACE_ASSERT_OK(cluster_->restart_node(NodeId(id)));
  SUBSPACE_ASSERT_OK(cluster_->wait_until_ready());
  cluster_->kill_node(NodeId(1));
  simulation_.run_for(2 * kRemovalDelay);
  SUBSPACE_EXPECT_OK(cluster_->check_readiness());
  EXPECT_EQ(list_gateways(), std::set{get_process_id(gateway)});
  verify_launches();
}

TEST_P(EphemeralGatewayTest, GatewayThatAnOperatorHasRemovedStaysOut) {
  start_cluster();
  const NodeId id = get_process_id(start_gateway());
  SUBSPACE_ASSERT_OK(cluster_->drain_nodes({id}));
  SUBSPACE_ASSERT_OK(cluster_->remove_nodes({id}));
  simulation_.run_for(10s);
  EXPECT_TRUE(list_gateways().empty());
  verify_launches();
}

INSTANTIATE_TEST_SUITE_P(Seeds, EphemeralGatewayTest, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace subspace
