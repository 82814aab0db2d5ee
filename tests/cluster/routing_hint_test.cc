#include "simulated_fixture.h"

namespace subspace {
namespace {

class RoutingHintTest : public SimulatedClusterTest {
 protected:
  RoutingHintTest() { options_.gateway_loop_count = 2; }

  uint64_t count_reads_of_other_nodes(NodeId excluded_node) {
    uint64_t read_count = 0;
    for (const NodeId node : get_cluster().list_nodes()) {
      if (node == excluded_node) continue;
      for (const GatewayReport& report :
           get_cluster().find_node(node)->get_gateways().collect_reports()) {
        read_count += report.views.read_count;
      }
    }
    return read_count;
  }
};

TEST_F(RoutingHintTest, ReconnectionAfterAFailureLooksUpNoVessel) {
  BlockingClient& client = create_client(make_client_options({PlayerId(1)}));
  const VesselId vessel = client.launch(make_landed_vessel()).value();
  EXPECT_GRANTED(client.set_focus(vessel));
  run_for(20s);
  std::vector<NodeId> nodes = get_cluster().list_nodes();
  const NodeId gateway =
      *std::ranges::find(nodes, client.get_client().get_address(), [&](NodeId node) {
        return std::string_view(get_cluster().get_record(node).client_address());
      });
  const uint64_t read_count = count_reads_of_other_nodes(gateway);

  get_cluster().kill_node(gateway);
  run_for(6s);
  EXPECT_TRUE(client.get_client().is_connected() && client.get_view().is_complete());
  EXPECT_EQ(count_reads_of_other_nodes(gateway), read_count);
}

}  // namespace
}  // namespace subspace
