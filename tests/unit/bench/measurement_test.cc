#include <cmath>

#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "bench/plan.h"
#include "bench/report.h"
#include "bench/update_tag.h"
#include "bench/view_decoder.h"
#include "bench/view_meter.h"
#include "client/requests.h"

namespace subspace::bench {
namespace {

TEST(HistogramTest, QuantileIsAnUpperBoundWithinFourPercent) {
  for (uint64_t value = 0; value < Histogram::kInfinity; value += value / 7 + 1) {
    Histogram histogram;
    histogram.add_sample(value);
    ASSERT_GE(histogram.get_quantile(0.5), value);
    ASSERT_LE(histogram.get_quantile(0.5), value * 1.04);
  }
}

TEST(HistogramTest, InfiniteSamplesDetermineTheTail) {
  Histogram histogram;
  for (int index = 0; index < 100; ++index) histogram.add_sample(index < 98 ? 10 : UINT64_MAX);
  EXPECT_EQ(histogram.get_quantile(0.98), 10);
  EXPECT_EQ(histogram.get_quantile(0.99), INFINITY);
}

TEST(ClusterTimeEstimatorTest, UsesTheFastestRecentFrame) {
  const MonotonicTime origin(1h);
  ClusterTimeEstimator estimator;
  estimator.add_sample(ClusterTime(100), origin + 101ms);
  estimator.add_sample(ClusterTime(200), origin + 280ms);
  EXPECT_EQ(estimator.to_monotonic_time(ClusterTime(500)), origin + 501ms);
  estimator.add_sample(ClusterTime(300), origin + 10s + 300ms);
  EXPECT_EQ(estimator.to_monotonic_time(ClusterTime(500)), origin + 10s + 500ms);
  estimator.add_round_trip(3ms);
  estimator.add_round_trip(9ms);
  EXPECT_EQ(estimator.to_monotonic_time(ClusterTime(500)), origin + 10s + 497ms);
}

class ViewMeterTest : public testing::Test {
 protected:
  static constexpr MonotonicTime kOrigin{1h};
  static constexpr SubspaceId kViewerSubspace{1'000'000};

  ViewMeterTest() {
    cluster_time_.add_sample(ClusterTime(0), kOrigin);
    deliver_version(1, 0s, 0s, 0s);
  }

  // `send_time` and `receive_time` are cluster times. The writer is `lead` ahead of the viewer.
  void deliver_version(uint64_t sequence, Milliseconds lead, Milliseconds send_time,
                       Milliseconds receive_time, uint8_t repeated_stamp_count = 0,
                       const v1::ViewUpdate& other_fields = {}) {
    const SubspaceId writer_subspace(kViewerSubspace.value + lead.count());
    v1::ViewUpdate update;
    v1::VesselVersion& version = *update.add_versions();
    version.set_vessel_id(7);
    version.set_sequence(sequence);
    version.set_stamp(writer_subspace.value + send_time.count());
    if (sequence == 1) version.mutable_attributes();
    *version.mutable_state() = make_vessel_state(make_motion_at(100));
    version.mutable_state()->mutable_payload()->resize(128);
    UpdateTag(kOrigin + send_time, 50ms, writer_subspace, repeated_stamp_count)
        .write_to(*version.mutable_state()->mutable_payload());
    write_writer_index(0, *version.mutable_state()->mutable_payload());
    update.MergeFrom(other_fields);
    v1::ServerFrame frame;
    *frame.mutable_view() = update;
    StackMessage<v1::ServerFrame> storage;
    ASSERT_TRUE(decoder_.decode_frame(frame.SerializeAsString(), storage).ok());
    view_meter_.measure_update(
        update, decoding_.versions,
        {kOrigin + receive_time, UniverseTime(kViewerSubspace.value) + receive_time,
         kViewerSubspace, VesselId(1), make_motion_at(0), 32});
  }

  void acknowledge_update(uint64_t sequence, Milliseconds lead, Milliseconds time) {
    const SubspaceId subspace(kViewerSubspace.value + lead.count());
    shared_.get_acknowledged_updates()[0].add_update(
        VesselId(7), {sequence, UniverseTime(subspace.value) + time, kOrigin + time, subspace});
  }

  // A degraded view in which 8 vessels move at the focus.
  static v1::ViewUpdate make_degraded_update() {
    v1::ViewUpdate update;
    update.mutable_degradation()->set_far_lag_ms(5000);
    update.mutable_degradation()->set_near_set_size(8);
    for (uint64_t id = 100; id < 108; ++id) {
      v1::VesselVersion& version = *update.add_versions();
      version.set_vessel_id(id);
      version.set_sequence(2);
      version.set_stamp(kViewerSubspace.value);
      *version.mutable_state() = make_vessel_state(make_motion_at(0));
    }
    return update;
  }

