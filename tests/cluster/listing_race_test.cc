#include "simulated_fixture.h"

namespace subspace {
namespace {

class ListingRaceTest : public SimulatedClusterTest {
 protected:
  // Node 4, a gateway, serves only the listings.
  ClientOptions make_client_options(const Identity& identity) override {
    ClientOptions options = SimulatedClusterTest::make_client_options(identity);
    options.addresses.resize(1);
    options.follows_redirects = options.uses_advertised_addresses = false;
    return options;
  }
};

TEST_F(ListingRaceTest, VisitorThatUndocksDuringAListingDoesNotFollowItsFormerHost) {
  options_.gateway_node_count = 1;
  BlockingClient& player = create_player(1);
  const VesselId station = player.launch(make_station()).value();
  const VesselId ship = player.launch(make_landed_vessel()).value();
  EXPECT_GRANTED(player.dock(ship, station));
  run_for(1s);

  // The gateway gets the docked version only after the host has left the Earth for the Moon.
  simulation_.get_network().partition_one_way({"node1", "node2", "node3"}, {"node4"});
  std::map<uint32_t, bool> lists_ship;
  for (const uint32_t body_id : {4, 5}) {
    const auto on_page = [&, body_id](const v1::Reply& reply) {
      EXPECT_GRANTED(reply);
      lists_ship[body_id] = std::ranges::any_of(
          reply.operator_result().vessels().vessels(),
          [&](const auto& record) { return record.version().vessel_id() == ship.value; });
    };
    get_cluster().find_node(NodeId(4))->find_gateway_services()->operations.execute_request(
        Identity::make_operator(), 7, body_id,
        format_message<v1::OperatorRequest>("list_vessels <listing <body_id: {}> time: {}>",
                                            body_id, get_day_start(1)),
        on_page);
  }
  run_for(50ms);
  EXPECT_GRANTED(player.undock(ship, station));
  v1::VesselState state = make_landed_state();
  state.mutable_motion()->set_body_id(5);
  state.mutable_motion()->set_x_mm(1'737'400'000);
  EXPECT_GRANTED(player.update(station, state));
  simulation_.get_network().heal(/*reset_probability=*/0);

  ASSERT_TRUE(wait_until([&] { return lists_ship.size() == 2; }));
  EXPECT_TRUE(lists_ship[4]);
  EXPECT_FALSE(lists_ship[5]);
}

}  // namespace
}  // namespace subspace
