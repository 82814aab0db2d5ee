#include "unit/shard/test_universe.h"

namespace subspace {
namespace {

// The parameter is the shard of the pilot.
class ControlTest : public TestUniverse, public testing::WithParamInterface<uint16_t> {
 protected:
  void change_groups(std::string_view change_text) {
    const std::string request =
        fmt::format("change_account < player_id: {} {} >", pilot_.id, change_text);
    EXPECT_FALSE(run_operator(pilot_.shard, request).has_error());
  }

  VesselId lend_vessel(std::string_view grant_text) {
    const VesselId vessel =
        launch_unpiloted(owner_, fmt::format("access < piloting < {} > >", grant_text));
    EXPECT_EQ(run_text(pilot_, "take_control < vessel_id: {} >", vessel), kAccepted);
    return vessel;
  }

  // Leaves the vessel with a pilot and a head in kDayAhead.
  void fly_ahead(VesselId vessel) {
    sync(pilot_, kDayAhead);
    EXPECT_EQ(run_text(pilot_, "take_control < vessel_id: {} >", vessel), kAccepted);
    EXPECT_EQ(update(pilot_, vessel), kAccepted);
  }

  v1::ErrorCode dismiss_pilot(VesselId vessel) {
    return run_text(owner_, "release_control < vessel_id: {} >", vessel);
  }

  void stop_owner_clock_for(Milliseconds duration) {
    run_text(owner_, "set_offline_clock < stops_offline: true >");
    run_text(owner_, "logout <>");
    advance_time(duration);
    EXPECT_EQ(log_in(owner_), kAccepted);
  }