  static Motion make_motion_at(double offset_m) {
    return make_landed_motion(kEarth, UniverseTime(), {6'371'000, offset_m, 0});
  }

  ViewMeter& get_view_meter() { return view_meter_; }

  uint64_t get_infinite_count(Wait wait) const { return get_histogram(wait).get_infinite_count(); }

  const Histogram& get_histogram(Wait wait) const {
    return shared_.get_statistics(0, shared_.get_warmup_index())[0].waits[wait];
  }

  void expect_wait(Wait wait, uint64_t expected_count, double expected_max_ms) const {
    const Histogram& histogram = get_histogram(wait);
    EXPECT_EQ(histogram.get_count(), expected_count);
    EXPECT_NEAR(histogram.get_quantile(1) / 1e3, expected_max_ms, expected_max_ms * 0.04);
  }

 private:
  SharedState shared_{Scenario{.cohorts = {Cohort()}}, 1, 1};
  Meter meter_{shared_, 0, 0};
  ClusterTimeEstimator cluster_time_;
  DecodingWorkspace decoding_{/*computes_digests=*/false};
  ViewDecoder decoder_{decoding_};
  ViewMeter view_meter_{meter_, cluster_time_};
};

TEST_F(ViewMeterTest, CoalescedUpdatesWaitForTheNewerOne) {
  deliver_version(2, 0s, 1000ms, 1020ms);
  deliver_version(5, 0s, 1150ms, 1170ms);
  expect_wait(Wait::kUpdateDelivery, 4, 120);
}

TEST_F(ViewMeterTest, CoalescedUpdatesAreNoOlderThanThePreviousVersion) {
  deliver_version(2, 0s, 1000ms, 1020ms);
  deliver_version(13, 0s, 1100ms, 1120ms);
  expect_wait(Wait::kUpdateDelivery, 12, 120);
}

TEST_F(ViewMeterTest, ReplayCountsFromWhenTheViewerPassesTheStamp) {
  deliver_version(2, 10s, 1s, 11s + 30ms);
  expect_wait(Wait::kReplay, 1, 30);
  expect_wait(Wait::kCorrection, 0, 0);
}

TEST_F(ViewMeterTest, ReplayCountsSkippedUpdatesUnlessTheirSuccessorHasTheSameStamp) {
  deliver_version(2, 10s, 1000ms, 11'030ms, 250);
  deliver_version(33, 10s, 1200ms, 11'230ms, 24);
  expect_wait(Wait::kReplay, 2, 30);
  deliver_version(46, 10s, 1400ms, 11'430ms, 34);
  expect_wait(Wait::kReplay, 5, 130);
}

TEST_F(ViewMeterTest, LiveDeliveryCountsSkippedUpdatesWithTheSameStamp) {
  deliver_version(2, 0s, 1000ms, 1020ms);
  deliver_version(5, 0s, 1150ms, 1170ms, 2);
  expect_wait(Wait::kUpdateDelivery, 4, 120);
}

TEST_F(ViewMeterTest, CorrectionCountsFromTheSend) {
  deliver_version(2, -10s, 1s, 1s + 70ms);
  expect_wait(Wait::kCorrection, 1, 70);
  expect_wait(Wait::kReplay, 0, 0);
}

TEST_F(ViewMeterTest, UpdatesThatNeverArriveAreInfiniteOnce) {
  acknowledge_update(4, 0s, 1s);
  get_view_meter().expire_deliveries(kOrigin + kDeliveryTimeout);
  EXPECT_EQ(get_infinite_count(Wait::kUpdateDelivery), 0);
  get_view_meter().expire_deliveries(kOrigin + 1s + kDeliveryTimeout);
  EXPECT_EQ(get_infinite_count(Wait::kUpdateDelivery), 3);
  deliver_version(4, 0s, 1s, 12s);
  get_view_meter().abandon_deliveries(kOrigin + 20s);
  EXPECT_EQ(get_histogram(Wait::kUpdateDelivery).get_count(), 3);
}

TEST_F(ViewMeterTest, EndOfViewAbandonsOnlyOverdueReplays) {
  acknowledge_update(2, 20s, 1s);
  acknowledge_update(3, 20s, 3s);
  get_view_meter().abandon_deliveries(kOrigin + 23s);
  EXPECT_EQ(get_infinite_count(Wait::kReplay), 1);
}

TEST_F(ViewMeterTest, LandingAfterReconnectionEndsTheWaitsOfTheOldView) {
  v1::ViewUpdate landing;
  landing.set_is_landing(true);
  deliver_version(61, 0s, 3000ms, 3020ms, 0, landing);
  expect_wait(Wait::kUpdateDelivery, 60, 2970);
}

TEST_F(ViewMeterTest, DegradedViewOwesOnlyItsStatedNearSet) {
  deliver_version(1, 0s, 0s, 0s, 0, make_degraded_update());
  deliver_version(2, 0s, 1s, 5s, 0, make_degraded_update());
  acknowledge_update(3, 0s, 2s);
  get_view_meter().abandon_deliveries(kOrigin + 9s);
  expect_wait(Wait::kUpdateDelivery, 0, 0);
}

struct ReportTest : testing::Test {
  nlohmann::json make_json() const {
    return nlohmann::json::parse(make_report(plan.scenario, 1, shared, result).json);
  }

  // The segments are [0, 30), [30, 35) after the fault, and [35, 60).
  Plan plan{
      .scenario = {.cohorts = {{.name = "players"}, {.name = "flooders", .is_measured = false}},
                   .faults = {{.at_s = 30}}}};
  SharedState shared{plan.scenario, 1, 1};
  Meter meter{shared, 0, 0};
  RunResult result{.samples = std::vector<Sample>(61), .check = checker::CheckResult()};
};

TEST_F(ReportTest, WorstWindowExcludesFaultsAndUnmeasuredCohorts) {
  Meter flooder_meter(shared, 0, 1);
  flooder_meter.select_segment(2);
  flooder_meter.record_infinite_wait(Wait::kUpdateAck);
  meter.select_segment(0);
  for (int index = 0; index < 10'000; ++index) meter.record_wait(Wait::kUpdateAck, 2ms);
  meter.select_segment(1);
  meter.record_wait(Wait::kUpdateAck, 2s);
  EXPECT_EQ(make_json()["latency_ms"]["update_ack"]["is_met"], true);

  meter.select_segment(2);
  meter.record_wait(Wait::kUpdateAck, 40ms);
  const nlohmann::json wait = make_json()["latency_ms"]["update_ack"];
  EXPECT_NEAR(wait["p99"], 2, 0.1);
  EXPECT_NEAR(wait["worst_window_p99"], 40, 2);
  EXPECT_EQ(wait["is_met"], false);
}

TEST_F(ReportTest, PhaseHasItsOwnLimitsAndLabelSumsItsCohorts) {
  plan.scenario.phases = {{"before", 0}, {"overloaded", 35, 2}};
  for (size_t cohort_index = 0; cohort_index < 2; ++cohort_index) {
    plan.scenario.cohorts[cohort_index].label = "all";
    Meter cohort_meter(shared, 0, cohort_index);
    for (const size_t segment_index : {0, 2}) {
      cohort_meter.select_segment(segment_index);
      cohort_meter.record_wait(Wait::kUpdateAck, 40ms);
    }
  }
  const nlohmann::json phases = make_json()["phases"];
  EXPECT_EQ(phases["before"]["labels"]["all"]["latency_ms"]["update_ack"]["is_met"], false);
  const nlohmann::json& wait = phases["overloaded"]["labels"]["all"]["latency_ms"]["update_ack"];
  EXPECT_EQ(wait["is_met"], true);
  EXPECT_EQ(wait["count"], 2);
}

TEST_F(ReportTest, DegradedViewShareExcludesFaultsAndBytesArePerOnlinePlayer) {
  for (const size_t segment_index : {0, 1}) {
    meter.select_segment(segment_index);
    meter.add_state_duration(BotState::kOnline, 5s);
    meter.add_state_duration(BotState::kViewing, 4s);
    meter.add_state_duration(BotState::kViewDegraded, segment_index == 0 ? 1s : 3s);
    meter.add_count(Counter::kReceivedBytes, 4000);
  }
  const nlohmann::json report = make_json();
  EXPECT_EQ(report["degraded_view_share"], 0.25);
  EXPECT_EQ(report["degraded_view_share_with_faults"], 0.5);
  EXPECT_EQ(report["bytes_per_player_second"], 800);
}

TEST_F(ReportTest, VerdictFailsOnViolationOrBotLag) {
  EXPECT_TRUE(make_report(plan.scenario, 1, shared, result).verdict.ok());
  result.check->violation_count = 1;
  EXPECT_FALSE(make_report(plan.scenario, 1, shared, result).verdict.ok());
  result.check.reset();
  EXPECT_TRUE(make_json()["violation_count"].is_null());
  meter.select_segment(0);
  meter.record_lag(1s);
  EXPECT_FALSE(make_report(plan.scenario, 1, shared, result).verdict.ok());
}

}  // namespace
}  // namespace subspace::bench
