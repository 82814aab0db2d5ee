#include "unit/shard/test_universe.h"

namespace subspace {
namespace {

constexpr std::string_view kLunarMotion = "motion < body_id: 5 is_landed: true x_mm: 1737400000 >";

class FlightPlanTest : public TestUniverse {
 protected:
  std::string make_plan(Milliseconds delay) {
    return fmt::format("flight_plan < legs < start_time: {} {} > >", get_time(pilot_) + delay,
                       kLunarMotion);
  }

  v1::ErrorCode update_with_plan(VesselId vessel, Milliseconds delay) {
    return run_text(pilot_, "update < vessel_id: {} stamp: {} update_number: {} {} {} >", vessel,
                    get_time(pilot_), ++pilot_.last_update_number, kLandedState, make_plan(delay));
  }

  TestPlayer pilot_ = add_player(0);
};

TEST_F(FlightPlanTest, EventsKeepThePlanAndTheNextStateReplacesIt) {
  const VesselId vessel = launch(pilot_);
  ASSERT_EQ(update_with_plan(vessel, 1h), kAccepted);
  EXPECT_EQ(find_head(vessel)->write_kind, v1::WRITE_KIND_PLAN_UPDATE);
  ASSERT_EQ(run_text(pilot_, "rename < vessel_id: {} name: 'probe' >", vessel), kAccepted);
  reload_all();
  EXPECT_EQ(find_head(vessel)->get_path().get_motion(get_time(pilot_) + 1h).body, kMoon);

  // The leg in the pilot's future causes no PARADOX.
  ASSERT_EQ(update(pilot_, vessel), kAccepted);
  EXPECT_EQ(find_head(vessel)->write_kind, v1::WRITE_KIND_PLAN_UPDATE);
  EXPECT_FALSE(get_attributes(vessel).has_flight_plan());
  EXPECT_EQ(get_attributes(vessel).name(), "probe");
  ASSERT_EQ(update(pilot_, vessel), kAccepted);
  EXPECT_EQ(find_head(vessel)->write_kind, v1::WRITE_KIND_UPDATE);
}

TEST_F(FlightPlanTest, DockAndUndockUseTheLegInEffect) {
  const VesselId host = launch(pilot_, "port_count: 1 " + make_plan(1s));
  const VesselId visitor = launch(pilot_, make_plan(2s));
  const auto run_pair_write = [&](const char* kind) {
    return run_text(pilot_, "{} < visitor_id: {} host_id: {} >", kind, visitor, host);
  };
  advance_time(1s);
  EXPECT_EQ(run_pair_write("dock"), v1::OUT_OF_RANGE);
  advance_time(1s);
  ASSERT_EQ(run_pair_write("dock"), kAccepted);
  ASSERT_EQ(run_pair_write("undock"), kAccepted);
  EXPECT_EQ(find_head(visitor)->motion.body, kMoon);
  EXPECT_FALSE(find_head(visitor)->has_legs());
  EXPECT_TRUE(find_head(host)->has_legs());
}

TEST_F(FlightPlanTest, OperatorsUndockLeavesTheVisitorOnTheHostsLaterLegs) {
  const VesselId host = launch(pilot_, "port_count: 1 " + make_plan(1s));
  const VesselId visitor = launch(pilot_);
  ASSERT_EQ(run_text(pilot_, "dock < visitor_id: {} host_id: {} >", visitor, host), kAccepted);
  advance_time(2s);
  const auto undock = parse_text<v1::OperatorRequest>(
      "undock_vessel < visitor_id: {} host_id: {} >", visitor, host);
  apply(find_shard(PlayerId()), OperatorCommand{7, 1, now_, undock});
  deliver_all();
  const VersionPtr head = find_head(visitor);
  EXPECT_FALSE(head->attributes->is_docked());
  EXPECT_EQ(head->get_path().get_motion(head->stamp).body, kEarth);
  EXPECT_EQ(head->get_path().get_motion(get_time(pilot_)).body, kMoon);
}

TEST_F(FlightPlanTest, SeparationReplacesThePlansOfBothVessels) {
  const VesselId parent = launch(pilot_, make_plan(1h));
  const v1::Reply& reply =
      run(pilot_, parse_text("separate < vessel_id: {} stamp: {} {} part < {} {} > >", parent,
                             get_time(pilot_), kLandedState, kLandedState, make_plan(1h)));
  EXPECT_TRUE(find_head(VesselId(reply.write().vessel_id()))->has_legs());
  EXPECT_FALSE(find_head(parent)->has_legs());
}

TEST_F(FlightPlanTest, UpdatesWithLegsCountAsCommands) {
  settings_.set_max_commands_per_second(1);
  const VesselId vessel = launch(pilot_);
  int accepted_count = 0;
  for (int index = 0; index < 20; ++index)
    accepted_count += update_with_plan(vessel, 1h) == kAccepted;
  EXPECT_EQ(accepted_count, 9);
  EXPECT_EQ(update(pilot_, vessel), kAccepted);
}

// A new SDK may have sent plans to a release that logged them as unknown fields.
TEST_F(FlightPlanTest, RulesOfVersion3IgnorePlans) {
  command_version_ = 3;
  const VesselId vessel = launch(pilot_, make_plan(1h));
  EXPECT_FALSE(find_head(vessel)->has_legs());
  ASSERT_EQ(update_with_plan(vessel, 1h), kAccepted);
  EXPECT_EQ(find_head(vessel)->write_kind, v1::WRITE_KIND_UPDATE);
}

}  // namespace
}  // namespace subspace
