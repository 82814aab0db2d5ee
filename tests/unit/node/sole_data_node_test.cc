// A cluster that is founded on one data node, which later returns with an old or damaged disk.
#include "common/log.h"
#include "storage/log_recovery.h"
#include "storage/whole_file.h"
#include "unit/node/cluster_fixture.h"

namespace subspace {
namespace {

using testing::HasSubstr;

constexpr NodeId kFirstNode{1};

class SoleDataNode : public testing::TestWithParam<uint64_t> {
 protected:
  static SimulatedClusterOptions make_options() {
    SimulatedClusterOptions options{.data_node_count = 1};
    options.node.replication.checkpoint_interval = 1h;
    return options;
  }

  void SetUp() override {
    set_log_level(LogLevel::kOff);
    SUBSPACE_ASSERT_OK(cluster_.initialize());
    SUBSPACE_ASSERT_OK(cluster_.wait_until_ready());
  }

  SimulatedDisk& get_disk() { return cluster_.get_machine(kFirstNode).get_disk(); }
  FileSystem& get_files() { return cluster_.get_machine(kFirstNode).get_file_system(); }

  VesselId launch_vessel(PlayerId player = PlayerId(1)) {
    return cluster_.connect_player(player)->launch(make_landed_vessel()).value();
  }

  void restart_founder() {
    SUBSPACE_ASSERT_OK(cluster_.restart_node(kFirstNode));
    SUBSPACE_ASSERT_OK(cluster_.wait_until_ready());
    SUBSPACE_ASSERT_OK(cluster_.get_fatal_error(kFirstNode));
  }

  void add_two_nodes() {
    added_nodes_ = {cluster_.create_node(), cluster_.create_node()};
    SUBSPACE_ASSERT_OK(cluster_.add_nodes(added_nodes_));
  }

  void wait_for_three_replicas() {
    simulation_.run_for(20s);
    ASSERT_TRUE(cluster_.get_status()->is_balanced());
  }

  // Stops all nodes after one more launch, and starts only the founder, from `image`.
  void start_founder_from(const DiskImage& image) {
    wait_for_three_replicas();
    vessel_ = launch_vessel();
    for (const NodeId node : cluster_.list_nodes()) cluster_.kill_node(node);
    get_disk().restore_image(image);
    SUBSPACE_ASSERT_OK(cluster_.restart_node(kFirstNode));
  }

  void start_added_nodes() {
    for (const NodeId node : added_nodes_) SUBSPACE_ASSERT_OK(cluster_.restart_node(node));
  }

  void expect_vessel_on_all_nodes() {
    SUBSPACE_ASSERT_OK(cluster_.wait_until_ready());
    for (const NodeId node : cluster_.list_nodes()) {
      ASSERT_NE(cluster_.find_node(node), nullptr) << cluster_.get_fatal_error(node);
      EXPECT_TRUE(cluster_.connect_player(PlayerId(1))->get_vessel(vessel_).ok());
      simulation_.run_for(1s);
      cluster_.kill_node(node);
      SUBSPACE_ASSERT_OK(cluster_.wait_until_ready());
      EXPECT_TRUE(cluster_.connect_player(PlayerId(1))->get_vessel(vessel_).ok());
      SUBSPACE_ASSERT_OK(cluster_.restart_node(node));
      SUBSPACE_ASSERT_OK(cluster_.wait_until_ready());
    }
  }

  // The founder has served its old data alone. Both histories must survive their meeting.
  void expect_fork_to_be_detected() {
    const VesselId forked_vessel = launch_vessel(PlayerId(2));
    start_added_nodes();
    simulation_.run_for(5s);
    ASSERT_EQ(cluster_.find_node(kFirstNode), nullptr);
    EXPECT_THAT(cluster_.get_fatal_error(kFirstNode), FailsWith("old copy"));
    EXPECT_THAT(cluster_.restart_node(kFirstNode), FailsWith("old copy"));

    for (const NodeId node : added_nodes_) cluster_.kill_node(node);
    simulation_.run_for(5s);  // Their last hellos are still in flight.
    cluster_.get_machine(kFirstNode).start_process();
    SUBSPACE_ASSERT_OK(get_files().remove_file("forked"));
    restart_founder();
    EXPECT_EQ(cluster_.connect_player(PlayerId(2))->get_vessel(forked_vessel).error().message(),
              "");

    cluster_.kill_node(kFirstNode);
    get_disk().wipe();
    SUBSPACE_ASSERT_OK(cluster_.restart_node(kFirstNode));
    start_added_nodes();
    expect_vessel_on_all_nodes();
  }

  // Kills the founder, and returns the names of its segments in ascending order.
  std::vector<std::string> stop_and_list_segments() {
    cluster_.kill_node(kFirstNode);
    cluster_.get_machine(kFirstNode).start_process();
    std::vector<std::string> names = get_files().list_files().value();
    std::erase_if(names, [](const std::string& name) { return !name.starts_with("log-"); });
    std::ranges::sort(names);
    return names;
  }