  TestPlayer owner_ = add_player(0);
  TestPlayer pilot_ = add_player(GetParam());
};

INSTANTIATE_TEST_SUITE_P(Shards, ControlTest, testing::Values(0, 1));

TEST_P(ControlTest, RemovalFromAGroupEndsOnlyTheControlsThatDependOnIt) {
  change_groups("add_group_ids: [7, 8]");
  const VesselId revoked = lend_vessel("group_ids: 7");
  const std::array retained = {lend_vessel("group_ids: [7, 8]"), lend_vessel("everyone: true"),
                               lend_vessel(fmt::format("group_ids: 7 player_ids: {}", pilot_.id)),
                               launch(pilot_)};
  const VesselId part(run(pilot_, parse_text("separate < vessel_id: {} stamp: {} {} part < {} > >",
                                             revoked, get_time(pilot_), kOrbitState, kOrbitState))
                          .write()
                          .vessel_id());
  change_groups("remove_group_ids: 7");
  reload_all();
  for (const VesselId vessel : {revoked, part}) {
    EXPECT_EQ(update(pilot_, vessel), v1::NOT_PILOT);
    EXPECT_EQ(find_pilot(vessel), PlayerId());
  }
  for (const VesselId vessel : retained) EXPECT_EQ(update(pilot_, vessel), kAccepted);
}

TEST_P(ControlTest, TakeControlInFlightDoesNotOutliveTheMembership) {
  change_groups("add_group_ids: 7");
  const VesselId vessel = launch_unpiloted(owner_, "access < piloting < group_ids: 7 > >");
  submit(pilot_, parse_text("take_control < vessel_id: {} >", vessel));
  change_groups("remove_group_ids: 7");
  EXPECT_EQ(update(pilot_, vessel), v1::NOT_PILOT);
  EXPECT_EQ(find_pilot(vessel), PlayerId());
}

TEST_P(ControlTest, TakeControlHeldByAnIntentDoesNotOutliveTheMembership) {
  change_groups("add_group_ids: 7");
  TestPlayer host_owner = add_player(2);
  const VesselId host = launch(host_owner);
  const VesselId vessel = launch_unpiloted(owner_, "access < piloting < group_ids: 7 > >");
  submit(owner_, parse_text("dock < visitor_id: {} host_id: {} >", vessel, host));
  const uint64_t take_call = submit(pilot_, parse_text("take_control < vessel_id: {} >", vessel));
  change_groups("remove_group_ids: 7");
  const uint64_t update_call = submit(pilot_, make_update(vessel, get_time(pilot_), 1));
  deliver(pilot_.shard, owner_.shard);
  reload_all();
  deliver_all();
  EXPECT_EQ(get_code(take_call), v1::PERMISSION_DENIED);
  EXPECT_EQ(get_code(update_call), v1::NOT_PILOT);
  EXPECT_EQ(find_pilot(vessel), PlayerId());
}

TEST_P(ControlTest, RulesOfVersion2KeepTheControlOfARemovedMember) {
  command_version_ = 2;
  change_groups("add_group_ids: 7");
  const VesselId vessel = lend_vessel("group_ids: 7");
  change_groups("remove_group_ids: 7");
  EXPECT_EQ(update(pilot_, vessel), kAccepted);
}

TEST_P(ControlTest, OwnerWhoseClockStoppedDismissesAPilotInTheFuture) {
  command_version_ = 2;
  const VesselId vessel = launch_unpiloted(owner_, kOpenAccess);
  stop_owner_clock_for(2s);
  fly_ahead(vessel);
  EXPECT_EQ(dismiss_pilot(vessel), v1::PARADOX);
  command_version_ = 3;
  EXPECT_EQ(dismiss_pilot(vessel), kAccepted);
  EXPECT_EQ(update(pilot_, vessel), v1::NOT_PILOT);
}

TEST_P(ControlTest, NewOwnerDismissesAPilotFromTheStampOfTheTransferOn) {
  TestPlayer seller = add_player(2, SubspaceId(kHome.value + 5000));
  const VesselId vessel = launch(seller, kOpenAccess);
  run_text(seller, "transfer_ownership < vessel_id: {} new_owner_id: {} >", vessel, owner_.id);
  fly_ahead(vessel);
  advance_time(4999ms);
  EXPECT_EQ(dismiss_pilot(vessel), v1::PARADOX);
  advance_time(1ms);
  reload_all();
  EXPECT_EQ(dismiss_pilot(vessel), kAccepted);
  EXPECT_EQ(find_pilot(vessel), PlayerId());
}

TEST_P(ControlTest, LauncherCannotDismissBeforeTheVesselIsTransferredBack) {
  const VesselId vessel = launch(owner_, kOpenAccess);
  run_text(owner_, "transfer_ownership < vessel_id: {} new_owner_id: {} >", vessel, pilot_.id);
  sync(pilot_, kDayAhead);
  run_text(pilot_, "transfer_ownership < vessel_id: {} new_owner_id: {} >", vessel, owner_.id);
  fly_ahead(vessel);
  EXPECT_EQ(dismiss_pilot(vessel), v1::PARADOX);
}

TEST_P(ControlTest, OwnerOfAnImportedVesselDismissesAPilotInTheFuture) {
  const std::string creation =
      fmt::format("create_vessels < vessels < owner_id: {} vessel < {} {} > > >", owner_.id,
                  kLandedState, kOpenAccess);
  const VesselId vessel(run_operator(owner_.shard, creation).operator_result().vessel_ids(0));
  fly_ahead(vessel);
  EXPECT_EQ(dismiss_pilot(vessel), kAccepted);
}

TEST_P(ControlTest, OwnerOfAVesselThatVersion2ImportedDismissesAPilotInTheFuture) {
  command_version_ = 2;
  const std::string creation =
      fmt::format("create_vessels < vessels < owner_id: {} vessel < {} {} > > >", owner_.id,
                  kLandedState, kOpenAccess);
  const VesselId vessel(run_operator(owner_.shard, creation).operator_result().vessel_ids(0));
  command_version_ = 3;
  fly_ahead(vessel);
  EXPECT_EQ(dismiss_pilot(vessel), kAccepted);
}

// The head does not show whether the import is in the owner's future too.
TEST_P(ControlTest, HeadThatVersion2LeftInTheOwnersFutureIsAParadoxUntilItsStamp) {
  command_version_ = 2;
  const std::string creation =
      fmt::format("create_vessels < vessels < owner_id: {} vessel < {} {} > > >", owner_.id,
                  kLandedState, kOpenAccess);
  const VesselId vessel(run_operator(owner_.shard, creation).operator_result().vessel_ids(0));
  fly_ahead(vessel);
  EXPECT_EQ(dismiss_pilot(vessel), v1::PARADOX);
  command_version_ = 3;
  sync(pilot_, SubspaceId(kDayAhead.value + 5000));
  EXPECT_EQ(update(pilot_, vessel), kAccepted);
  EXPECT_EQ(dismiss_pilot(vessel), v1::PARADOX);
  sync(owner_, kDayAhead);
  EXPECT_EQ(dismiss_pilot(vessel), kAccepted);
}

TEST_P(ControlTest, LeadLimitCountsFromAClockThatHasStopped) {
  const VesselId vessel =
      launch_unpiloted(owner_, "access < piloting < everyone: true > lead_limit_ms: 1000 >");
  EXPECT_EQ(run_text(pilot_, "take_control < vessel_id: {} >", vessel), kAccepted);
  run_text(owner_, "set_offline_clock < stops_offline: true >");
  run_text(owner_, "logout <>");
  advance_time(1000ms);
  EXPECT_EQ(update(pilot_, vessel), kAccepted);
  advance_time(1ms);
  reload_all();
  EXPECT_EQ(update(pilot_, vessel), v1::TOO_FAR_AHEAD);
  command_version_ = 2;
  const VesselId old_vessel =
      launch_unpiloted(pilot_, "access < piloting < everyone: true > lead_limit_ms: 0 >");
  TestPlayer guest = add_player(2);
  run_text(pilot_, "set_offline_clock < stops_offline: true >");
  run_text(pilot_, "logout <>");
  advance_time(1s);
  EXPECT_EQ(run_text(guest, "change_definition < vessel_id: {} >", old_vessel), kAccepted);
  command_version_ = 3;
  EXPECT_EQ(run_text(guest, "change_definition < vessel_id: {} >", old_vessel), v1::TOO_FAR_AHEAD);
}

using OwnerClockReadTest = TestUniverse;

TEST_F(OwnerClockReadTest, DockIsDecidedWhileAnUpdateOfTheHostAwaitsTheOwnersClock) {
  TestPlayer pilot = add_player(0);
  TestPlayer guest = add_player(0);
  const TestPlayer owner = add_player(1);
  const VesselId host = launch_unpiloted(
      pilot,
      "port_count: 1 access < piloting < everyone: true > docking < everyone: true > "
      "lead_limit_ms: 0 >");
  const VesselId visitor = launch(guest);
  ASSERT_EQ(
      run_text(pilot, "transfer_ownership < vessel_id: {} new_owner_id: {} >", host, owner.id),
      kAccepted);
  ASSERT_EQ(run_text(pilot, "take_control < vessel_id: {} >", host), kAccepted);
  advance_time(1s);
  submit(pilot, parse_text("update < vessel_id: {} stamp: {} update_number: {} {} >", host,
                           get_time(pilot), ++pilot.last_update_number, kLandedState));
  const uint64_t dock =
      submit(guest, parse_text("dock < visitor_id: {} host_id: {} >", visitor, host));
  // No time passes, so an attempt that was sent back would not be repeated.
  deliver_all();
  EXPECT_EQ(get_code(dock), kAccepted);
}

}  // namespace
}  // namespace subspace
