#include "cluster/placement.h"
#include "harness/simulated_backup.h"
#include "unit/node/cluster_fixture.h"

namespace subspace {
namespace {

constexpr NodeId kHungNode{1};

class FailingDisk : public LoadedCluster {
 protected:
  void start_cluster_with_hung_disk(Duration latency = 1h) {
    start_cluster({.loop = {.slow_disk_latency = {latency, latency}}});
    cluster_->get_machine(kHungNode).set_disk_slow(true);
    simulation_.run_for(10s);
  }

  bool wait_until_hung_node_is_drained() {
    return wait_for_status(
        [](const internal::ClusterStatus& status) { return status.nodes(0).state() == "drained"; });
  }

  std::optional<GroupStatus> find_group_status(NodeId node, ShardId group) {
    const DataServices* data = cluster_->find_node(node)->find_data_services();
    return data != nullptr ? data->replicas->get_group_status(group) : std::nullopt;
  }

  // The absence of another voter prolongs both the move and the restart rule of the arriving node.
  void expect_restarted_arriving_voter_unready(bool is_disk_wiped) {
    SimulatedClusterOptions options;
    options.node.control.max_incoming_moves = 1;
    start_cluster(options);
    const NodeId arriving_node = cluster_->create_node();
    SUBSPACE_ASSERT_OK(cluster_->add_nodes({arriving_node}));
    ASSERT_TRUE(simulation_.run_until([&] {
      const DataServices* data = cluster_->find_node(arriving_node)->find_data_services();
      if (data == nullptr || data->replicas->list_groups().empty()) return false;
      const auto status = find_group_status(arriving_node, data->replicas->list_groups().front());
      return status->is_serving && !status->is_membership_change_pending;
    }));
    const auto& placements = cluster_->find_node(arriving_node)->find_topology()->placements();
    const NodeId absent_voter(
        std::ranges::min(std::ranges::find_if(placements, is_moving)->nodes()));
    cluster_->kill_node(absent_voter);
    cluster_->kill_node(arriving_node);
    if (is_disk_wiped) cluster_->get_machine(arriving_node).get_disk().wipe();
    SUBSPACE_ASSERT_OK(cluster_->restart_node(arriving_node));
    const Node& node = *cluster_->find_node(arriving_node);
    simulation_.run_for(10s);
    EXPECT_THAT(node.check_local_readiness(), FailsWith("has not caught up"));
    SUBSPACE_ASSERT_OK(cluster_->restart_node(absent_voter));
    EXPECT_TRUE(simulation_.run_until([&] { return node.check_local_readiness().ok(); }, 60s));
  }
};

TEST_P(FailingDisk, GatewayExitsIfItCannotStoreTheTopology) {
  start_cluster({.gateway_node_count = 1});
  cluster_->get_machine(NodeId(4)).get_disk().set_full(true);
  SUBSPACE_ASSERT_OK(cluster_->add_nodes({cluster_->create_node()}));
  simulation_.run_for(5s);
  EXPECT_THAT(cluster_->get_fatal_error(NodeId(4)), FailsWith("cannot store topology version 2"));
}

TEST_P(FailingDisk, HungNodeIsUnreadyAndNoSourceOfABackup) {
  start_cluster_with_hung_disk();
  EXPECT_THAT(cluster_->find_node(kHungNode)->check_local_readiness(), FailsWith("a disk write"));
  EXPECT_EQ(get_status().under_replicated_group_count(), get_status().groups_size());
  SUBSPACE_EXPECT_OK(
      download_backup(simulation_, *cluster_, start_backup(*cluster_).value()).status());
}

TEST_P(FailingDisk, NodeWhoseReadsHangLeadsNothing) {
  start_cluster();
  cluster_->get_machine(kHungNode).get_loop().hang_queue(BackgroundQueue::kRead);
  simulation_.run_for(10s);
  EXPECT_THAT(cluster_->find_node(kHungNode)->check_local_readiness(), FailsWith("a disk read"));
  EXPECT_EQ(get_status().nodes(0).leader_count(), 0);
  EXPECT_EQ(get_status().leaderless_group_count(), 0);
}

TEST_P(FailingDisk, NodeWhoseCheckpointsHangLeadsNothing) {
  SimulatedClusterOptions options;
  options.node.replication.log_memory_bytes = 256 << 10;
  start_cluster(options);
  cluster_->get_machine(kHungNode).get_loop().hang_queue(BackgroundQueue::kStore);
  simulation_.run_for(55s);
  SUBSPACE_EXPECT_OK(cluster_->find_node(kHungNode)->check_membership());
  simulation_.run_for(15s);
  EXPECT_THAT(cluster_->find_node(kHungNode)->check_local_readiness(), FailsWith("a checkpoint"));
  EXPECT_EQ(get_status().nodes(0).leader_count(), 0);
  verify_launches();
}

TEST_P(FailingDisk, BacklogOfReadsIsNoHang) {
  start_cluster({.loop = {.slow_disk_latency = {50ms, 50ms}}});
  SimulatedMachine& machine = cluster_->get_machine(NodeId(1));
  machine.set_disk_slow(true);
  for (int count = 0; count < 400; ++count) {
    machine.get_loop().run_in_background(BackgroundQueue::kRead, [] {}, [] {});
  }
  simulation_.run_for(15s);
  SUBSPACE_EXPECT_OK(cluster_->find_node(NodeId(1))->check_membership());
}

TEST_P(FailingDisk, HungNodeRejoinsOnceItsDiskResponds) {
  start_cluster_with_hung_disk(/*latency=*/10s);
  cluster_->get_machine(kHungNode).set_disk_slow(false);
  EXPECT_EQ(get_status().nodes(0).state(), "unreachable");
  ASSERT_TRUE(wait_until_healthy());
  verify_launches();
}

TEST_P(FailingDisk, HungNodeIsReplacedByANewOne) {
  start_cluster_with_hung_disk();
  SUBSPACE_ASSERT_OK(cluster_->add_nodes({cluster_->create_node()}));
  simulation_.run_for(3s);
  SUBSPACE_ASSERT_OK(cluster_->drain_nodes({kHungNode}));
  EXPECT_TRUE(wait_until_hung_node_is_drained());
}

TEST_P(FailingDisk, EmptiedVoterOfAMovingGroupIsUnreadyUntilItHasCaughtUp) {
  SimulatedClusterOptions options;
  options.settings.set_shard_count(1);
  options.node.replication.snapshot_bytes_per_second = 2000;
  options.node.replication.snapshot_chunk_bytes = 500;
  options.node.replication.checkpoint_interval = 1s;
  start_cluster(options);
  simulation_.run_for(5s);
  SUBSPACE_ASSERT_OK(cluster_->add_nodes({cluster_->create_node()}));
  simulation_.run_for(2s);
  SUBSPACE_ASSERT_OK(cluster_->drain_nodes({NodeId(3)}));
  ASSERT_TRUE(wait_for_status([](const internal::ClusterStatus& status) {
    return !status.groups(0).placement().arriving_nodes().empty();
  }));
  const NodeId voter(1);
  cluster_->kill_node(voter);
  cluster_->get_machine(voter).get_disk().wipe();
  SUBSPACE_ASSERT_OK(cluster_->restart_node(voter));
  Node& node = *cluster_->find_node(voter);
  ASSERT_TRUE(simulation_.run_until([&] { return node.check_local_readiness().ok(); }, 10min));
  EXPECT_TRUE(node.find_data_services()->replicas->get_group_status(ShardId(0))->is_serving);
}

TEST_P(FailingDisk, EmptiedNodeIsUnreadyWhileItsGroupsHaveNoLeader) {
  start_cluster({.data_node_count = 6});
  const NodeId emptied_node(1);
  cluster_->kill_node(NodeId(2));
  cluster_->kill_node(emptied_node);
  cluster_->get_machine(emptied_node).get_disk().wipe();
  SUBSPACE_ASSERT_OK(cluster_->restart_node(emptied_node));
  const auto is_ready = [&] {
    return cluster_->find_node(emptied_node)->check_local_readiness().ok();
  };
  EXPECT_FALSE(simulation_.run_until(is_ready, 12s));
  SUBSPACE_EXPECT_OK(cluster_->find_node(NodeId(3))->check_local_readiness());
  SUBSPACE_ASSERT_OK(cluster_->restart_node(NodeId(2)));
  EXPECT_TRUE(simulation_.run_until(is_ready, 60s));
}

TEST_P(FailingDisk, ResumedNodeIsUnreadyWhileItAwaitsASnapshot) {
  SimulatedClusterOptions options;
  options.settings.set_shard_count(1);
  options.node.replication.snapshot_bytes_per_second = 2000;
  options.node.replication.snapshot_chunk_bytes = 500;
  options.node.replication.checkpoint_interval = 1s;
  options.node.replication.retained_log_bytes = 1;
  options.node.replication.max_spilled_log_bytes = 0;
  start_cluster(options);
  cluster_->get_machine(NodeId(2)).pause_process();
  simulation_.run_for(12s);
  verify_launches();
  cluster_->get_machine(NodeId(2)).resume_process();
  simulation_.run_for(3s);
  const Node& node = *cluster_->find_node(NodeId(2));
  EXPECT_THAT(node.check_local_readiness(), FailsWith("group 0 has not caught up"));
  EXPECT_EQ(get_status().nodes(1).state(), "unready");
  EXPECT_TRUE(simulation_.run_until([&] { return node.check_local_readiness().ok(); }, 10min));
}

TEST_P(FailingDisk, ResumedNodeIsUnreadyWhileItsMetadataReplicaAwaitsASnapshot) {
  SimulatedClusterOptions options;
  options.settings.set_shard_count(1);
  options.node.replication.snapshot_bytes_per_second = 2000;
  options.node.replication.snapshot_chunk_bytes = 500;
  options.node.replication.max_outgoing_snapshots = 1;
  options.node.replication.checkpoint_interval = 1s;
  options.node.replication.retained_log_bytes = 1;
  options.node.replication.max_spilled_log_bytes = 0;
  cluster_ = std::make_unique<SimulatedCluster>(simulation_, options);
  SUBSPACE_ASSERT_OK(cluster_->initialize());
  SUBSPACE_ASSERT_OK(cluster_->wait_until_ready());
  const NodeId paused_node(3);
  cluster_->get_machine(paused_node).pause_process();
  simulation_.run_for(5s);
  // These make the metadata group's snapshot larger than the shard's.
  std::vector<NodeId> gateways(40);
  for (NodeId& gateway : gateways)
    gateway = cluster_->create_node(std::string(60, 'm'), /*is_gateway_only=*/true);
  SUBSPACE_ASSERT_OK(cluster_->add_nodes(gateways));
  simulation_.run_for(12s);
  const ShardId metadata_group(1);
  const LogIndex commit_index = find_group_status(NodeId(1), metadata_group)->commit_index;
  simulation_.run_for(12s);
  cluster_->get_machine(paused_node).resume_process();
  const Node& node = *cluster_->find_node(paused_node);
  // The node must restore its links before it can know of any lag.
  simulation_.run_for(1s);
  ASSERT_TRUE(simulation_.run_until([&] { return node.check_local_readiness().ok(); }, 10min));
  EXPECT_GE(find_group_status(paused_node, metadata_group)->applied_index, commit_index);
}

TEST_P(FailingDisk, RestartedArrivingVoterIsUnreadyUntilItVotesAgain) {
  expect_restarted_arriving_voter_unready(/*is_disk_wiped=*/false);
}

TEST_P(FailingDisk, EmptiedArrivingVoterIsUnreadyUntilItVotesAgain) {
  expect_restarted_arriving_voter_unready(/*is_disk_wiped=*/true);
}

TEST_P(FailingDisk, SeveralDamagedReplicasOfOneGroupAreRepaired) {
  cluster_ = std::make_unique<SimulatedCluster>(simulation_);
  SUBSPACE_ASSERT_OK(cluster_->initialize());
  for (const std::vector<uint32_t>& ids :
       {std::vector<uint32_t>{1, 2}, {1, 3}, {2, 3}, {1, 2, 3}}) {
    SCOPED_TRACE(testing::PrintToString(ids));
    simulation_.run_for(15s);
    for (const uint32_t id : ids) {
      Node& node = *cluster_->find_node(NodeId(id));
      node.find_data_services()->replicas->rebuild_group(ShardId(0));
      EXPECT_THAT(node.check_local_readiness(), FailsWith("group 0 is damaged"));
    }
    SUBSPACE_ASSERT_OK(cluster_->wait_until_ready(5min));
  }
}

TEST_P(FailingDisk, NodeIsUnreadyUntilItsDamagedReplicaIsRepaired) {
  start_cluster();
  simulation_.run_for(5s);
  Node& node = *cluster_->find_node(NodeId(2));
  ReplicaHost& replicas = *node.find_data_services()->replicas;
  SUBSPACE_ASSERT_OK(node.check_local_readiness());
  replicas.rebuild_group(ShardId(0));
  EXPECT_THAT(node.check_local_readiness(), FailsWith("group 0 is damaged"));
  ASSERT_TRUE(simulation_.run_until([&] { return node.check_local_readiness().ok(); }, 10min));
  EXPECT_FALSE(replicas.get_group_status(ShardId(0))->is_damaged);
}

TEST_P(FailingDisk, SoleDataNodeStaysReadyWithADamagedReplica) {
  start_cluster({.data_node_count = 1});
  Node& node = *cluster_->find_node(NodeId(1));
  node.find_data_services()->replicas->rebuild_group(ShardId(0));
  simulation_.run_for(5s);
  SUBSPACE_EXPECT_OK(node.check_local_readiness());
}

TEST_P(FailingDisk, HealthyNodesStayReadyWhileTheirReplicasDepart) {
  start_cluster();
  simulation_.run_for(5s);
  const std::vector<NodeId> nodes = cluster_->list_nodes();
  SUBSPACE_ASSERT_OK(cluster_->add_nodes(
      {cluster_->create_node(), cluster_->create_node(), cluster_->create_node()}));
  for (int count = 0; count < 1500; ++count) {
    simulation_.run_for(20ms);
    for (const NodeId node : nodes) {
      SUBSPACE_ASSERT_OK(cluster_->find_node(node)->check_local_readiness());
    }
  }
  EXPECT_GT(get_status().nodes(3).replica_count(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FailingDisk, testing::Values(1, 2));

}  // namespace
}  // namespace subspace
