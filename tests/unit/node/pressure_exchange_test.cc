#include "node/pressure_exchange.h"

#include <deque>

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "support/fake_peer_network.h"
#include "support/simulated_machine.h"

namespace subspace {
namespace {

struct TestNode {
  TestNode(Simulation& simulation, FakePeerHub& hub, uint32_t id)
      : machine(simulation, fmt::format("node{}", id)),
        network(hub, machine.get_loop(), NodeId(id)) {}

  SimulatedMachine machine;
  FakePeerNetwork network;
  double local_pressure = 0;
  PressureExchange exchange{machine.get_loop(), network, [this] { return local_pressure; }};
};

TEST(PressureExchangeTest, PressureSpreadsOnlyWhileSeveralDataNodesReportIt) {
  Simulation simulation;
  FakePeerHub hub(simulation);
  std::deque<TestNode> nodes;
  internal::Topology topology;
  for (uint32_t id = 1; id <= 5; ++id) {
    nodes.emplace_back(simulation, hub, id);
    internal::NodeRecord& record = *topology.add_nodes();
    record.set_id(id);
    record.set_is_gateway_only(id > 3);
  }
  for (TestNode& node : nodes) node.exchange.set_topology(topology);

  nodes[0].local_pressure = nodes[3].local_pressure = 3;
  simulation.run_for(1s);
  EXPECT_EQ(nodes[0].exchange.get_pressure(), 3);
  EXPECT_EQ(nodes[4].exchange.get_pressure(), 0);

  nodes[1].local_pressure = 0.75;
  simulation.run_for(1s);
  EXPECT_EQ(nodes[2].exchange.get_pressure(), 0.75);
  EXPECT_EQ(nodes[4].exchange.get_pressure(), 0.75);

  hub.set_all_links_up(NodeId(2), false);
  simulation.run_for(2s);
  EXPECT_EQ(nodes[4].exchange.get_pressure(), 0);
}

}  // namespace
}  // namespace subspace
