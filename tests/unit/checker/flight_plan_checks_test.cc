#include "checker_fixture.h"

namespace subspace::checker {
namespace {

// Its leg is landed `offset_m` from the north pole of Earth.
std::string make_plan(int64_t start_time, int64_t offset_m) {
  return fmt::format(
      "flight_plan {{ legs {{ start_time: {} motion {{ body_id: 4 is_landed: true x_mm: {} "
      "z_mm: 6371000000 }} }} }}",
      start_time, offset_m * 1000);
}

TestVersion make_plan_update(const std::string& attributes) {
  return {7, 2, 1500, 0, "write_kind: WRITE_KIND_PLAN_UPDATE", attributes};
}

TEST_P(CheckerTest, PlanReadsBackUnaltered) {
  call(1, make_update(7, 1500, 0, make_plan(1800, 5)), "write { sequence: 2 }");
  expect_violations({"durable"},
                    {get_launch(), make_plan_update(make_plan(1800, is_faulty() ? 6 : 5))});
}

TEST_P(CheckerTest, PlanUpdateChangesNoOtherAttribute) {
  call(1, make_update(7, 1500, 0, make_plan(1800, 5)), "write { sequence: 2 }");
  expect_violations(
      {"durable"},
      {get_launch(), make_plan_update(make_plan(1800, 5) + (is_faulty() ? "name: 'x'" : ""))});
}

TEST_P(CheckerTest, LandingFollowsTheLegInEffect) {
  const TestVersion neighbour = launch_vessel(8, 100'000);
  const std::string plan = make_plan(is_faulty() ? 2000 : 2001, 100'000);
  call(1, make_update(7, 1500, 0, plan), "write { sequence: 2 }");
  log_in(2, 2000);
  receive_landing(2, {make_plan_update(plan)});
  expect_violations({"complete-view"}, {get_launch(), make_plan_update(plan), neighbour});
}

// The neighbour is in range before and after its leg starts, which is within the frame's lag.
TEST_P(CheckerTest, ViewKeepsAVesselWhileItsLegStarts) {
  options.checks_lag = true;
  const TestVersion launch = launch_vessel(8, 100);
  const std::string plan = make_plan(3500, is_faulty() ? 200 : 100'000);
  call(1, make_update(8, 1500, 0, plan), "write { sequence: 2 }");
  TestVersion planned = make_plan_update(plan);
  planned.vessel_id = 8;
  log_in(2, 2000);
  receive_landing(2, {get_launch(), planned});
  advance_real_time(2s);
  receive(2, "universe_time: 4000 view { left_vessel_ids: 8 }");
  expect_violations({"complete-view"}, {get_launch(), launch, planned});
}

// The neighbour has been on a leg far away for longer than the lag, or not yet.
TEST_P(CheckerTest, ViewDropsAVesselAfterItsLegHasStarted) {
  options.checks_lag = true;
  const TestVersion launch = launch_vessel(8, 100);
  const std::string plan = make_plan(is_faulty() ? 2500 : 3500, 100'000);
  call(1, make_update(8, 1500, 0, plan), "write { sequence: 2 }");
  TestVersion planned = make_plan_update(plan);
  planned.vessel_id = 8;
  log_in(2, 2000);
  receive_landing(2, {get_launch(), planned});
  advance_real_time(2s);
  receive(2, "universe_time: 4000");
  expect_violations({"complete-view"}, {get_launch(), launch, planned});
}

}  // namespace
}  // namespace subspace::checker