  Simulation simulation_{GetParam()};
  SimulatedCluster cluster_{simulation_, make_options()};
  std::vector<NodeId> added_nodes_;
  VesselId vessel_;
};

TEST_P(SoleDataNode, OldDiskCatchesUpIfItsPeersStartSoonAfterIt) {
  restart_founder();
  const DiskImage image = get_disk().save_image();
  restart_founder();
  add_two_nodes();
  start_founder_from(image);
  EXPECT_FALSE(cluster_.wait_until_ready(5s).ok());
  start_added_nodes();
  expect_vessel_on_all_nodes();
}

TEST_P(SoleDataNode, OldDiskThatListsOtherDataNodesWaitsForThem) {
  add_two_nodes();
  ASSERT_TRUE(simulation_.run_until(
      [&] { return cluster_.find_node(kFirstNode)->find_topology()->nodes_size() == 3; }, 5s));
  start_founder_from(get_disk().save_image());
  EXPECT_FALSE(cluster_.wait_until_ready(60s).ok());
  start_added_nodes();
  expect_vessel_on_all_nodes();
}

TEST_P(SoleDataNode, OldDiskThatHasServedAloneStopsWhenItMeetsItsPeers) {
  const DiskImage image = get_disk().save_image();
  add_two_nodes();
  start_founder_from(image);
  SUBSPACE_ASSERT_OK(cluster_.wait_until_ready());
  expect_fork_to_be_detected();
}

// The peers would otherwise adopt a topology without them, and erase their replicas.
TEST_P(SoleDataNode, ForkWithAHigherTopologyVersionIsDetected) {
  const DiskImage image = get_disk().save_image();
  restart_founder();
  add_two_nodes();
  wait_for_three_replicas();
  const uint64_t version = cluster_.get_status()->topology_version();
  start_founder_from(image);
  SUBSPACE_ASSERT_OK(cluster_.wait_until_ready());
  for (uint64_t count = 0; count <= version; ++count) {
    internal::ControlRequest request;
    request.mutable_replace_settings()->set_base_settings_version(count);
    *request.mutable_replace_settings()->mutable_settings() =
        cluster_.find_node(kFirstNode)->find_topology()->settings();
    SUBSPACE_ASSERT_OK(cluster_.execute_request(request).status());
  }
  expect_fork_to_be_detected();
}

TEST_P(SoleDataNode, ManyRestartsAreNoForkForAnAbsentGateway) {
  restart_founder();
  const NodeId gateway = cluster_.create_node({}, /*is_gateway_only=*/true);
  SUBSPACE_ASSERT_OK(cluster_.add_nodes({gateway}));
  restart_founder();
  cluster_.kill_node(gateway);
  for (int count = 0; count < 45; ++count) restart_founder();
  add_two_nodes();
  wait_for_three_replicas();
  SUBSPACE_ASSERT_OK(cluster_.restart_node(gateway));
  vessel_ = launch_vessel();
  expect_vessel_on_all_nodes();
}

TEST_P(SoleDataNode, RefusesANewestSegmentThatIsShortZeroedOrMissing) {
  restart_founder();
  vessel_ = launch_vessel();
  const std::string name = stop_and_list_segments().back();
  const std::string bytes = read_whole_file(get_files(), name).value();
  const size_t last_block_offset = bytes.find_last_not_of('\0') / kDiskBlockBytes * kDiskBlockBytes;
  cluster_.kill_node(kFirstNode);
  const DiskImage image = get_disk().save_image();

  for (const std::string& damaged_bytes :
       {std::string(), bytes.substr(0, kDiskBlockBytes), bytes.substr(0, last_block_offset / 2),
        bytes.substr(0, 2 * kDiskBlockBytes).append(bytes.size(), '\0')}) {
    cluster_.get_machine(kFirstNode).start_process();
    SUBSPACE_ASSERT_OK(damaged_bytes.empty()
                           ? get_files().remove_file(name)
                           : replace_whole_file(get_files(), name, damaged_bytes));
    EXPECT_THAT(cluster_.restart_node(kFirstNode).ToString(),
                testing::AllOf(HasSubstr(name), HasSubstr("has no other voter")));
    cluster_.kill_node(kFirstNode);
    get_disk().restore_image(image);
  }
  restart_founder();
  EXPECT_TRUE(cluster_.connect_player(PlayerId(1))->get_vessel(vessel_).ok());
}

TEST_P(SoleDataNode, RefusesALogWithoutItsFirstSegmentBeforeTheFirstCheckpoint) {
  launch_vessel();
  SUBSPACE_ASSERT_OK(cluster_.restart_node(kFirstNode));
  SUBSPACE_ASSERT_OK(get_files().remove_file(make_segment_name(SegmentNumber(1))));
  EXPECT_THAT(cluster_.restart_node(kFirstNode), FailsWith("has no other voter"));
}

TEST_P(SoleDataNode, StartsAfterAPowerLossAtAnyDiskOperation) {
  vessel_ = launch_vessel();
  for (uint64_t operation_count = 0; operation_count < 12; ++operation_count) {
    get_disk().scramble_at_next_power_loss();
    cluster_.get_machine(kFirstNode).cut_power_after_disk_operations(operation_count);
    ASSERT_TRUE(simulation_.run_until([&] { return !cluster_.find_node(kFirstNode); }, 10s));
    restart_founder();
  }
  EXPECT_TRUE(cluster_.connect_player(PlayerId(1))->get_vessel(vessel_).ok());
}

INSTANTIATE_TEST_SUITE_P(Seeds, SoleDataNode, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace subspace
