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

TEST_F(DetachTest, NeedsOwnershipAndNoWarp) {
  EXPECT_REFUSED(friend_.detach(ship_), PERMISSION_DENIED);
  EXPECT_REFUSED(guest_.detach(VesselId()), INVALID_ARGUMENT);
  EXPECT_REFUSED(guest_.detach(VesselId(1)), NOT_FOUND);
  EXPECT_GRANTED(guest_.warp(10));
  EXPECT_REFUSED(guest_.detach(ship_), WARPING);
}

}  // namespace
}  // namespace subspace
