#include <algorithm>
#include <set>

#include "unit/node/cluster_fixture.h"

namespace subspace {
namespace {

constexpr Duration kMaxStall = 2s;

TEST(Node, WaitsForInitializationAndAcceptsOneCluster) {
  Simulation simulation;
  SimulatedCluster cluster(simulation);
  EXPECT_THAT(cluster.wait_until_ready(5s), FailsWith("is in no cluster"));
  Node& node = *cluster.find_node(NodeId(2));
  internal::Topology other = cluster.make_topology().value();
  other.set_cluster_id(7);
  other.mutable_settings()->set_max_warp_rate(1);
  EXPECT_THAT(node.initialize(other), FailsWith("max_warp_rate 1 is outside"));

  SUBSPACE_ASSERT_OK(cluster.initialize());
  SUBSPACE_ASSERT_OK(cluster.wait_until_ready());
  other.mutable_settings()->clear_max_warp_rate();
  EXPECT_THAT(node.initialize(other), FailsWith("cluster_id"));
}

TEST_P(LoadedCluster, ServesViewsThroughGatewayOnlyNode) {
  start_cluster({.gateway_node_count = 2});
  ClientOptions options = cluster_->make_client_options({PlayerId(100)});
  options.addresses = {cluster_->get_record(NodeId(4)).client_address()};
  BlockingClient viewer(cluster_->make_client_runtime(), options);
  const VesselId vessel = viewer.launch(make_landed_vessel()).value();
  viewer.set_focus(vessel).value();
  EXPECT_TRUE(viewer.wait_until([&] { return viewer.get_view().get_vessels().size() > 12; }));

  EXPECT_EQ(cluster_->find_node(NodeId(4))->find_data_services(), nullptr);
  internal::ControlRequest request;
  request.mutable_get_cluster_status();
  const auto status = cluster_->execute_request(request, NodeId(5)).value().cluster_status();
  EXPECT_GE(status.nodes(3).report().player_count(), 1);
}

TEST_P(LoadedCluster, KeepsWritesThroughPowerLossOfAllNodes) {
  start_cluster();
  for (const NodeId node : cluster_->list_nodes()) cluster_->cut_power(node);
  for (const NodeId node : cluster_->list_nodes()) SUBSPACE_ASSERT_OK(cluster_->restart_node(node));
  SUBSPACE_ASSERT_OK(cluster_->wait_until_ready());
  verify_launches();
}

TEST_P(LoadedCluster, WipedFounderDoesNotVoteBeforeItHasRecovered) {
  start_cluster();
  simulation_.get_network().isolate_host("node3");
  simulation_.run_for(4s);
  cluster_->kill_node(NodeId(1));
  cluster_->kill_node(NodeId(2));
  cluster_->get_machine(NodeId(2)).get_disk().wipe();
  SUBSPACE_ASSERT_OK(cluster_->restart_node(NodeId(2)));
  simulation_.get_network().heal();
  simulation_.run_for(5s);
  EXPECT_EQ(get_status().leaderless_group_count(), 7);

  SUBSPACE_ASSERT_OK(cluster_->restart_node(NodeId(1)));
  ASSERT_TRUE(wait_until_healthy());
  verify_launches();
}

TEST_P(LoadedCluster, RollingRestartReturnsLeadershipToEachNode) {
  start_cluster();
  for (const NodeId node : cluster_->list_nodes()) {
    bool is_prepared = false;
    cluster_->find_node(node)->prepare_shutdown([&] { is_prepared = true; });
    ASSERT_TRUE(simulation_.run_until([&] { return is_prepared; }, 10s));
    EXPECT_EQ(get_status().nodes(node.value - 1).leader_count(), 0);
    SUBSPACE_ASSERT_OK(cluster_->restart_node(node));
    SUBSPACE_ASSERT_OK(cluster_->wait_until_ready());
    EXPECT_EQ(get_status().nodes(node.value - 1).leader_count(), 0);
  }
  ASSERT_TRUE(wait_for_status([](const internal::ClusterStatus& status) {
    return std::ranges::all_of(status.groups(), [](const internal::GroupHealth& group) {
      return group.leader() == group.placement().nodes(0);
    });
  }));
  verify_launches();
  EXPECT_LT(max_write_latency_, kMaxStall);
}

TEST_P(LoadedCluster, NodesStayReadyWhileLeadershipsReturn) {
  start_cluster();
  SUBSPACE_ASSERT_OK(cluster_->restart_node(NodeId(2)));
  simulation_.run_for(5s);
  ASSERT_EQ(get_status().nodes(1).leader_count(), 0);
  EXPECT_FALSE(simulation_.run_until([&] { return !cluster_->check_readiness().ok(); }, 15s))
      << cluster_->check_readiness();
  EXPECT_GT(get_status().nodes(1).leader_count(), 0);
}

TEST_P(LoadedCluster, LeadershipDoesNotReturnToSlowDisk) {
  SimulatedClusterOptions options;
  options.node.replication.slow_disk_timeout = 100ms;
  start_cluster(options);
  cluster_->get_machine(NodeId(2)).set_disk_slow(true);
  const auto leads_nothing = [](const internal::ClusterStatus& status) {
    return status.nodes(1).leader_count() == 0;
  };
  ASSERT_TRUE(wait_for_status(leads_nothing));
  for (int second = 0; second < 30; ++second) {
    simulation_.run_for(1s);
    ASSERT_TRUE(leads_nothing(get_status()));
  }
}

TEST_P(LoadedCluster, DiskWhoseSyncsStayBelowTheTimeoutDelaysNoWrite) {
  SimulatedClusterOptions options;
  options.loop.slow_disk_latency = {200ms, 800ms};
  start_cluster(options);
  cluster_->get_machine(NodeId(2)).set_disk_slow(true);

  simulation_.run_for(6s);
  max_write_latency_ = {};
  simulation_.run_for(30s);
  EXPECT_EQ(get_status().nodes(1).leader_count(), 0);
  EXPECT_LT(max_write_latency_ / 1ms, 100);
}

TEST_P(LoadedCluster, BusyGatewayLeavesAReplicaWhoseDiskIsSlow) {
  SimulatedClusterOptions options;
  options.loop.slow_disk_latency = {550ms, 700ms};
  start_cluster(options);
  // With fewer scenes, a gateway plans its feeds anew after any change of the routes.
  std::deque<BlockingClient> viewers;
  for (int64_t index = 0; index < 70; ++index) {
    ClientOptions viewer = cluster_->make_client_options({PlayerId(100 + index)});
    viewer.addresses = {cluster_->get_record(NodeId(2)).client_address()};
    viewer.follows_redirects = false;
    v1::SurfacePoint& point = *viewer.focus.mutable_surface_point();
    point.set_body_id(kEarth.value);
    point.set_x_mm(index % 10 * 100'000'000);
    point.set_y_mm(index / 10 * 100'000'000);
    point.set_z_mm(6'371'000'000);
    viewers.emplace_back(cluster_->make_client_runtime(), viewer).log_in().value();
  }
  cluster_->get_machine(NodeId(2)).set_disk_slow(true);
  simulation_.run_for(5s);
  sample_view_gap(NodeId(2));
  simulation_.run_for(30s);
  EXPECT_EQ(max_view_gap_ / 1ms, 0);
  EXPECT_GE(get_status().nodes(1).report().player_count(), viewers.size());
}

TEST_P(LoadedCluster, EquallySlowDisksKeepTheirLeaderships) {
  SimulatedClusterOptions options;
  options.loop.slow_disk_latency = {200ms, 300ms};
  start_cluster(options);
  for (const NodeId node : cluster_->list_nodes()) cluster_->get_machine(node).set_disk_slow(true);
  for (int second = 0; second < 30; ++second) {
    simulation_.run_for(1s);
    for (const internal::ClusterStatus status = get_status(); const auto& group : status.groups()) {
      ASSERT_EQ(group.leader(), group.placement().nodes(0));
    }
  }
}

TEST_P(LoadedCluster, DrainedNodePurgesTheShardsThatItHeld) {
  start_cluster();
  const auto& purgers = cluster_->find_node(NodeId(1))->find_data_services()->vacated_shard_purgers;
  EXPECT_TRUE(purgers.empty());
  SUBSPACE_ASSERT_OK(cluster_->add_nodes({cluster_->create_node()}));
  ASSERT_TRUE(wait_until_healthy());
  SUBSPACE_ASSERT_OK(cluster_->drain_nodes({NodeId(1)}));
  ASSERT_TRUE(wait_until_healthy());
  EXPECT_EQ(purgers.size(), SimulatedClusterOptions().settings.shard_count());
}

TEST_P(LoadedCluster, DoublesAndDrainsBack) {
  start_cluster();
  const std::vector new_nodes = {cluster_->create_node(), cluster_->create_node(),
                                 cluster_->create_node()};
  SUBSPACE_ASSERT_OK(cluster_->add_nodes(new_nodes));
  ASSERT_TRUE(wait_until_healthy());
  for (const internal::ClusterStatus status = get_status(); const auto& node : status.nodes()) {
    EXPECT_THAT(node.replica_count(), testing::AnyOf(3, 4));
  }

  const std::vector old_nodes = {NodeId(1), NodeId(2), NodeId(3)};
  EXPECT_THAT(cluster_->remove_nodes(old_nodes), FailsWith("not drained"));
  SUBSPACE_ASSERT_OK(cluster_->drain_nodes(old_nodes));
  EXPECT_THAT(cluster_->drain_nodes({NodeId(4)}), FailsWith("quorum"));
  ASSERT_TRUE(wait_until_healthy());
  ASSERT_TRUE(wait_for_status([](const internal::ClusterStatus& status) {
    return std::ranges::none_of(status.nodes(), [](const internal::NodeStatus& node) {
      return node.record().is_draining() && node.report().player_count() != 0;
    });
  }));
  SUBSPACE_ASSERT_OK(cluster_->remove_nodes(old_nodes));
  for (const NodeId node : old_nodes) cluster_->kill_node(node);
  verify_launches();
  EXPECT_EQ(get_status().nodes_size(), 3);
  EXPECT_LT(max_write_latency_, kMaxStall);
}

TEST_P(LoadedCluster, AbandonsMovesToNodeThatDiesWhileReceiving) {
  start_cluster();
  const NodeId node = cluster_->create_node();
  SUBSPACE_ASSERT_OK(cluster_->add_nodes({node}));
  const auto is_receiving = [&] {
    const DataServices* data = cluster_->find_node(node)->find_data_services();
    return data != nullptr && data->replicas->get_counters().snapshots_installed != 0;
  };
  ASSERT_TRUE(simulation_.run_until(is_receiving, 30s));
  cluster_->cut_power(node);
  ASSERT_TRUE(wait_until_healthy());
  EXPECT_EQ(get_status().nodes(3).replica_count(), 0);
  verify_launches();
  EXPECT_LT(max_write_latency_, kMaxStall);
}

TEST_P(LoadedCluster, RebuildsReplicasOfLostMachine) {
  start_cluster({.data_node_count = 8, .machine_label_count = 4});
  cluster_->cut_power(NodeId(3));
  cluster_->cut_power(NodeId(7));
  simulation_.run_for(10s);
  EXPECT_EQ(get_status().topology_version(), 1);
  ASSERT_TRUE(wait_until_healthy());
  EXPECT_TRUE(get_status().survives_machine_loss());
  cluster_->kill_node(NodeId(2));
  cluster_->kill_node(NodeId(6));
  verify_launches();
}

TEST_P(LoadedCluster, GrowsFromTwoNodes) {
  start_cluster({.data_node_count = 2});
  SUBSPACE_ASSERT_OK(cluster_->add_nodes({cluster_->create_node(), cluster_->create_node()}));
  SUBSPACE_ASSERT_OK(cluster_->wait_until_ready());
  ASSERT_TRUE(wait_until_healthy());
  cluster_->kill_node(NodeId(1));
  verify_launches();
}

TEST_P(LoadedCluster, GrowsToThreeDataNodesPerShard) {
  start_cluster();
  const size_t shard_count = get_status().groups_size() - 1;
  std::vector<NodeId> new_nodes;
  while (new_nodes.size() < 3 * (shard_count - 1)) new_nodes.push_back(cluster_->create_node());
  SUBSPACE_ASSERT_OK(cluster_->add_nodes(new_nodes));
  SUBSPACE_ASSERT_OK(cluster_->wait_until_ready());
  ASSERT_TRUE(wait_until_healthy());
  const internal::ClusterStatus status = get_status();
  std::set<uint32_t> replica_nodes;
  for (size_t shard = 0; shard < shard_count; ++shard) {
    const auto& nodes = status.groups(static_cast<int>(shard)).placement().nodes();
    replica_nodes.insert(nodes.begin(), nodes.end());
  }
  EXPECT_EQ(replica_nodes.size(), 3 * shard_count);
  verify_launches();
  EXPECT_LT(max_write_latency_, kMaxStall);
}

TEST_P(LoadedCluster, RecoversWithoutLostNodeOnlyOnCommand) {
  start_cluster();
  for (const NodeId node : cluster_->list_nodes()) cluster_->cut_power(node);
  SUBSPACE_ASSERT_OK(cluster_->restart_node(NodeId(1)));
  SUBSPACE_ASSERT_OK(cluster_->restart_node(NodeId(2)));
  simulation_.run_for(10s);
  EXPECT_EQ(get_status().leaderless_group_count(), 7);
  EXPECT_THAT(get_status().groups(0).awaited_nodes(), testing::ElementsAre(3));

  internal::ControlRequest request;
  request.mutable_recover_cluster()->add_lost_node_ids(2);
  EXPECT_THAT(cluster_->execute_request(request).status(), FailsWith("node 2 is reachable"));
  request.mutable_recover_cluster()->set_lost_node_ids(0, 3);
  EXPECT_EQ(cluster_->execute_request(request).value().recovered_replica_count(), 14);
  SUBSPACE_ASSERT_OK(cluster_->wait_until_ready());

  SUBSPACE_ASSERT_OK(cluster_->add_nodes({cluster_->create_node()}));
  ASSERT_TRUE(wait_until_healthy());
  verify_launches();
}

TEST_P(LoadedCluster, RebuildsReplicaWhoseReadFailsItsChecksum) {
  start_cluster();
  simulation_.run_for(25s);
  Node& node = *cluster_->find_node(NodeId(2));
  const KeyValueStore& store = *node.get_context().tracking_store;
  const auto cursor = store.create_cursor(Table::kHeads);
  cursor->seek_at_or_after({});
  const std::string key(cursor->get_key());
  ASSERT_TRUE(cluster_->get_machine(NodeId(2)).get_disk().corrupt_record(Table::kHeads, key));
  ASSERT_TRUE(absl::IsDataLoss(store.get(Table::kHeads, key).status()));

  const ReplicaHost& replicas = *node.find_data_services()->replicas;
  EXPECT_TRUE(
      simulation_.run_until([&] { return replicas.get_counters().snapshots_installed == 1; }, 60s));
  SUBSPACE_EXPECT_OK(store.get(Table::kHeads, key).status());
  verify_launches();
}

}  // namespace
}  // namespace subspace
