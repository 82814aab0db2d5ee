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
      internal::Placement& placement = *topology.add_placements();
      for (const uint32_t id : {1, 2, 3}) placement.add_nodes(id);
      topology.mutable_nodes(1)->set_peer_address(get_peer_address(first_host));
      topology.mutable_nodes(2)->set_peer_address(get_peer_address(first_host + 1));
      start_member(first_host, NodeId(2), topology);
      start_member(first_host + 1, NodeId(3), topology);
    }
    start_node(1);
    simulation_.run_for(5s);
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

  // After each interruption of node 1, its own cluster returns later than the earlier one.
  void check_selection(Callback<void(uint32_t, bool)> set_interrupted) {
    for (Duration duration = 500ms; duration < 12s; duration += 250ms) {
      for (const uint32_t id : {1, 4, 5}) set_interrupted(id, true);
      simulation_.run_for(duration);
      set_interrupted(1, false);
      simulation_.run_for(500ms);
      for (const uint32_t id : {4, 5}) set_interrupted(id, false);
      simulation_.run_for(10s);
      ASSERT_EQ(get_node(1).get_topology_version(), 0) << duration / 1ms << " ms";
    }
    set_interrupted(2, true);
    simulation_.run_for(15s);
    ASSERT_EQ(get_node(1).get_topology_version(), 1);
    EXPECT_EQ(get_node(1).store.find_topology()->cluster_id(), 4);
  }
};

TEST_F(ClusterSelectionTest, PausedNodeJoinsNeitherOfTwoClusters) {
  check_selection([this](uint32_t id, bool is_paused) {
    if (is_paused) return get_machine(id).pause_process();
    get_machine(id).resume_process();
  });
}

TEST_F(ClusterSelectionTest, PartitionedNodeJoinsNeitherOfTwoClusters) {
  std::set<uint32_t> isolated_hosts;
  check_selection([&](uint32_t id, bool is_isolated) {
    isolated_hosts.erase(id);
    if (is_isolated) isolated_hosts.insert(id);
    fabric_.heal();
    for (const uint32_t host : isolated_hosts)
      fabric_.isolate_host(get_machine(host).get_host_name());
  });
}

}  // namespace
}  // namespace subspace
