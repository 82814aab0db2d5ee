// Processes that keep running after they, or their cluster, have been replaced.
#include "unit/cluster/cluster_fixture.h"

namespace subspace {
namespace {

using StaleProcessTest = ClusterFixture;

TEST_F(StaleProcessTest, ReplacedProcessIsRefusedUntilItRestarts) {
  start_cluster(3);
  fabric_.isolate_host("node3");
  simulation_.run_for(3s);
  TestNode replacement(get_machine(4), {.local_node = NodeId(3),
                                        .boot_id = 1,
                                        .listen_address = get_peer_address(4),
                                        .advertised_address = get_peer_address(4),
                                        .seed_addresses = {get_peer_address(1)}});
  simulation_.run_for(3s);
  ASSERT_THAT(replacement.recorder.up_peers, testing::ElementsAre(1, 2));

  const uint64_t message_count = get_node(3).mesh.get_counters().messages_received;
  fabric_.heal();
  simulation_.run_for(10s);
  EXPECT_EQ(get_node(3).mesh.get_counters().messages_received, message_count);
  EXPECT_EQ(replacement.recorder.links.at(1).size(), 1);

  fabric_.isolate_host("node4");
  get_machine(3).kill_process();
  start_node(3);
  simulation_.run_for(3s);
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
