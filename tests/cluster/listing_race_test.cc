#include "simulated_fixture.h"

namespace subspace {
namespace {

v1::VesselState make_moon_state() {
  v1::VesselState state = make_landed_state();
  state.mutable_motion()->set_body_id(5);
  state.mutable_motion()->set_x_mm(1'737'400'000);
  return state;
}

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
  EXPECT_GRANTED(player.update(station, make_moon_state()));
  simulation_.get_network().heal(/*reset_probability=*/0);

  ASSERT_TRUE(wait_until([&] { return lists_ship.size() == 2; }));
  EXPECT_TRUE(lists_ship[4]);
  EXPECT_FALSE(lists_ship[5]);
}

// In each round, the gateway's read reaches one of six data nodes after the host's removal.
TEST_F(ListingRaceTest, NoPageHasAVisitorOfARemovedHost) {
  options_.data_node_count = 6;
  options_.gateway_node_count = 1;
  for (uint32_t round = 0; round < 48; ++round) {
    BlockingClient& owner = create_player(2 * round + 1);
    BlockingClient& builder = create_player(2 * round + 2);
    const VesselId station = builder.launch(make_station()).value();
    const VesselId ship = owner.launch(make_landed_vessel()).value();
    EXPECT_GRANTED(builder.transfer_ownership(station, owner.get_player_id()));
    EXPECT_GRANTED(owner.dock(ship, station));
    run_for(2s);

    simulation_.get_network().partition_one_way({"node7"}, {fmt::format("node{}", 1 + round % 6)});
    const std::string filter =
        round < 24 ? "body_id: 4" : fmt::format("owner_id: {}", owner.get_player_id());
    std::optional<v1::Reply> reply;
    get_cluster().find_node(NodeId(7))->find_gateway_services()->operations.execute_request(
        Identity::make_operator(), 7, round + 1,
        format_message<v1::OperatorRequest>("list_vessels <listing <{}> time: {}>", filter,
                                            get_day_start(1)),
        [&](const v1::Reply& result) { reply = result; });
    run_for(50ms);
    EXPECT_GRANTED(round % 24 < 12 ? owner.detach(ship) : owner.undock(ship, station));
    EXPECT_GRANTED(owner.remove(station));
    simulation_.get_network().heal(/*reset_probability=*/0);

    ASSERT_TRUE(wait_until([&] { return reply.has_value(); }));
    EXPECT_GRANTED(*reply);
    std::map<uint64_t, uint64_t> host_ids;
    for (const v1::VesselRecord& record : reply->operator_result().vessels().vessels())
      host_ids[record.version().vessel_id()] = record.version().attributes().host_id();
    ASSERT_TRUE(host_ids.contains(ship.value));
    EXPECT_TRUE(host_ids[ship.value] == 0 || host_ids.contains(station.value)) << "round " << round;
  }
}

// The gateway reads the page, the host and the visitor in turn, and gets each answer late.
TEST_F(ListingRaceTest, VisitorThatDocksAgainDuringAListingHasNotFollowedItsHost) {
  options_.gateway_node_count = 1;
  BlockingClient& player = create_player(1);
  const VesselId station = player.launch(make_station()).value();
  const VesselId ship = player.launch(make_landed_vessel()).value();
  EXPECT_GRANTED(player.dock(ship, station));
  run_for(1s);
  ViewService& views =
      get_cluster().find_node(NodeId(4))->find_gateway_services()->gateway.get_context().views;
  const auto delay_answers = [&] {
    simulation_.get_network().partition_one_way({"node1", "node2", "node3"}, {"node4"});
    run_for(50ms);
  };

  std::optional<v1::Reply> moon_page;
  views.list_vessels(parse_message<v1::ListVessels>("body_id: 5"), get_day_start(1),
                     [&](const v1::Reply& reply) { moon_page = reply; });
  delay_answers();
  EXPECT_GRANTED(player.undock(ship, station));
  EXPECT_GRANTED(player.update(station, make_moon_state()));
  const uint64_t read_count = views.get_statistics().read_count;
  simulation_.get_network().heal(/*reset_probability=*/0);
  ASSERT_TRUE(wait_until([&] { return views.get_statistics().read_count > read_count; }));
  delay_answers();
  EXPECT_GRANTED(player.update(station, make_landed_state()));
  EXPECT_GRANTED(player.dock(ship, station));
  simulation_.get_network().heal(/*reset_probability=*/0);

  ASSERT_TRUE(wait_until([&] { return moon_page.has_value(); }));
  EXPECT_GRANTED(*moon_page);
  EXPECT_EQ(moon_page->vessels().vessels_size(), 0);
}

}  // namespace
}  // namespace subspace
