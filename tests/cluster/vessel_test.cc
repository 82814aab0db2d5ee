#include "common/slot.h"
#include "simulated_fixture.h"

namespace subspace {
namespace {

// A ship 10 m from a station. Their owners share a subspace, and their shards differ.
class VesselTest : public SimulatedClusterTest {
 protected:
  void SetUp() override {
    const uint32_t shard_count = options_.settings.shard_count();
    ASSERT_NE(get_shard(get_slot(ship_), shard_count), get_shard(get_slot(station_), shard_count));
  }

  v1::VesselAttributes get_attributes(VesselId vessel) {
    return list_versions(vessel).back().attributes();
  }

  std::string describe_cargo(VesselId vessel) {
    std::string text;
    for (const auto attributes = get_attributes(vessel); const auto& goods : attributes.cargo()) {
      text += fmt::format("[{}: {}]", goods.good_id(), goods.quantity());
    }
    return text;
  }

  void set_station_access(const std::string& policy) {
    EXPECT_GRANTED(owner_.set_access(station_, parse_message<v1::AccessPolicy>(policy)));
  }

  BlockingClient& pilot_ = create_player(1, 1);
  BlockingClient& owner_ = create_player(2, 1);
  const VesselId ship_ =
      *pilot_.launch(make_landed_vessel(10, "port_count: 1 cargo <good_id: 1 quantity: 10>"));
  const VesselId station_ = *owner_.launch(make_station("cargo <good_id: 2 quantity: 10>"));
  v1::Offer offer_ = parse_message<v1::Offer>(
      "offer_id: 1 gives <good_id: 2 quantity: 1> takes <good_id: 1 quantity: 3>");
};

TEST_F(VesselTest, StampsAreBoundedAndOrdered) {
  run_for(20s);
  EXPECT_GRANTED(pilot_.take_control(ship_));
  const UniverseTime now = pilot_.get_time();
  const v1::VesselState state = make_landed_state();
  EXPECT_REFUSED(pilot_.update(ship_, state, now + 200ms), INVALID_STAMP);
  EXPECT_REFUSED(pilot_.update(ship_, state, now - 10'001ms), INVALID_STAMP);
  EXPECT_EQ(pilot_.update(ship_, state, now - 9800ms)->sequence(), 2);
  EXPECT_EQ(pilot_.update(ship_, state, now)->sequence(), 3);
  EXPECT_EQ(pilot_.update(ship_, state, now)->sequence(), 4);
  const auto overtaken = pilot_.update(ship_, state, now - 1ms);
  EXPECT_REFUSED(overtaken, STALE);
  EXPECT_EQ(overtaken.error().current_version().sequence(), 4);

  create_player(3, 2);
  EXPECT_GRANTED(pilot_.sync_to_player(PlayerId(3)));
  EXPECT_REFUSED(pilot_.update(ship_, state, pilot_.get_time() - 1s), INVALID_STAMP);
  EXPECT_REFUSED(pilot_.call(format_message("remove <vessel_id: {} expected_sequence: 3>", ship_)),
                 STALE);
  EXPECT_GRANTED(pilot_.call(format_message("remove <vessel_id: {} expected_sequence: 4>", ship_)));
}

TEST_F(VesselTest, SeparationMovesCargoAndGrantsControl) {
  const auto part = make_landed_vessel(20, "cargo <good_id: 1 quantity: 6>");
  const VesselId stage = pilot_.separate(ship_, make_landed_state(), part).value();
  EXPECT_EQ(describe_cargo(ship_) + describe_cargo(stage), "[1: 4][1: 6]");
  EXPECT_EQ(list_versions(ship_).back().stamp(), list_versions(stage).back().stamp());
  EXPECT_GRANTED(pilot_.update(stage, make_landed_state(30)));
  EXPECT_REFUSED(pilot_.separate(ship_, make_landed_state(), part), INSUFFICIENT_GOODS);
}

TEST_F(VesselTest, ControlHasOneHolderAndBindsWritesToTheirSubspace) {
  set_station_access("piloting <everyone: true>");
  BlockingClient& later = create_player(3, 2);
  EXPECT_REFUSED(pilot_.take_control(station_), PILOTED);
  EXPECT_REFUSED(later.change_definition(station_, "later"), PILOTED);
  EXPECT_GRANTED(pilot_.change_definition(station_, "same subspace"));
  EXPECT_GRANTED(owner_.release_control(station_));
  EXPECT_GRANTED(pilot_.take_control(station_));
  EXPECT_GRANTED(pilot_.update(station_, make_landed_state()));
  EXPECT_REFUSED(owner_.update(station_, make_landed_state()), NOT_PILOT);
  EXPECT_GRANTED(owner_.release_control(station_));
  EXPECT_REFUSED(pilot_.update(station_, make_landed_state()), NOT_PILOT);

  EXPECT_GRANTED(pilot_.take_control(station_));
  BlockingClient& second_login = connect_player(1);
  EXPECT_TRUE(wait_until([&] { return pilot_.get_client().is_closed(); }));
  EXPECT_EQ(pilot_.get_client().get_last_error().code(), v1::LOGIN_REPLACED);
  EXPECT_REFUSED(second_login.update(station_, make_landed_state()), NOT_PILOT);
  EXPECT_GRANTED(later.take_control(station_));
}

TEST_F(VesselTest, RightsAreGrantedSeparatelyAndOwnershipMoves) {
  set_station_access("docking <group_ids: 5> piloting <player_ids: 3>");
  EXPECT_REFUSED(pilot_.dock(ship_, station_), PERMISSION_DENIED);
  EXPECT_GRANTED(call_operator("change_account <player_id: 1 add_group_ids: 5>"));
  EXPECT_GRANTED(pilot_.dock(ship_, station_));
  EXPECT_GRANTED(owner_.set_offers(station_, {offer_}));
  EXPECT_REFUSED(pilot_.trade(ship_, station_, offer_), PERMISSION_DENIED);
  EXPECT_REFUSED(pilot_.change_definition(station_, "x"), PERMISSION_DENIED);
  EXPECT_GRANTED(create_player(3, 1).change_definition(station_, "x"));
  EXPECT_REFUSED(pilot_.transfer_ownership(station_, PlayerId(1)), PERMISSION_DENIED);
  EXPECT_GRANTED(owner_.transfer_ownership(station_, PlayerId(1)));
  EXPECT_REFUSED(owner_.set_access(station_, {}), PERMISSION_DENIED);
  EXPECT_GRANTED(pilot_.take_control(station_));
}

TEST_F(VesselTest, LeadLimitCanBeMovedLiftedOrZero) {
  set_station_access("piloting <everyone: true> lead_limit_ms: 0");
  EXPECT_GRANTED(owner_.release_control(station_));
  BlockingClient& at_limit = create_player(3, 31);
  BlockingClient& past_limit = create_player(4, 32);
  EXPECT_REFUSED(at_limit.change_definition(station_, "x"), TOO_FAR_AHEAD);
  EXPECT_GRANTED(pilot_.change_definition(station_, "x"));
  set_station_access("piloting <everyone: true>");
  EXPECT_GRANTED(at_limit.change_definition(station_, "x"));
  EXPECT_REFUSED(past_limit.change_definition(station_, "x"), TOO_FAR_AHEAD);
  EXPECT_GRANTED(call_operator("set_lead_limit <vessel_id: {} lead_limit_ms: -1>", station_));
  EXPECT_GRANTED(past_limit.change_definition(station_, "x"));
}

TEST_F(VesselTest, DockNeedsRangeSpeedAndNoWarp) {
  const auto dock_from = [&](double distance_m, double speed_m_s) {
    run_for(1s);
    const UniverseTime stamp = std::min(pilot_.get_stamp(), owner_.get_stamp());
    const auto make_state = [](double z_m, double z_m_s) {
      return make_vessel_state(kEarth, {{7e6, 0, z_m}, {0, 7546, z_m_s}});
    };
    EXPECT_GRANTED(owner_.update(station_, make_state(0, 0), stamp));
    EXPECT_GRANTED(pilot_.update(ship_, make_state(distance_m, speed_m_s), stamp));
    return pilot_.dock(ship_, station_);
  };
  EXPECT_REFUSED(dock_from(201, 0), OUT_OF_RANGE);
  EXPECT_REFUSED(dock_from(0, 5.1), OUT_OF_RANGE);
  EXPECT_GRANTED(dock_from(199, -4.9));
  EXPECT_GRANTED(pilot_.warp(2));
  EXPECT_REFUSED(pilot_.undock(ship_, station_), WARPING);
}

TEST_F(VesselTest, DockedVesselsAreRestrictedUntilAnOwnerUndocks) {
  const VesselId second_ship = pilot_.launch(make_station()).value();
  const int64_t stamp = pilot_.dock(ship_, station_, 1)->stamp();
  EXPECT_EQ(list_versions(station_).back().stamp(), stamp);
  EXPECT_EQ(pilot_.get_vessel(ship_)->status(), v1::VESSEL_STATUS_DOCKED);
  EXPECT_REFUSED(pilot_.dock(second_ship, station_, 1), PORT_OCCUPIED);
  EXPECT_REFUSED(pilot_.dock(second_ship, ship_), DOCKED);
  EXPECT_REFUSED(owner_.dock(station_, second_ship), DOCKED);
  EXPECT_REFUSED(pilot_.update(ship_, make_landed_state()), DOCKED);
  EXPECT_REFUSED(pilot_.separate(ship_, make_landed_state(), make_landed_vessel()), DOCKED);
  EXPECT_REFUSED(pilot_.remove(ship_), DOCKED);
  EXPECT_REFUSED(owner_.remove(station_), DOCKED);
  EXPECT_REFUSED(create_player(3, 1).undock(ship_, station_), PERMISSION_DENIED);

  EXPECT_GRANTED(owner_.update(station_, make_landed_state(5000)));
  EXPECT_GRANTED(owner_.undock(ship_, station_));
  EXPECT_EQ(list_versions(ship_).back().state().motion().z_mm(), 5'000'000);
  EXPECT_REFUSED(pilot_.undock(ship_, station_), NOT_DOCKED);
}

TEST_F(VesselTest, OfferIsAcceptedOnceAndWithinRange) {
  EXPECT_GRANTED(owner_.set_offers(station_, {offer_}));
  EXPECT_GRANTED(pilot_.update(ship_, make_landed_state(2501)));
  EXPECT_REFUSED(pilot_.trade(ship_, station_, offer_), OUT_OF_RANGE);
  EXPECT_GRANTED(pilot_.update(ship_, make_landed_state(2499)));
  EXPECT_GRANTED(pilot_.trade(ship_, station_, offer_));
  EXPECT_REFUSED(pilot_.trade(ship_, station_, offer_), NOT_FOUND);
  EXPECT_EQ(describe_cargo(ship_), "[1: 7][2: 1]");
  EXPECT_EQ(describe_cargo(station_), "[1: 3][2: 9]");
}

TEST_F(VesselTest, OnlyStandingOffersServeOtherSubspaces) {
  v1::Offer standing = offer_;
  standing.set_offer_id(2);
  standing.set_is_standing(true);
  EXPECT_GRANTED(owner_.set_offers(station_, {offer_, standing}));
  EXPECT_GRANTED(owner_.release_control(station_));
  EXPECT_GRANTED(pilot_.warp_to(get_day_start(2)));
  EXPECT_REFUSED(pilot_.trade(ship_, station_, offer_), DIFFERENT_SUBSPACE);
  EXPECT_GRANTED(pilot_.trade(ship_, station_, standing, 3));
  EXPECT_REFUSED(pilot_.trade(ship_, station_, standing), INSUFFICIENT_GOODS);
  EXPECT_EQ(describe_cargo(station_), "[1: 9][2: 7]");
  EXPECT_EQ(owner_.get_vessel(station_)->version().attributes().cargo(0).quantity(), 10);
}

TEST_F(VesselTest, NoRequestRevealsOrRewritesTheFuture) {
  EXPECT_GRANTED(owner_.change_definition(station_, "present"));
  EXPECT_GRANTED(owner_.warp_to(get_day_start(2)));
  const VesselId future_vessel = owner_.launch(make_station("definition: 'future'")).value();
  EXPECT_GRANTED(owner_.change_definition(station_, "future"));
  EXPECT_GRANTED(owner_.remove(station_));

  EXPECT_GRANTED(pilot_.track({station_, future_vessel}));
  EXPECT_GRANTED(pilot_.set_focus(future_vessel));
  EXPECT_EQ(pilot_.get_view().get_status(), v1::VIEW_STATUS_NO_FOCUS);
  EXPECT_GRANTED(pilot_.set_focus(station_));
  run_for(2s);
  EXPECT_EQ(pilot_.get_view().get_tracked_vessels().size(), 1);
  EXPECT_THAT(list_visible_vessels(pilot_), testing::UnorderedElementsAre(ship_, station_));
  EXPECT_EQ(list_vessel_ids(pilot_, "body_id: 4"), list_visible_vessels(pilot_));
  EXPECT_THAT(list_vessel_ids(pilot_, "owner_id: 2 limit: 1"), testing::ElementsAre(station_));
  EXPECT_EQ(pilot_.get_definition(station_)->content(), "present");
  EXPECT_REFUSED(pilot_.get_vessel(future_vessel), NOT_FOUND);
  EXPECT_REFUSED(pilot_.get_definition(future_vessel), NOT_FOUND);

  for (const VesselId vessel : {station_, future_vessel}) {
    for (const char* kind :
         {"remove", "change_definition", "set_offers", "set_access", "take_control"}) {
      EXPECT_REFUSED(pilot_.call(format_message("{} <vessel_id: {}>", kind, vessel)), PARADOX);
    }
    EXPECT_REFUSED(pilot_.transfer_ownership(vessel, PlayerId(1)), PARADOX);
    EXPECT_REFUSED(pilot_.dock(ship_, vessel), PARADOX);
    EXPECT_REFUSED(pilot_.dock(vessel, ship_), PARADOX);
    EXPECT_REFUSED(pilot_.trade(ship_, vessel, offer_), PARADOX);
  }
}

TEST_F(VesselTest, ListingCursorsRevealNoFutureVessel) {
  import_vessels(std::vector(3000, make_landed_vessel()), get_day_start(2));
  for (const Duration delay : {0s, 120s}) {
    run_for(delay);
    const v1::Reply reply = pilot_.call(format_message("list_vessels <body_id: 4 limit: 3>"));
    EXPECT_EQ(reply.vessels().vessels_size(), 2);
    EXPECT_EQ(reply.vessels().next_after_vessel_id(), 0);
  }
}

}  // namespace
}  // namespace subspace
