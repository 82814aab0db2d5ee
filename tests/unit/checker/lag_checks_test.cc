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

std::string make_degradation(int far_lag_ms, int near_set_size, int max_view_size) {
  return fmt::format(" degradation {{ far_lag_ms: {} near_set_size: {} max_view_size: {} }}",
                     far_lag_ms, near_set_size, max_view_size);
}

// Vessel 7 + n is 100 n metres from the focus.
class DegradedViewTest : public LagTest {
 protected:
  DegradedViewTest() {
    for (int64_t index = 1; index < 40; ++index)
      launches_.push_back(launch_vessel(7 + index, 100 * index));
  }

  void land_with(ptrdiff_t vessel_count, const std::string& fields) {
    log_in(2, 2000);
    receive_landing(2, {launches_.begin(), launches_.begin() + vessel_count}, fields);
  }

  void update_neighbour(int64_t index) {
    call(1, make_update(7 + index, 2000, 100 * index), "write { sequence: 2 }");
    launches_.push_back({static_cast<uint64_t>(7 + index), 2, 2000, 100 * index});
  }

  void expect_view_violation() { expect_violations({"complete-view"}, launches_); }

 private:
  std::vector<TestVersion> launches_{get_launch()};
};

INSTANTIATE_TEST_SUITE_P(CorrectAndFaulty, DegradedViewTest, testing::Bool());

TEST_P(DegradedViewTest, FarLagIsAtMostFiveSeconds) {
  land_with(40, make_degradation(is_faulty() ? 5001 : 5000, 32, 256));
  expect_view_violation();
}

TEST_P(DegradedViewTest, NearSetHoldsAtLeastEight) {
  land_with(40, make_degradation(5000, is_faulty() ? 7 : 8, 256));
  expect_view_violation();
}

TEST_P(DegradedViewTest, CapIsAtLeast32) {
  const int size = is_faulty() ? 31 : 32;
  land_with(size, "cut_distance_m: 3100" + make_degradation(5000, 8, size));
  expect_view_violation();
}

TEST_P(DegradedViewTest, IsCompleteWithinItsCutDistance) {
  land_with(32, fmt::format("cut_distance_m: {}", is_faulty() ? 3300 : 3200) +
                    make_degradation(5000, 8, 32));
  expect_view_violation();
}

TEST_P(DegradedViewTest, HoldsItsStatedCap) {
  land_with(32, "cut_distance_m: 3100" + make_degradation(5000, 8, is_faulty() ? 34 : 32));
  expect_view_violation();
}

TEST_P(DegradedViewTest, IsCompleteOnlyForAClientThatAcceptsIt) {
  accepts_degraded_views = !is_faulty();
  land_with(40, make_degradation(5000, 32, 256));
  expect_view_violation();
}

TEST_P(DegradedViewTest, UnstatedLowerCapMakesTheViewIncomplete) {
  accepts_degraded_views = false;
  land_with(32, is_faulty() ? "cut_distance_m: 3100"
                            : "cut_distance_m: 3100 status: VIEW_STATUS_INCOMPLETE");
  expect_view_violation();
}

TEST_P(DegradedViewTest, FarUpdateArrivesWithinTheStatedLag) {
  land_with(40, make_degradation(3000, 8, 256));
  update_neighbour(20);
  receive_after(is_faulty() ? 3150ms : 3050ms);
  expect_view_violation();
}

TEST_P(DegradedViewTest, StatedNearSetArrivesAtOnce) {
  land_with(40, make_degradation(3000, 8, 256));
  update_neighbour(is_faulty() ? 7 : 8);
  receive_after(150ms);
  expect_view_violation();
}

TEST_P(DegradedViewTest, FullQualityNeedsAFreshView) {
  land_with(40, make_degradation(3000, 8, 256));
  update_neighbour(39);
  receive_after(is_faulty() ? 1150ms : 1050ms, "view {}");
  expect_view_violation();
}

TEST_P(LagTest, InferredRemovalNeedsARemovedVessel) {
  std::vector<TestVersion> retained{get_launch()};
  if (!is_faulty()) {
    call(1, "remove { vessel_id: 7 }", "write { sequence: 2 stamp: 2000 }");
    retained.push_back(
        {7, 2, 2000, 0, "write_kind: WRITE_KIND_REMOVE actor_id: 1 state_age_ms: 1000"});
  }
  receive(1, "tracked_versions { vessel_id: 7 write_kind: WRITE_KIND_REMOVE attributes {} }");
  expect_violations({"durable"}, retained, "cleanup_floor: 2000");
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
