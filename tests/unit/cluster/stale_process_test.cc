// Processes that keep running after they, or their cluster, have been replaced.
#include "unit/cluster/cluster_fixture.h"

namespace subspace {
namespace {

using StaleProcessTest = ClusterFixture;

// Node 3 is cut off, and another process with an empty disk has taken its id. No node has a wall
// clock, so that process has begun with a lower incarnation.
class ReplacedProcessTest : public ClusterFixture {
 protected:
  void SetUp() override {
    start_cluster(3);
    old_image_ = get_machine(1).get_disk().save_image();
    get_node(3).mesh.get_processes().set_restart_rule_check([] { return true; });
    fabric_.isolate_host("node3");
    simulation_.run_for(3s);
    replacement_.emplace(get_machine(4), PeerMeshOptions{.local_node = NodeId(3),
                                                         .boot_id = 1,
                                                         .listen_address = get_peer_address(4),
                                                         .advertised_address = get_peer_address(4),
                                                         .seed_addresses = {get_peer_address(1)}});
    simulation_.run_for(3s);
    ASSERT_THAT(replacement_->recorder.up_peers, testing::ElementsAre(1, 2));
    replacement_->mesh.get_processes().set_restart_rule_check([] { return true; });
  }

  // Heals the network, while the earlier process sends a message to its peers every millisecond.
  void expect_earlier_process_refused() {
    fabric_.heal();
    for (int index = 0; index < 10'000; ++index) {
      for (const uint32_t peer : {1, 2}) get_node(3).send_text(peer, "vote");
      simulation_.run_for(1ms);
    }
    EXPECT_THAT(get_node(2).recorder.links.at(3), testing::Each(testing::IsEmpty()));
    EXPECT_FALSE(get_node(3).mesh.check_accepts_links().ok());
    EXPECT_THAT(get_up_peers(3), testing::IsEmpty());
    EXPECT_THAT(replacement_->recorder.up_peers, testing::ElementsAre(1, 2));
  }

  DiskImage old_image_;
  std::optional<TestNode> replacement_;
};

TEST_F(ReplacedProcessTest, IsRefusedUntilItRestarts) {
  const size_t link_count = replacement_->recorder.links.at(1).size();
  expect_earlier_process_refused();
  EXPECT_THAT(get_node(1).recorder.links.at(3), testing::Each(testing::IsEmpty()));
  EXPECT_EQ(replacement_->recorder.links.at(1).size(), link_count);

  fabric_.isolate_host("node4");
  get_machine(3).kill_process();
  start_node(3);
  simulation_.run_for(3s);
  EXPECT_THAT(get_up_peers(3), testing::ElementsAre(1, 2));
}

TEST_F(ReplacedProcessTest, IsRefusedAfterAllPeersHaveRestarted) {
  get_machine(4).pause_process();
  for (const uint32_t id : {1, 2}) get_machine(id).cut_power();
  for (const uint32_t id : {1, 2}) start_node(id);
  fabric_.heal();
  simulation_.run_for(5s);
  EXPECT_THAT(get_up_peers(3), testing::IsEmpty());
  get_machine(4).resume_process();
  expect_earlier_process_refused();
}

TEST_F(ReplacedProcessTest, PeerOnAnOldDiskLearnsTheIncarnationFromAnotherPeer) {
  fabric_.isolate_host("node4");
  get_machine(1).cut_power();
  get_machine(1).get_disk().restore_image(old_image_);
  start_node(1);
  simulation_.run_for(3s);
  EXPECT_EQ(get_node(1).mesh.get_processes().find_incarnation(NodeId(3)).boot_id, 1);
  expect_earlier_process_refused();
}

TEST_F(StaleProcessTest, ReplicationMessagesAreDroppedUntilTheIncarnationIsDurable) {
  start_cluster(2);
  LinkRecorder replication;
  get_machine(2).kill_process();
  simulation_.run_for(1s);
  get_node(1).mesh.set_handler(Service::kReplication, &replication);
  start_node(2);
  for (const bool is_full : {true, false}) {
    get_machine(1).get_disk().set_full(is_full);
    simulation_.run_for(3s);
    get_node(2).mesh.send_bytes(NodeId(1), Service::kReplication, "request");
    simulation_.run_for(1s);
    EXPECT_EQ(replication.links.at(2).back().empty(), is_full);
  }
}

TEST_F(StaleProcessTest, OneOfTwoProcessesWithoutAVoteYields) {
  start_cluster(2, 1);
  TestNode second(get_machine(4), {.local_node = NodeId(3),
                                   .boot_id = 1,
                                   .listen_address = get_peer_address(4),
                                   .seed_addresses = {get_peer_address(1)}});
  simulation_.run_for(10s);
  EXPECT_THAT((std::array{get_up_peers(3).size(), second.recorder.up_peers.size()}),
              testing::UnorderedElementsAre(0, 2));
}

class ReplacedGatewayTest : public ClusterFixture {
 protected:
  void SetUp() override {
    start_cluster(2, 1);
    get_machine(3).pause_process();
  }

