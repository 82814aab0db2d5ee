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

  // As an earlier release has stored it.
  void restart_with_released_topology() {
    internal::Topology topology = *cluster_.find_node(kFirstNode)->find_topology();
    topology.clear_refuses_sole_growth();
    cluster_.kill_node(kFirstNode);
    cluster_.get_machine(kFirstNode).start_process();
    SUBSPACE_ASSERT_OK(replace_whole_file(get_files(), "topology", encode_topology_file(topology)));
    SUBSPACE_ASSERT_OK(cluster_.restart_node(kFirstNode));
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
  VesselId vessel_;
};

TEST_P(SoleDataNode, GetsGatewaysButNoFurtherDataNode) {
  EXPECT_THAT(cluster_.add_nodes({cluster_.create_node(), cluster_.create_node()}),
              FailsWith("restore it into a larger cluster"));
  SUBSPACE_EXPECT_OK(cluster_.add_nodes({cluster_.create_node({}, /*is_gateway_only=*/true)}));
  simulation_.run_for(5s);
  EXPECT_EQ(cluster_.find_node(kFirstNode)->find_topology()->nodes_size(), 2);
}

TEST_P(SoleDataNode, RestartsWithoutWaitingForPeers) {
  vessel_ = launch_vessel();
  SUBSPACE_ASSERT_OK(cluster_.restart_node(kFirstNode));
  SUBSPACE_ASSERT_OK(cluster_.wait_until_ready(5s));
  EXPECT_TRUE(cluster_.connect_player(PlayerId(1))->get_vessel(vessel_).ok());
}

TEST_P(SoleDataNode, DiskOfAnEarlierReleaseNeverServesUnconfirmed) {
  restart_with_released_topology();
  EXPECT_THAT(cluster_.wait_until_ready(10min), FailsWith("is_sole_data_node"));
  EXPECT_FALSE(cluster_.find_node(kFirstNode)->get_context().router.find_leader(ShardId(0)));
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
