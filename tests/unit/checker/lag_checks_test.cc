#include "checker_fixture.h"

namespace subspace::checker {
namespace {

class LagTest : public CheckerTest {
 protected:
  LagTest() { options.checks_lag = true; }

  // Player 2 receives a frame `duration` after time 2000.
  void receive_after(Milliseconds duration, const std::string& frame = "") {
    advance_real_time(duration);
    receive(2, fmt::format("universe_time: {} {}", 2000 + duration.count(), frame));
  }
};

INSTANTIATE_TEST_SUITE_P(CorrectAndFaulty, LagTest, testing::Bool());

TEST_P(LagTest, NearUpdateArrivesAtOnce) {
  log_in(2, 2000);
  receive_landing(2, {get_launch()});
  const TestVersion update = update_vessel(2, 2000, 5);
  receive_after(is_faulty() ? 150ms : 50ms);
  expect_violations({"complete-view"}, {get_launch(), update});
}

TEST_P(LagTest, CorrectionArrivesWithinOneSecond) {
  log_in(2, 2001);
  receive_landing(2, {get_launch()});
  const TestVersion update = update_vessel(2, 2000, 5);
  receive_after(is_faulty() ? 1150ms : 1050ms);
  expect_violations({"complete-view"}, {get_launch(), update});
}

TEST_P(LagTest, CutViewKeepsNearestVessels) {
  settings = "max_view_size: 2";
  const TestVersion near = launch_vessel(8, is_faulty() ? 980 : 995);
  const TestVersion far = launch_vessel(9, 1000);
  log_in(2, 2000);
  receive_landing(2, {get_launch(), near}, "cut_distance_m: 1000");
  receive_after(2s, "view { left_vessel_ids: 8 cut_distance_m: 1000 " + far.to_text() + "}");
  expect_violations({"complete-view"}, {get_launch(), near, far});
}

TEST_P(LagTest, LaunchEntersCutViewAtOnce) {
  settings = "max_view_size: 2";
  const TestVersion near = launch_vessel(8, 500);
  const TestVersion far = launch_vessel(9, 1000);
  log_in(2, 2000);
  receive_landing(2, {get_launch(), near}, "cut_distance_m: 500");
  const TestVersion nearest = launch_vessel(10, 100);
  receive_after(is_faulty() ? 150ms : 50ms);
  expect_violations({"complete-view"}, {get_launch(), near, far, nearest});
}

TEST_P(LagTest, VesselEntersByMotionWithinOneSecond) {
  // It descends at 1 km/s, and is within 99% of the view radius from time 3000.
  const std::string state =
      "state { motion { body_id: 4 x_mm: 1 z_mm: 6397770000 vz_um_s: -1000000000 } }";
  call(1, "launch { stamp: 1000 vessel {" + state + "}}",
       "write { vessel_id: 8 sequence: 1 stamp: 1000 }");
  log_in(2, 2000);
  receive_landing(2, {get_launch()});
  receive_after(is_faulty() ? 2100ms : 1900ms);
  read_back(
      "versions { vessel_id: 8 sequence: 1 stamp: 1000 write_kind: WRITE_KIND_LAUNCH actor_id: 1 "
      "attributes { owner_id: 1 }" +
      state + "}");
  expect_violations({"complete-view"}, {get_launch()});
}

TEST_P(LagTest, TrackedVesselArrivesWithinOneSecond) {
  log_in(2, 2000);
  receive(2, "view { status: VIEW_STATUS_NO_FOCUS }");
  call(2, "track { vessel_ids: 7 }", "");
  receive_after(is_faulty() ? 1150ms : 1050ms);
  expect_violations({"complete-view"}, {get_launch()});
}

}  // namespace
}  // namespace subspace::checker
