#include <algorithm>
#include <cmath>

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
    for (const GatewayReport& report : cluster.find_node(node)->get_gateways().collect_reports())
      count += report.gateway.redirect_count;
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

constexpr int kSiteCount = 100;

Clients connect_players_at_sites(SimulatedCluster& cluster, int player_count) {
  Clients clients;
  for (int index = 0; index < player_count; ++index) {
    ClientOptions options = cluster.make_client_options({PlayerId(100 + index)});
    v1::SurfacePoint& point = *options.focus.mutable_surface_point();
    point.set_body_id(kEarth.value);
    const double y_mm = 5e8 * (index % 10 - 5);
    const double z_mm = 5e8 * (index / 10 % 10 - 5);
    point.set_x_mm(std::llround(std::sqrt(6.4e9 * 6.4e9 - y_mm * y_mm - z_mm * z_mm)));
    point.set_y_mm(std::llround(y_mm));
    point.set_z_mm(std::llround(z_mm));
    clients.push_back(std::make_unique<BlockingClient>(cluster.make_client_runtime(), options));
    clients.back()->log_in().value();
  }
  return clients;
}

TEST_P(LoadedCluster, GroupsPlayersBySiteOnGatewayLoops) {
  constexpr int kPlayerCount = 3000;
  start_cluster({.scene_loop_count = 1, .gateway_loop_count = 2});
  const Clients clients = connect_players_at_sites(*cluster_, kPlayerCount);
  const auto expect_grouped_players = [&](uint64_t max_players_per_loop) {
    ViewStatistics total;
    for (const NodeId node : cluster_->list_nodes()) {
      if (cluster_->find_node(node) == nullptr) continue;
      const auto reports = cluster_->find_node(node)->get_gateways().collect_reports();
      EXPECT_EQ(reports.front().gateway.connection_count, 0);
      for (const GatewayReport& report : reports) {
        EXPECT_LE(report.gateway.player_count, max_players_per_loop);
        total.viewer_count += report.views.viewer_count;
        total.table_count += report.views.table_count;
      }
    }
    EXPECT_GE(total.viewer_count, kPlayerCount);
    EXPECT_LT(total.table_count, kSiteCount * 2);
  };
  simulation_.run_for(30s);
  expect_grouped_players(750);

  cluster_->kill_node(NodeId(1));
  simulation_.run_for(6s);
  expect_grouped_players(950);
  SUBSPACE_ASSERT_OK(cluster_->restart_node(NodeId(1)));
  simulation_.run_for(60s);
  expect_grouped_players(750);
  expect_no_further_moves(simulation_, *cluster_);
  verify_launches();
}

TEST_P(LoadedCluster, GroupsPlayersBySiteOnGatewayOnlyNodes) {
  constexpr int kPlayerCount = 1000;
  SimulatedClusterOptions cluster_options;
  cluster_options.gateway_node_count = 3;
  start_cluster(cluster_options);
  const Clients clients = connect_players_at_sites(*cluster_, kPlayerCount);
  // A site has one table on each gateway that serves it.
  const auto expect_grouped_players = [&] {
    ViewStatistics total;
    for (const NodeId node : {NodeId(4), NodeId(5), NodeId(6)}) {
      if (cluster_->find_node(node) == nullptr) continue;
      const ViewStatistics statistics =
          cluster_->find_node(node)->find_gateway_services()->views.get_statistics();
      total.viewer_count += statistics.viewer_count;
      total.table_count += statistics.table_count;
    }
    EXPECT_GE(total.viewer_count, kPlayerCount);
    EXPECT_LT(total.table_count, kSiteCount * 1.5);
  };
  simulation_.run_for(30s);
  expect_grouped_players();

  cluster_->kill_node(NodeId(4));
  simulation_.run_for(5s);
  expect_grouped_players();
  SUBSPACE_ASSERT_OK(cluster_->restart_node(NodeId(4)));
  simulation_.run_for(60s);
  expect_grouped_players();
  expect_no_further_moves(simulation_, *cluster_);
  verify_launches();
}

}  // namespace
}  // namespace subspace
