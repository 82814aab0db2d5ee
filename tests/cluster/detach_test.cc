#include "simulated_fixture.h"

namespace subspace {
namespace {

// On day 0, a guest's ship is docked at the only free port of a friend's station.
class DetachTest : public SimulatedClusterTest {
 protected:
  DetachTest() {
    EXPECT_GRANTED(guest_.dock(ship_, station_));
    EXPECT_GRANTED(friend_.dock(friend_.launch(make_landed_vessel()).value(), station_));
  }

  v1::VesselVersion read_head(VesselId vessel) { return list_versions(vessel).back(); }

  BlockingClient& friend_ = create_player(1);
  BlockingClient& guest_ = create_player(2);
  const VesselId station_ = friend_.launch(make_station()).value();
  const VesselId ship_ = guest_.launch(make_landed_vessel(10)).value();
};

TEST_F(DetachTest, GuestLeavesFromBeyondTheLeadLimit) {
  EXPECT_GRANTED(friend_.release_control(station_));
  EXPECT_GRANTED(guest_.warp_to(get_day_start(31)));
  EXPECT_REFUSED(guest_.undock(ship_, station_), TOO_FAR_AHEAD);
  const uint64_t station_sequence = read_head(station_).sequence();
  EXPECT_GRANTED(guest_.detach(ship_));
  EXPECT_EQ(read_head(ship_).write_kind(), v1::WRITE_KIND_DETACH);
  EXPECT_EQ(read_head(station_).sequence(), station_sequence);
  EXPECT_GRANTED(guest_.update(ship_, make_landed_state(500)));
  EXPECT_REFUSED(guest_.detach(ship_), NOT_DOCKED);

  // In the friend's present the ship is still docked, and the station is not locked.
  EXPECT_EQ(friend_.get_vessel(ship_)->version().attributes().host_id(), station_.value);
  const VesselId shuttle = friend_.launch(make_landed_vessel()).value();
  EXPECT_GRANTED(friend_.set_offers(station_, {}));
  EXPECT_REFUSED(friend_.dock(shuttle, station_), PORT_OCCUPIED);
  EXPECT_GRANTED(friend_.sync_to_player(PlayerId(2)));
  EXPECT_GRANTED(friend_.dock(shuttle, station_));
}

TEST_F(DetachTest, StampIsNeverInTheLastMillisecondOfAWarp) {
  EXPECT_GRANTED(friend_.release_control(station_));
  int accepted_count = 0;
  // At rate 2, the last millisecond of a warp of odd length advances the time by only 1 ms.
  for (int index = 0; index < 300; ++index) {
    const UniverseTime stop_time = guest_.get_time() + 1s + Milliseconds(index % 2);
    const v1::ClockResult grant = guest_.warp(2, stop_time).value();
    const int64_t start_time = std::max(grant.time(), grant.clock().start_time());
    const Milliseconds remaining(start_time - grant.time() + (stop_time.value - start_time) / 2);
    guest_.run_for(remaining - Milliseconds(index / 15));
    const bool is_accepted = guest_.detach(ship_).ok();
    guest_.run_for(200ms);
    if (!is_accepted) continue;
    ++accepted_count;
    EXPECT_GE(read_head(ship_).stamp(), stop_time.value) << index;
    EXPECT_GRANTED(guest_.dock(ship_, station_));
  }
  EXPECT_GT(accepted_count, 0);
}

TEST_F(DetachTest, VisitorContinuesFromTheHostsPresentAndNotFromItsFuture) {
  EXPECT_GRANTED(friend_.update(station_, make_landed_state(100)));
  EXPECT_GRANTED(friend_.warp_to(get_day_start(1)));
  EXPECT_GRANTED(friend_.update(station_, make_landed_state(900)));
  EXPECT_REFUSED(guest_.undock(ship_, station_), PARADOX);
  EXPECT_GRANTED(guest_.detach(ship_));
  EXPECT_EQ(read_head(ship_).state().motion().z_mm(), 100'000);

  EXPECT_GRANTED(friend_.set_offers(station_, {}));
  EXPECT_EQ(read_head(station_).attributes().occupied_ports_size(), 1);
}

TEST_F(DetachTest, DetachedVisitorLeavesTheViewOfItsHost) {
  EXPECT_GRANTED(friend_.set_focus(station_));
  EXPECT_THAT(list_visible_vessels(friend_), testing::Contains(ship_));
  EXPECT_GRANTED(guest_.detach(ship_));
  EXPECT_GRANTED(guest_.update(ship_, make_landed_state(90'000)));
  run_for(2s);
  EXPECT_THAT(list_visible_vessels(friend_), testing::Not(testing::Contains(ship_)));
  EXPECT_GRANTED(guest_.set_focus(station_));
  EXPECT_EQ(list_visible_vessels(guest_), list_visible_vessels(friend_));
  EXPECT_GRANTED(guest_.set_focus(ship_));
  EXPECT_THAT(list_visible_vessels(guest_), testing::ElementsAre(ship_));
}

TEST_F(DetachTest, VisitorThatDocksAgainKeepsItsPort) {
  EXPECT_GRANTED(guest_.detach(ship_));
  EXPECT_GRANTED(guest_.dock(ship_, station_));
  EXPECT_GRANTED(friend_.set_offers(station_, {}));
  EXPECT_EQ(read_head(station_).attributes().occupied_ports_size(), 2);
}

TEST_F(DetachTest, LaterRequestDoesNotOvertakeTheReadOfTheHost) {
  guest_.get_client().send(format_message("detach <visitor_id: {}>", ship_));
  EXPECT_GRANTED(guest_.remove(ship_));
}

TEST_F(DetachTest, VisitorContinuesFromTheHostsVersionAtTheStampOfTheDetach) {
  // The friend records a version for every 5 ms of the second that the guest enters next.
  create_player(3, 1);
  EXPECT_GRANTED(friend_.sync_to_player(PlayerId(3)));
  const UniverseTime start = friend_.get_stamp();
  run_for(2s);
  for (int index = 0; index < 200; ++index) {
    EXPECT_GRANTED(friend_.update(station_, make_landed_state(index), start + index * 5ms));
  }
  EXPECT_GRANTED(guest_.warp_to(start));
  const int64_t stamp = guest_.detach(ship_)->stamp();
  ASSERT_LT(stamp, (start + 1s).value);
  EXPECT_EQ(read_head(ship_).state().motion().z_mm(), (stamp - start.value) / 5 * 1000);
}

// The hosts are on the guest's shard and on others, and the links differ in their delay.
TEST_F(DetachTest, ReadOfTheHostDoesNotOvertakeEarlierRequests) {
  for (uint64_t builder_id = 2; builder_id <= 8; ++builder_id) {
    BlockingClient& builder = builder_id == 2 ? guest_ : create_player(builder_id);
    const VesselId host = builder.launch(make_station()).value();
    const VesselId visitor = guest_.launch(make_landed_vessel()).value();
    EXPECT_GRANTED(builder.transfer_ownership(host, PlayerId(2)));
    EXPECT_GRANTED(guest_.take_control(host));
    EXPECT_GRANTED(guest_.dock(visitor, host));
    run_for(100ms);

    auto update = format_message("update <vessel_id: {} stamp: {}>", host, guest_.get_stamp());
    *update.mutable_update()->mutable_state() = make_landed_state(100);
    guest_.get_client().send(update);
    EXPECT_GRANTED(guest_.detach(visitor));
    EXPECT_EQ(read_head(visitor).state().motion().z_mm(), 100'000);

    guest_.get_client().send(format_message("dock <visitor_id: {} host_id: {}>", visitor, host));
    guest_.get_client().send(format_message("rename <vessel_id: {} name: 'a'>", visitor));
    EXPECT_GRANTED(guest_.detach(visitor));
  }
}

TEST_F(DetachTest, FollowsAnotherPlayersAcknowledgedWriteToTheVisitor) {
  EXPECT_GRANTED(
      guest_.set_access(ship_, parse_message<v1::AccessPolicy>("piloting <everyone: true>")));
  for (int round = 0; round < 10; ++round) {
    EXPECT_GRANTED(friend_.change_definition(ship_, "module"));
    EXPECT_GRANTED(guest_.detach(ship_));
    EXPECT_GRANTED(friend_.dock(ship_, station_));
  }
}

TEST_F(DetachTest, NeedsOwnershipAndNoWarp) {
  EXPECT_REFUSED(friend_.detach(ship_), PERMISSION_DENIED);
  EXPECT_REFUSED(guest_.detach(VesselId()), INVALID_ARGUMENT);
  EXPECT_REFUSED(guest_.detach(VesselId(1)), NOT_FOUND);
  EXPECT_GRANTED(guest_.warp(10));
  EXPECT_REFUSED(guest_.detach(ship_), WARPING);
}

using DetachViewTest = SimulatedClusterTest;

// The viewer's gateway holds no replica, and one of its feeds is late in each round.
TEST_F(DetachViewTest, RemovalOfAHostIsNotShownBeforeTheDetachOfItsVisitor) {
  options_.data_node_count = 6;
  options_.gateway_node_count = 1;
  const auto connect_at = [&](uint64_t player_id, uint32_t node_id) -> BlockingClient& {
    EXPECT_GRANTED(
        call_operator("create_accounts <accounts <player_id: {} subspace_id: 0>>", player_id));
    ClientOptions options = make_client_options({PlayerId(player_id)});
    options.addresses = {options.addresses.at(node_id - 1)};
    options.follows_redirects = false;
    options.focus = make_surface_focus();
    BlockingClient& player = create_client(std::move(options));
    EXPECT_GRANTED(player.log_in());
    return player;
  };
  BlockingClient& viewer = connect_at(1, 7);
  BlockingClient& host_owner = connect_at(2, 1);
  for (uint32_t round = 0; round < 24; ++round) {
    BlockingClient& guest = connect_at(3 + round, 1);
    const VesselId station = host_owner.launch(make_station()).value();
    const VesselId ship = guest.launch(make_landed_vessel(10)).value();
    EXPECT_GRANTED(guest.dock(ship, station));
    run_for(3s);
    const auto lacks_ship_or_host = [&] {
      const v1::VesselVersion* shown = viewer.get_view().find_vessel(ship);
      return shown == nullptr || (shown->attributes().host_id() != 0 &&
                                  viewer.get_view().find_vessel(station) == nullptr);
    };
    ASSERT_FALSE(lacks_ship_or_host());

    simulation_.get_network().partition_one_way({fmt::format("node{}", 1 + round % 6)}, {"node7"});
    EXPECT_GRANTED(guest.detach(ship));
    EXPECT_GRANTED(host_owner.remove(station));
    EXPECT_FALSE(wait_until(lacks_ship_or_host, 300ms)) << "round " << round;
    simulation_.get_network().heal();
    EXPECT_FALSE(wait_until(lacks_ship_or_host, 2s)) << "round " << round;
    EXPECT_EQ(viewer.get_view().find_vessel(station), nullptr);
  }
}

}  // namespace
}  // namespace subspace
