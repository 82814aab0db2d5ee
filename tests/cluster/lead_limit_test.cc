#include "simulated_fixture.h"

namespace subspace {
namespace {

using LeadLimitTest = SimulatedClusterTest;

TEST_F(LeadLimitTest, OwnerlessStationCountsFromTheReferenceTime) {
  BlockingClient& resident = create_player(1, 100);
  create_player(2, 101);
  BlockingClient& runner = create_player(3, 50 * 365);
  const VesselId station = import_vessels({make_station()}).front();
  const VesselId runner_ship = runner.launch(make_landed_vessel()).value();
  run_for(3s);

  EXPECT_REFUSED(runner.dock(runner_ship, station), TOO_FAR_AHEAD);
  EXPECT_GRANTED(resident.dock(resident.launch(make_landed_vessel()).value(), station));
  EXPECT_GRANTED(call_operator("set_event <name: 'now' subspace_id: {} is_reference: true>",
                               get_day_start(50 * 365 - 29)));
  EXPECT_GRANTED(runner.dock(runner_ship, station));
}

TEST_F(LeadLimitTest, ExplicitLimitOfAnOwnerlessStationKeepsItsSubspace) {
  BlockingClient& player = create_player(1, 100);
  const VesselId station = import_vessels({make_station()}, get_day_start(90)).front();
  const VesselId ship = player.launch(make_landed_vessel()).value();
  EXPECT_GRANTED(
      call_operator("set_lead_limit <vessel_id: {} lead_limit_ms: {}>", station, 5 * kDay.count()));
  EXPECT_REFUSED(player.dock(ship, station), TOO_FAR_AHEAD);
  EXPECT_GRANTED(call_operator("set_lead_limit <vessel_id: {}>", station));
  EXPECT_GRANTED(player.dock(ship, station));
}

// The owners are on several shards, and all the stations on that of their builder.
TEST_F(LeadLimitTest, OwnedStationCountsFromItsOwnersCurrentClock) {
  BlockingClient& builder = create_player(1, 20);
  BlockingClient& guest = create_player(2, 40);
  for (uint64_t owner_id = 3; owner_id <= 8; ++owner_id) {
    BlockingClient& owner = create_player(owner_id, 0);
    const VesselId station = builder.launch(make_station()).value();
    EXPECT_GRANTED(builder.transfer_ownership(station, PlayerId(owner_id)));
    const VesselId ship = guest.launch(make_landed_vessel()).value();
    EXPECT_REFUSED(guest.dock(ship, station), TOO_FAR_AHEAD);
    EXPECT_GRANTED(owner.sync_to_player(PlayerId(1)));
    EXPECT_GRANTED(guest.dock(ship, station));
  }
}

TEST_F(LeadLimitTest, ImportedStationCountsFromItsOwnersClock) {
  BlockingClient& guest = create_player(1, 131);
  BlockingClient& owner = create_player(2, 100);
  auto creation = format_message<v1::CreateVessels>("vessels <owner_id: 2>");
  *creation.mutable_vessels(0)->mutable_vessel() = make_station();
  const VesselId station(get_operator().call_operator(creation).value().vessel_ids(0));
  const VesselId ship = guest.launch(make_landed_vessel()).value();
  EXPECT_REFUSED(guest.dock(ship, station), TOO_FAR_AHEAD);
  EXPECT_GRANTED(owner.warp_to(get_day_start(102)));
  EXPECT_GRANTED(guest.dock(ship, station));
}

TEST_F(LeadLimitTest, PilotsRequestsKeepTheirOrderWhileTheOwnersClockIsRead) {
  BlockingClient& pilot = create_player(1, 0);
  for (int64_t owner_id = 2; owner_id <= 4; ++owner_id) {
    const int64_t day = (owner_id - 2) * 40;
    BlockingClient& owner = create_player(owner_id, day);
    create_player(100 + owner_id, day + 40);
    const VesselId ship =
        pilot.launch(make_landed_vessel(0, "access <piloting <everyone: true>>")).value();
    EXPECT_GRANTED(pilot.transfer_ownership(ship, PlayerId(owner_id)));
    pilot.get_client().send(format_message("take_control <vessel_id: {}>", ship));
    EXPECT_GRANTED(pilot.update(ship, make_landed_state(1)));

    EXPECT_GRANTED(pilot.sync_to_player(PlayerId(100 + owner_id)));
    EXPECT_REFUSED(pilot.update(ship, make_landed_state(2)), TOO_FAR_AHEAD);
    EXPECT_GRANTED(owner.sync_to_player(PlayerId(1)));
    auto update = format_message("update <vessel_id: {} stamp: {}>", ship, pilot.get_stamp());
    *update.mutable_update()->mutable_state() = make_landed_state(3);
    pilot.get_client().send(update);
    EXPECT_GRANTED(pilot.release_control(ship));
    EXPECT_EQ(list_versions(ship).size(), 4U);
  }
}

}  // namespace
}  // namespace subspace
