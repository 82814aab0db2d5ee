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

}  // namespace
}  // namespace subspace::checker