  // The later process starts with the lower incarnation, as if its wall clock were behind.
  void replace_and_resume_gateway() {
    replacement_.emplace(get_machine(4), PeerMeshOptions{.local_node = NodeId(3),
                                                         .boot_id = 1,
                                                         .listen_address = get_peer_address(4),
                                                         .seed_addresses = {get_peer_address(1)}});
    simulation_.run_for(10s);
    ASSERT_THAT(replacement_->recorder.up_peers, testing::ElementsAre(1, 2));
    get_machine(3).resume_process();
    simulation_.run_for(20s);
  }

  std::optional<TestNode> replacement_;
};

TEST_F(ReplacedGatewayTest, YieldsToAReplacementWithAnEarlierWallClock) {
  replace_and_resume_gateway();
  EXPECT_FALSE(get_node(3).mesh.check_accepts_links().ok());
  EXPECT_THAT(replacement_->recorder.up_peers, testing::ElementsAre(1, 2));
}

TEST_F(ReplacedGatewayTest, YieldsAfterItsPeersHaveRestarted) {
  // The peers stored the first process's incarnation before they had a topology.
  get_machine(3).kill_process();
  start_node(3);
  simulation_.run_for(10s);
  get_machine(3).pause_process();
  for (const uint32_t id : {1, 2}) get_machine(id).cut_power();
  for (const uint32_t id : {1, 2}) start_node(id);
  replace_and_resume_gateway();
  EXPECT_THAT(replacement_->recorder.up_peers, testing::ElementsAre(1, 2));
}

internal::Topology make_placed_topology(uint64_t cluster_id) {
  internal::Topology topology = make_topology(3);
  topology.set_cluster_id(cluster_id);
  internal::Placement& placement = *topology.add_placements();
  for (const uint32_t id : {1, 2, 3}) placement.add_nodes(id);
  return topology;
}

TEST_F(StaleProcessTest, NodeWithoutATopologyIgnoresALeftoverNode) {
  TestNode leftover(get_machine(4),
                    {.local_node = NodeId(3), .boot_id = 1, .listen_address = get_peer_address(4)});
  ASSERT_EQ(leftover.store.offer_topology(make_placed_topology(8)), absl::OkStatus());
  for (const uint32_t id : {2, 3}) {
    ASSERT_EQ(start_node(id).store.offer_topology(make_placed_topology(7)), absl::OkStatus());
  }
  start_node(1);
  fabric_.partition({"node1"}, {"node2", "node3"});
  simulation_.run_for(10s);
  EXPECT_EQ(get_node(1).get_topology_version(), 0);
  EXPECT_THAT(get_node(1).wait_reason.ToString(), testing::HasSubstr("awaits node 2 "));

  fabric_.heal();
  simulation_.run_for(10s);
  ASSERT_EQ(get_node(1).get_topology_version(), 1);
  EXPECT_EQ(get_node(1).store.find_topology()->cluster_id(), 7);
  EXPECT_THAT(get_up_peers(3), testing::ElementsAre(1, 2));
}

TEST_F(StaleProcessTest, NodeWithoutATopologyPassesNoTimeBetweenClusters) {
  const ClusterTime stale_time(1'000'000);
  internal::Topology stale_topology = make_topology(3);
  stale_topology.set_cluster_id(8);
  start_node(3).clock.raise_to(stale_time);
  offer_topology(3, stale_topology);
  start_node(2);
  offer_topology(2, make_topology(3));
  start_node(1);
  // The node stays without a topology, and so linked to both.
  get_machine(1).get_disk().set_full(true);
  simulation_.run_for(3s);
  EXPECT_LT(get_node(2).clock.get_time(), stale_time);
}

}  // namespace
}  // namespace subspace
