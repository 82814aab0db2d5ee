#include "common/log.h"
#include "unit/node/cluster_fixture.h"

namespace subspace {
namespace {

constexpr NodeId kLostNode{3};
constexpr std::array kSurvivors = {NodeId(1), NodeId(2)};

struct AddressRecorder final : ClientObserver {
  void on_connection_open(uint64_t, std::string_view) override {}
  void on_frame_sent(uint64_t, const v1::ClientFrame&, std::string_view) override {}
  void on_frame_received(uint64_t, const v1::ServerFrame& frame, std::string_view) override {
    addresses.insert(addresses.end(), frame.addresses().begin(), frame.addresses().end());
  }
  void on_connection_close(uint64_t, const v1::Error&) override {}

  std::vector<std::string> addresses;
};

// The survivors recover from old disks, so the lost node has later terms than any of their entries.
class RecoveredCluster : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    set_log_level(LogLevel::kOff);
    SUBSPACE_ASSERT_OK(cluster_.initialize());
    SUBSPACE_ASSERT_OK(cluster_.wait_until_ready());
    std::map<NodeId, DiskImage> images;
    for (const NodeId node : kSurvivors) images[node] = get_disk(node).save_image();
    for (int count = 0; count < 5; ++count) {
      restart_all_nodes();
      SUBSPACE_ASSERT_OK(cluster_.wait_until_ready());
    }
    for (const NodeId node : cluster_.list_nodes()) cluster_.cut_power(node);
    for (const NodeId node : kSurvivors) {
      get_disk(node).restore_image(images[node]);
      SUBSPACE_ASSERT_OK(cluster_.restart_node(node));
    }
    SUBSPACE_ASSERT_OK(recover_without(kLostNode));
    SUBSPACE_ASSERT_OK(cluster_.wait_until_ready());
    vessel_ = cluster_.connect_player(PlayerId(1))->launch(make_landed_vessel()).value();
  }

  SimulatedDisk& get_disk(NodeId node) { return cluster_.get_machine(node).get_disk(); }

  void restart_all_nodes() {
    for (const NodeId node : cluster_.list_nodes()) cluster_.cut_power(node);
    for (const NodeId node : cluster_.list_nodes()) SUBSPACE_ASSERT_OK(cluster_.restart_node(node));
  }

  Status recover_without(NodeId node) {
    simulation_.run_for(5s);
    internal::ControlRequest request;
    request.mutable_recover_cluster()->add_lost_node_ids(node.value);
    return cluster_.execute_request(request, kSurvivors[0]).status();
  }

  std::vector<std::string> read_advertised_addresses(NodeId node) {
    AddressRecorder recorder;
    ClientOptions options = cluster_.make_client_options(Identity::make_operator());
    options.addresses = {cluster_.get_record(node).client_address()};
    options.observer = &recorder;
    BlockingClient client(cluster_.make_client_runtime(), options);
    client.log_in().value();
    simulation_.run_for(2s);
    return recorder.addresses;
  }

  void expect_lost_node_has_no_effect() {
    simulation_.run_for(10s);
    Node* node = cluster_.find_node(kLostNode);
    ASSERT_NE(node, nullptr);
    EXPECT_FALSE(node->check_readiness().ok());
    EXPECT_EQ(cluster_.get_status()->nodes(2).state(), "fenced");
    EXPECT_EQ(cluster_.connect_player(PlayerId(1))->get_vessel(vessel_).error().message(), "");
  }

  Simulation simulation_{GetParam()};
  SimulatedCluster cluster_{simulation_};
  VesselId vessel_;
};

TEST_P(RecoveredCluster, RefusesLostNodeThatReturnsWithItsData) {
  SUBSPACE_ASSERT_OK(cluster_.restart_node(kLostNode));
  expect_lost_node_has_no_effect();
}

TEST_P(RecoveredCluster, DoesNotAdvertiseLostNode) {
  EXPECT_THAT(read_advertised_addresses(kSurvivors[0]),
              testing::UnorderedElementsAre("node1:7400", "node2:7400"));
}

TEST_P(RecoveredCluster, LostNodeDoesNotAdvertiseItsOldTopology) {
  SUBSPACE_ASSERT_OK(cluster_.restart_node(kLostNode));
  EXPECT_THAT(read_advertised_addresses(kLostNode), testing::IsEmpty());
}

TEST_P(RecoveredCluster, LostNodeRefusesOperators) {
  SUBSPACE_ASSERT_OK(cluster_.restart_node(kLostNode));
  simulation_.run_for(1s);
  ClientOptions options = cluster_.make_client_options(Identity::make_operator());
  options.addresses = {cluster_.get_record(kLostNode).client_address()};
  EXPECT_EQ(BlockingClient(cluster_.make_client_runtime(), options).log_in().code(),
            v1::UNAVAILABLE);
}

