#include "unit/cluster/cluster_fixture.h"

namespace subspace {
namespace {

// Node 1 is empty. Hosts 2 and 3 run an earlier cluster, and hosts 4 and 5 its own. Both clusters
// use the node ids 2 and 3.
class ClusterSelectionTest : public ClusterFixture {
 protected:
  ClusterSelectionTest() {
    for (const uint32_t first_host : {2, 4}) {
      internal::Topology topology = make_topology(3);
      topology.set_cluster_id(first_host);
      topology.set_cluster_name(first_host == 2 ? "earlier" : "own");
      internal::Placement& placement = *topology.add_placements();
      for (const uint32_t id : {1, 2, 3}) placement.add_nodes(id);
      topology.mutable_nodes(1)->set_peer_address(get_peer_address(first_host));
      topology.mutable_nodes(2)->set_peer_address(get_peer_address(first_host + 1));
      start_member(first_host, NodeId(2), topology);
      start_member(first_host + 1, NodeId(3), topology);
    }
  }

  void start_empty_node(const JoinPolicy& policy) {
    TestNode& node = start_node(1);
    node.store.set_join_policy(policy);
    node.mesh.set_cluster_name(policy.cluster_name);
  }

  void start_member(uint32_t host, NodeId id, const internal::Topology& topology) {
    PeerMeshOptions options;
    options.local_node = id;
    options.boot_id = host;
    options.listen_address = get_peer_address(host);
    SimulatedMachine& machine = get_machine(host);
    if (!machine.is_running()) machine.start_process();
    nodes_.try_emplace(host, machine, options);
    offer_topology(host, topology);
  }
};

TEST_F(ClusterSelectionTest, NodeIgnoresAnEarlierClusterWhileItsOwnIsDown) {
  for (const uint32_t id : {4, 5}) get_machine(id).pause_process();
  start_empty_node({.cluster_name = "own"});
  simulation_.run_for(1min);
  ASSERT_EQ(get_node(1).get_topology_version(), 0);

  for (const uint32_t id : {4, 5}) get_machine(id).resume_process();
  simulation_.run_for(10s);
  ASSERT_EQ(get_node(1).get_topology_version(), 1);
  EXPECT_EQ(get_node(1).store.find_topology()->cluster_id(), 4);
}

TEST_F(ClusterSelectionTest, NodeWithoutANameJoinsNothingAndStatesTheOffer) {
  for (const uint32_t id : {4, 5}) get_machine(id).pause_process();
  start_empty_node({.joins_any_cluster = false});
  simulation_.run_for(1min);
  EXPECT_EQ(get_node(1).get_topology_version(), 0);
  EXPECT_THAT(get_node(1).wait_reason.ToString(), testing::HasSubstr("cluster_name = \"earlier\""));
}

}  // namespace
}  // namespace subspace
