#include "cluster_fixture.h"

namespace subspace {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using TopologyStoreTest = ClusterFixture;

struct FileSystemWithoutDescriptors final : FileSystem {
  StatusOr<std::unique_ptr<File>> open_file(std::string_view) override { return error; }
  StatusOr<std::vector<std::string>> list_files() override { return error; }
  Status rename_file(std::string_view, std::string_view) override { return error; }
  Status remove_file(std::string_view) override { return error; }
  Status sync_directory() override { return error; }

  Status error = absl::ErrnoToStatus(EMFILE, "cannot open");
};

TEST(TopologyFormatTest, LackOfDescriptorsIsNoDamage) {
  FileSystemWithoutDescriptors files;
  EXPECT_EQ(read_stored_topology(files).status(), files.error);
}

TEST(TopologyFormatTest, DetectsDamageAndUnknownVersions) {
  internal::Topology topology = make_topology(2);
  const std::string bytes = encode_topology_file(topology);
  EXPECT_EQ(decode_topology_file(bytes)->nodes_size(), 2);
  for (size_t offset = 0; offset < bytes.size(); ++offset) {
    std::string damaged = bytes;
    damaged[offset] ^= 1;
    EXPECT_TRUE(absl::IsDataLoss(decode_topology_file(damaged).status()));
    EXPECT_TRUE(absl::IsDataLoss(decode_topology_file(bytes.substr(0, offset)).status()));
  }
  topology.set_format_version(9);
  EXPECT_THAT(decode_topology_file(encode_topology_file(topology)).status().ToString(),
              HasSubstr("format_version 9"));
}

TEST_F(TopologyStoreTest, WipedNodeWithoutSeedsRelearnsTheTopology) {
  start_cluster(3, 1);
  for (uint32_t id = 1; id <= 4; ++id) {
    get_machine(id).kill_process();
    get_machine(id).get_disk().wipe();
    EXPECT_EQ(start_node(id).get_topology_version(), 0);
    simulation_.run_for(2s);
    EXPECT_EQ(get_node(id).get_topology_version(), 1);
    EXPECT_EQ(get_up_peers(id).size(), 3);
  }
}

TEST_F(TopologyStoreTest, NewNodeLearnsFromASeedAndJoinsOnceListed) {
  start_cluster(2);
  start_node(3, {.seed_addresses = {get_peer_address(3), get_peer_address(2)}});
  simulation_.run_for(1s);
  EXPECT_EQ(get_node(3).get_topology_version(), 1);
  EXPECT_THAT(get_up_peers(3), ElementsAre(2));
  // The first topology ends the link whose hello had no cluster_id.
  EXPECT_EQ(get_node(3).mesh.get_counters().link_resets, 1);
  offer_topology(1, make_topology(3, 0, 2));
  EXPECT_THAT(get_up_peers(3), ElementsAre(1, 2));
  EXPECT_EQ(get_node(3).mesh.get_counters().link_resets, 1);
}

TEST_F(TopologyStoreTest, RemovedNodeLearnsOfItsRemovalAndIsDisconnected) {
  start_cluster(3);
  internal::Topology topology = make_topology(3, 0, 2);
  topology.mutable_nodes()->DeleteSubrange(1, 1);
  offer_topology(3, topology);
  EXPECT_EQ(get_node(2).get_topology_version(), 2);
  EXPECT_THAT(get_up_peers(2), IsEmpty());
  EXPECT_THAT(get_up_peers(1), ElementsAre(3));
}

TEST_F(TopologyStoreTest, OlderForeignAndInvalidTopologiesChangeNothing) {
  TestNode& node = start_node(1);
  offer_topology(1, make_topology(1, 0, 5));
  offer_topology(1, make_topology(1, 0, 4));
  internal::Topology foreign = make_topology(1, 0, 6);
  foreign.set_cluster_id(8);
  EXPECT_THAT(node.store.offer_topology(foreign).ToString(), HasSubstr("cluster_id"));
  internal::Topology invalid = make_topology(1, 0, 6);
  invalid.add_placements()->add_nodes(9);
  EXPECT_THAT(node.store.offer_topology(invalid).ToString(), HasSubstr("unknown node 9"));
  simulation_.run_for(1s);
  EXPECT_EQ(node.get_topology_version(), 5);
}

TEST_F(TopologyStoreTest, WriteIsRetriedAfterAFullDisk) {
  TestNode& node = start_node(1);
  get_machine(1).get_disk().set_full(true);
  offer_topology(1, make_topology(1, 0, 1));
  offer_topology(1, make_topology(1, 0, 2));
  EXPECT_EQ(node.get_topology_version(), 0);
  get_machine(1).get_disk().set_full(false);
  simulation_.run_for(2s);
  EXPECT_EQ(node.get_topology_version(), 2);
}

TEST_F(TopologyStoreTest, PowerLossAtAnyStepKeepsThePublishedVersion) {
  start_node(1);
  for (uint64_t version = 1; version <= 100; ++version) {
    get_machine(1).cut_power_after_disk_operations(version % 13);
    offer_topology(1, make_topology(1, version % 3, version));
    const uint64_t published_version = get_node(1).get_topology_version();
    if (get_machine(1).is_running()) get_machine(1).cut_power();
    EXPECT_GE(start_node(1).get_topology_version(), published_version);
  }
  EXPECT_GT(get_node(1).get_topology_version(), 90);
}

using OldSoleDiskTest = ClusterFixture;

TEST_F(OldSoleDiskTest, NodeFailsAndKeepsItsTopologyWhenAPeerShowsThatTheClusterHasGrown) {
  Status failure;
  start_node(1).store.set_failure_listener([&](const Status& error) { failure = error; });
  offer_topology(1, make_topology(1));
  start_node(2);
  offer_topology(2, make_topology(2, 0, /*version=*/5));
  EXPECT_THAT(failure.ToString(), testing::HasSubstr("old copy"));
  EXPECT_EQ(get_node(1).get_topology_version(), 1);
}

TEST_F(OldSoleDiskTest, PeerRefusesAHigherVersionThatNeverListedIt) {
  start_node(2);
  offer_topology(2, make_topology(2, 0, /*version=*/5));
  start_node(1);
  offer_topology(1, make_topology(1, 0, /*version=*/13));
  EXPECT_EQ(get_node(2).get_topology_version(), 5);
}

}  // namespace
}  // namespace subspace
