#include "checker/digest.h"
#include "checker_fixture.h"

// What must survive a failure or overload, and is checked without a bound on message delay.

namespace subspace::checker {
namespace {

constexpr char kSyncedClock[] = "clock { start_time: 9000 rate: 1 }";
constexpr char kSyncReply[] =
    "clock { time: 9000 subspace_id: 9000 clock { start_time: 9000 rate: 1 } }";

TEST_P(CheckerTest, StalledViewIsMarkedIncomplete) {
  log_in(2, 2000);
  receive_landing(2, {get_launch()});
  const TestVersion update = update_vessel(2, 2000, 5);
  advance_real_time(6s);
  receive(2, is_faulty() ? "universe_time: 8000"
                         : "universe_time: 8000 view { status: VIEW_STATUS_INCOMPLETE }");
  expect_violations({"complete-view"}, {get_launch(), update});
}

TEST_P(CheckerTest, DelayedFrameIsJudgedByTheTimeThatItStates) {
  log_in(2, 2000);
  receive_landing(2, {get_launch()});
  const TestVersion launch = launch_vessel(8, 100);
  advance_real_time(60s);
  receive(2, is_faulty() ? "universe_time: 7100" : "universe_time: 6900");
  expect_violations({"complete-view"}, {get_launch(), launch});
}

TEST_P(CheckerTest, ViewIsNotCompleteAfterSyncWithoutLanding) {
  log_in(2, 2000);
  receive_landing(2, {get_launch()});
  const uint64_t request_id = send(2, "sync { subspace_id: 9000 }");
  receive(2, fmt::format("universe_time: 9000 {} {} replies {{ request_id: {} {} }}", kSyncedClock,
                         is_faulty() ? "" : "view { status: VIEW_STATUS_INCOMPLETE }", request_id,
                         kSyncReply));
  expect_violations({"complete-view"}, {get_launch()});
}

TEST_P(CheckerTest, LandingBeforeItsReplyReflectsWritesBeforeTheRequest) {
  log_in(2, 2000);
  if (!is_faulty()) send(2, "set_focus { focus { vessel_id: 7 } }");
  const TestVersion update = update_vessel(2, 1500, 5);
  if (is_faulty()) send(2, "set_focus { focus { vessel_id: 7 } }");
  receive_landing(2, {get_launch()});
  expect_violations({"complete-view"}, {get_launch(), update});
}

TEST_P(CheckerTest, WarpWithStopTimeOutlastsReconnection) {
  log_in(2, 2000);
  call(2, "warp { rate: 1000 stop_time: 9000 }",
       "clock { time: 2000 subspace_id: 8993 is_warping: true "
       "clock { start_time: 2000 rate: 1000 stop_time: 9000 } }");
  log_in(2, is_faulty() ? 5000 : 8993);
  expect_violations({"clock-rules"}, {get_launch()});
}

TEST_P(CheckerTest, OperatorRemovalExplainsNoLossAfterTheCleanupFloor) {
  log_in(kOperator, 0);
  send(kOperator, "operator_request { remove_vessel { vessel_id: 7 } }");
  expect_violations({"durable"}, {}, is_faulty() ? "cleanup_floor: 999" : "cleanup_floor: 1000");
}

TEST_P(CheckerTest, NotPilotIsFalseIfControlContinues) {
  call(1, make_update(7, 1200, 1), "error { code: NOT_PILOT }");
  if (!is_faulty()) call(1, "take_control { vessel_id: 7 }", "");
  expect_violations({"true-refusal"}, {get_launch(), update_vessel(2, 1500, 5)});
}

TEST_P(CheckerTest, NotFoundIsFalseForWriteToExistingVessel) {
  log_in(2, is_faulty() ? 1000 : 999);
  call(2, "remove { vessel_id: 7 }", "error { code: NOT_FOUND }");
  expect_violations({"true-refusal"}, {get_launch()});
}

TEST_P(CheckerTest, NotFoundIsFalseForExistingDefinition) {
  call(1, "change_definition { vessel_id: 7 definition: 'craft' }",
       "write { vessel_id: 7 sequence: 2 stamp: 2000 }");
  v1::VesselAttributes attributes;
  attributes.set_definition_hash(hash_definition("craft"));
  log_in(2, is_faulty() ? 2000 : 1999);
  call(2, "get_definition { vessel_id: 7 }", "error { code: NOT_FOUND }");
  const TestVersion change{
      7,
      2,
      2000,
      0,
      "write_kind: WRITE_KIND_CHANGE_DEFINITION actor_id: 1 state_age_ms: 1000",
      attributes.ShortDebugString()};
  expect_violations({"true-refusal"}, {get_launch(), change});
}

}  // namespace
}  // namespace subspace::checker
