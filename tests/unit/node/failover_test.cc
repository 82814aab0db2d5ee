#include "unit/node/cluster_fixture.h"

namespace subspace {
namespace {

std::string get_host_name(BlockingClient& player) {
  const std::string_view address = player.get_client().get_address();
  return std::string(address.substr(0, address.find(':')));
}

TEST_P(LoadedCluster, CutOffNodeDisconnectsWaitingPlayersBeforeIdleOnes) {
  start_cluster();
  const auto connect_to_node1 = [this](uint64_t id) {
    ClientOptions options = cluster_->make_client_options({PlayerId(id)});
    options.addresses.resize(1);
    options.follows_redirects = false;
    auto player = std::make_unique<BlockingClient>(cluster_->make_client_runtime(), options);
    player->log_in().value();
    return player;
  };
  const auto idle_player = connect_to_node1(100);
  const auto pilot = connect_to_node1(101);
  simulation_.get_network().partition({"node1"}, {"node2", "node3"});
  const Duration start_time = simulation_.get_time();
  pilot->launch(make_landed_vessel()).value();
  EXPECT_LT((simulation_.get_time() - start_time) / 1ms, 1000);
  EXPECT_EQ(get_host_name(*idle_player), "node1");
  simulation_.run_for(2s);
  EXPECT_THAT(get_host_name(*idle_player), testing::AnyOf("node2", "node3"));
}

TEST_P(LoadedCluster, PlayersDoNotFollowAnInterimLeader) {
  start_cluster({.data_node_count = 6});
  const auto player = cluster_->connect_player(PlayerId(100));
  player->log_in().value();
  const std::string preferred_host = get_host_name(*player);
  simulation_.get_network().isolate_host(preferred_host);
  simulation_.run_for(3s);
  const std::string interim_host = get_host_name(*player);
  EXPECT_THAT(interim_host, testing::Not(testing::AnyOf("", preferred_host)));
  simulation_.run_for(10s);
  simulation_.get_network().heal();
  ASSERT_TRUE(simulation_.run_until([&] { return get_host_name(*player) != interim_host; }, 60s));
  simulation_.run_for(1s);
  EXPECT_EQ(get_host_name(*player), preferred_host);
}

TEST_P(LoadedCluster, BurstBeyondTheProposalQueueIsAnswered) {
  SimulatedClusterOptions options;
  options.node.replication.max_entry_bytes = 256;
  options.node.replication.max_uncommitted_bytes = 1 << 10;
  options.node.shard_server.max_proposal_queue_bytes = 1 << 10;
  start_cluster(options);
  const auto player = cluster_->connect_player(PlayerId(100));
  player->log_in().value();
  Client& client = player->get_client();
  for (int index = 0; index < 200; ++index) client.send(v1::StopWarp());
  EXPECT_TRUE(simulation_.run_until([&] { return client.get_unanswered_count() == 0; }, 5s));
}

// A slow planner leaves each replica in place for long after its group has stopped updating it.
TEST_P(LoadedCluster, ViewsLeaveDepartingReplicasBeforeTheyLag) {
  SimulatedClusterOptions options{.data_node_count = 5};
  options.settings.set_shard_count(24);
  options.node.control.planning_interval = 2s;
  start_cluster(options);
  for (const NodeId node : cluster_->list_nodes()) sample_view_gap(node);
  SUBSPACE_ASSERT_OK(cluster_->drain_nodes({NodeId(5)}));
  ASSERT_TRUE(wait_until_healthy());
  EXPECT_LT(max_view_gap_ / 1ms, 250);
}

TEST_P(LoadedCluster, ReturningNodeDisturbsNoOtherNode) {
  start_cluster({.data_node_count = 5});
  simulation_.get_network().isolate_host("node5");
  simulation_.run_for(8s);
  max_write_latency_ = {};
  for (const uint32_t id : {1, 2, 3, 4}) sample_view_gap(NodeId(id));
  simulation_.get_network().heal();
  simulation_.run_for(40s);
  EXPECT_GT(get_status().nodes(4).leader_count(), 0);
  verify_launches();
  EXPECT_LT(max_write_latency_ / 1ms, 100);
  EXPECT_LT(max_view_gap_ / 1ms, 100);
}

}  // namespace
}  // namespace subspace
