#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <vector>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster/loop_network.h"
#include "cluster/peer_mesh.h"
#include "cluster/peer_router.h"
#include "cluster/topology_store.h"
#include "common/check.h"
#include "common/log.h"
#include "support/simulated_machine.h"

namespace subspace {

inline constexpr Service kTestService = Service::kMailbox;

inline std::string get_peer_address(uint32_t id) { return fmt::format("node{}:7000", id); }

// Nodes 1 to `data_node_count` are data nodes, and the rest gateway-only.
inline internal::Topology make_topology(uint32_t data_node_count, uint32_t gateway_count = 0,
                                        uint64_t version = 1) {
  internal::Topology topology;
  topology.set_format_version(kTopologyFormatVersion);
  topology.set_cluster_id(7);
  topology.set_version(version);
  for (uint32_t id = 1; id <= data_node_count + gateway_count; ++id) {
    internal::NodeRecord& record = *topology.add_nodes();
    record.set_id(id);
    record.set_peer_address(get_peer_address(id));
    record.set_client_address(fmt::format("node{}:8000", id));
    record.set_is_gateway_only(id > data_node_count);
  }
  return topology;
}

// Checks that link events alternate, and keeps the messages of each link separately.
struct LinkRecorder final : PeerHandler {
  bool on_message(Endpoint sender, std::string_view message) override {
    if (on_receive) on_receive();
    if (links[sender.node.value].empty()) links[sender.node.value].emplace_back();
    links[sender.node.value].back().emplace_back(message);
    return message != "malformed";
  }

  void on_link_up(NodeId peer) override {
    EXPECT_TRUE(up_peers.insert(peer.value).second);
    links[peer.value].emplace_back();
  }

  void on_link_down(NodeId peer) override { EXPECT_EQ(up_peers.erase(peer.value), 1); }

  Task on_receive;
  std::set<uint32_t> up_peers;
  std::map<uint32_t, std::vector<std::vector<std::string>>> links;
};

struct TestLoop {
  TestLoop(SimulatedEventLoop& event_loop, PeerMesh& mesh)
      : loop(event_loop), network(loop, mesh), router(loop, network) {
    network.set_handler(kTestService, &recorder);
  }

  SimulatedEventLoop& loop;
  LinkRecorder recorder;
  LoopNetwork network;
  PeerRouter router;
};

struct TestNode {
  TestNode(SimulatedMachine& machine, const PeerMeshOptions& options)
      : clock(machine.get_loop()),
        mesh(machine.get_loop(), machine.get_network(), clock, options),
        router(machine.get_loop(), mesh),
        store(machine.get_loop(), machine.get_file_system(), mesh, options.boot_id),
        secondary(machine.get_loop().add_sibling(), mesh) {
    mesh.set_handler(kTestService, &recorder);
    mesh.get_processes().set_replacement_listener(
        [this](const Status& reason) { mesh.set_suspension(reason); });
    store.set_offer_listener([this](const Status& reason) { wait_reason = reason; });
    SUBSPACE_CHECK(store.load().ok());
    store.add_listener([this](const internal::Topology& topology) {
      mesh.set_topology(topology);
      router.set_topology(topology);
    });
    SUBSPACE_CHECK(mesh.get_processes().load(machine.get_file_system(), /*min_number=*/0).ok());
    SUBSPACE_CHECK(mesh.start().ok());
  }

  void send_text(uint32_t peer, std::string_view text) {
    mesh.send_bytes(NodeId(peer), kTestService, text);
  }

  uint64_t get_topology_version() const {
    return store.find_topology() == nullptr ? 0 : store.find_topology()->version();
  }

  Status wait_reason;
  LinkRecorder recorder;
  ClusterClock clock;
  PeerMesh mesh;
  PeerRouter router;
  TopologyStore store;
  TestLoop secondary;
};

class ClusterFixture : public testing::Test {
 protected:
  explicit ClusterFixture(uint64_t seed = 1) : simulation_(seed) { set_log_level(LogLevel::kOff); }

  SimulatedMachine& get_machine(uint32_t id) {
    return machines_.try_emplace(id, simulation_, fmt::format("node{}", id)).first->second;
  }

  TestNode& get_node(uint32_t id) { return nodes_.at(id); }
  const std::set<uint32_t>& get_up_peers(uint32_t id) { return get_node(id).recorder.up_peers; }

  TestNode& start_node(uint32_t id, PeerMeshOptions options = {}) {
    nodes_.erase(id);
    SimulatedMachine& machine = get_machine(id);
    if (!machine.is_running()) machine.start_process();
    options.local_node = NodeId(id);
    options.boot_id = machine.get_loop().generate_random();
    if (options.listen_address.empty()) options.listen_address = get_peer_address(id);
    return nodes_.try_emplace(id, machine, options).first->second;
  }

  void offer_topology(uint32_t id, const internal::Topology& topology) {
    EXPECT_EQ(get_node(id).store.offer_topology(topology), absl::OkStatus());
    simulation_.run_for(3s);
  }

  // Only node 1 is given the topology.
  void start_cluster(uint32_t data_node_count, uint32_t gateway_count = 0) {
    for (uint32_t id = 1; id <= data_node_count + gateway_count; ++id) start_node(id);
    offer_topology(1, make_topology(data_node_count, gateway_count));
  }

  Simulation simulation_;
  NetworkFabric& fabric_ = simulation_.get_network();
  std::map<uint32_t, SimulatedMachine> machines_;
  std::map<uint32_t, TestNode> nodes_;
};

}  // namespace subspace
