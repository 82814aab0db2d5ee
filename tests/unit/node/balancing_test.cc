#include <algorithm>

#include "common/slot.h"
#include "unit/node/cluster_fixture.h"

namespace subspace {
namespace {

using Clients = std::vector<std::unique_ptr<BlockingClient>>;

// Logs in, through node 1, `count` idle players whose shard `is_selected`.
Clients connect_players(SimulatedCluster& cluster, size_t count, auto is_selected) {
  const internal::Topology topology = *cluster.find_node(NodeId(1))->find_topology();
  Clients clients;
  for (PlayerId player(100); clients.size() < count; ++player.value) {
    const ShardId shard = get_shard(get_slot(player), topology.settings().shard_count());
    if (!is_selected(topology.placements(shard.value))) continue;
    ClientOptions options = cluster.make_client_options({player});
    options.addresses = {cluster.get_record(NodeId(1)).client_address()};
    clients.push_back(std::make_unique<BlockingClient>(cluster.make_client_runtime(), options));
    clients.back()->log_in().value();
  }
  return clients;
}

uint64_t count_redirects(SimulatedCluster& cluster) {
  uint64_t count = 0;
  for (const NodeId node : cluster.list_nodes()) {
    count +=
        cluster.find_node(node)->find_gateway_services()->gateway.get_statistics().redirect_count;
  }
  return count;
}

void expect_no_further_moves(Simulation& simulation, SimulatedCluster& cluster) {
  const uint64_t redirect_count = count_redirects(cluster);
  const uint64_t version = cluster.get_status()->topology_version();
  simulation.run_for(30s);
  EXPECT_EQ(count_redirects(cluster), redirect_count);
  EXPECT_EQ(cluster.get_status()->topology_version(), version);
}

TEST_P(LoadedCluster, MovesLeadersAndTheirPlayersOffBusyNode) {
  SimulatedClusterOptions options;
  options.settings.set_shard_count(9);
  options.node.control.load_averaging_time = 5s;
  start_cluster(options);
  const Clients clients = connect_players(
      *cluster_, 1200, [](const internal::Placement& shard) { return shard.nodes(0) == 1; });
  simulation_.run_for(80s);
  for (const internal::ClusterStatus status = get_status(); const auto& node : status.nodes()) {
    EXPECT_NEAR(node.report().player_count(), 400, 60);
  }
  expect_no_further_moves(simulation_, *cluster_);
  verify_launches();
}

TEST_P(LoadedCluster, MovesPlayersToAddedGatewayOnlyNode) {
  start_cluster();
  const Clients clients =
      connect_players(*cluster_, 400, [](const auto& /*shard*/) { return true; });
  SUBSPACE_ASSERT_OK(cluster_->add_nodes({cluster_->create_node({}, /*is_gateway_only=*/true)}));
  simulation_.run_for(40s);
  for (const internal::ClusterStatus status = get_status(); const auto& node : status.nodes()) {
    EXPECT_NEAR(node.report().player_count(), 103, 35);
  }
  expect_no_further_moves(simulation_, *cluster_);
  verify_launches();
}

}  // namespace
}  // namespace subspace