TEST_P(RecoveredCluster, KeepsFenceThroughPowerLoss) {
  restart_all_nodes();
  SUBSPACE_EXPECT_OK(recover_without(kLostNode));
  expect_lost_node_has_no_effect();
}

TEST_P(RecoveredCluster, SurvivorsRestartWithoutAwaitingLostNode) {
  for (const NodeId node : kSurvivors) {
    SUBSPACE_ASSERT_OK(cluster_.restart_node(node));
    SUBSPACE_EXPECT_OK(cluster_.wait_until_ready(10s));
  }
  for (const NodeId node : kSurvivors) cluster_.cut_power(node);
  SUBSPACE_ASSERT_OK(cluster_.restart_node(kSurvivors[0]));
  EXPECT_FALSE(cluster_.wait_until_ready(20s).ok());
  get_disk(kSurvivors[1]).wipe();
  SUBSPACE_ASSERT_OK(cluster_.restart_node(kSurvivors[1]));
  SUBSPACE_ASSERT_OK(cluster_.wait_until_ready(20s));
  EXPECT_TRUE(cluster_.connect_player(PlayerId(1))->get_vessel(vessel_).ok());
}

TEST_P(RecoveredCluster, PassesFenceToEmptyDisk) {
  cluster_.cut_power(kSurvivors[1]);
  get_disk(kSurvivors[1]).wipe();
  restart_all_nodes();
  SUBSPACE_EXPECT_OK(recover_without(kLostNode));
  EXPECT_FALSE(cluster_.find_node(kSurvivors[1])->get_context().mesh.is_link_up(kLostNode));
  expect_lost_node_has_no_effect();
}

TEST_P(RecoveredCluster, RebuildsOnReplacementWithoutRebuildDelay) {
  SUBSPACE_ASSERT_OK(cluster_.restart_node(kLostNode));
  SUBSPACE_ASSERT_OK(cluster_.add_nodes({cluster_.create_node()}));
  simulation_.run_for(30s);
  EXPECT_EQ(cluster_.get_status()->under_replicated_group_count(), 0);
  expect_lost_node_has_no_effect();
}

TEST_P(RecoveredCluster, RefusesToFenceMajority) {
  cluster_.cut_power(kSurvivors[1]);
  EXPECT_THAT(recover_without(kSurvivors[1]), FailsWith("would lose 2 of its 3 replicas"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RecoveredCluster, testing::Range<uint64_t>(1, 5));

Status request_recovery(SimulatedCluster& cluster, NodeId lost_node) {
  internal::ControlRequest request;
  request.mutable_recover_cluster()->add_lost_node_ids(lost_node.value);
  return cluster.execute_request(request, NodeId(1)).status();
}

TEST(Fencing, IsolatedNodeFencesNobody) {
  set_log_level(LogLevel::kOff);
  Simulation simulation(1);
  SimulatedCluster cluster(simulation);
  SUBSPACE_ASSERT_OK(cluster.initialize());
  SUBSPACE_ASSERT_OK(cluster.wait_until_ready());
  simulation.get_network().isolate_host("node1");
  simulation.run_for(5s);
  EXPECT_THAT(request_recovery(cluster, kLostNode), FailsWith("node 2"));
  simulation.get_network().heal();
  SUBSPACE_EXPECT_OK(cluster.wait_until_ready());
  EXPECT_EQ(cluster.get_status()->nodes(2).state(), "ready");
}

TEST(Fencing, LastOfTwoNodesRestartsAloneButNotOnADamagedLog) {
  set_log_level(LogLevel::kOff);
  Simulation simulation(1);
  SimulatedClusterOptions options{.data_node_count = 2};
  options.node.replication.checkpoint_interval = 1h;
  SimulatedCluster cluster(simulation, options);
  SUBSPACE_ASSERT_OK(cluster.initialize());
  SUBSPACE_ASSERT_OK(cluster.wait_until_ready());
  cluster.cut_power(NodeId(2));
  simulation.run_for(5s);
  SUBSPACE_ASSERT_OK(request_recovery(cluster, NodeId(2)));
  SUBSPACE_ASSERT_OK(cluster.wait_until_ready());
  const VesselId vessel = cluster.connect_player(PlayerId(1))->launch(make_landed_vessel()).value();
  SUBSPACE_ASSERT_OK(cluster.restart_node(NodeId(1)));
  SUBSPACE_ASSERT_OK(cluster.wait_until_ready());
  EXPECT_TRUE(cluster.connect_player(PlayerId(1))->get_vessel(vessel).ok());

  cluster.get_machine(NodeId(1)).get_disk().corrupt_file("log-000000000001", kDiskBlockBytes + 8);
  EXPECT_THAT(cluster.restart_node(NodeId(1)), FailsWith("has no other voter"));
}

}  // namespace
}  // namespace subspace
