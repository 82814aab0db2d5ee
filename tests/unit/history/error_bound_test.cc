#include <gtest/gtest.h>

#include "history/archive/deviation.h"
#include "history/archive/keyframe_selection.h"
#include "history/tubes/tube_fitting.h"
#include "unit/history/version_generator.h"

namespace subspace {
namespace {

class ErrorBoundTest : public testing::Test {
 protected:
  Version generate_launch() {
    return generator.make_launch(VesselId(1), generator.generate_orbit(kEarth, UniverseTime(0)),
                                 {});
  }

  // Both ends of `interval`, random times, and both sides of each motion's thrust lapse.
  std::vector<UniverseTime> sample_times(TimeInterval interval, const Motion& first,
                                         const Motion& second) {
    std::vector<UniverseTime> times = {interval.start, interval.end - 1ms};
    for (const UniverseTime epoch : {first.epoch, second.epoch}) {
      times.insert(times.end(), {epoch + kThrustDuration, epoch + kThrustDuration + 1ms});
    }
    const Milliseconds duration = interval.end - interval.start;
    for (int count = duration > 1s ? 30 : 1; count > 0; --count) {
      times.push_back(interval.start + Milliseconds(generator.generate_below(duration.count())));
    }
    std::erase_if(times, [&](UniverseTime time) { return !interval.contains(time); });
    return times;
  }

  // The sequences of the keyframes among updates that are `period` apart.
  std::vector<uint64_t> select_keyframes(const std::vector<double>& thrusts, Milliseconds period) {
    std::vector<uint64_t> sequences;
    KeyframeState state;
    Version head = generate_launch();
    for (const double thrust : thrusts) {
      const Version next = generator.make_update(
          head, generator.continue_motion(head.motion, head.stamp + period, {thrust, 0, 0}));
      if (select_keyframe(system, options, head, next, state)) sequences.push_back(head.sequence);
      head = next;
    }
    return sequences;
  }

  const SolarSystem& system = SolarSystem::get_built_in();
  HistoryOptions options;
  VersionGenerator generator{1};
};

TEST_F(ErrorBoundTest, BriefProofFailsJustBelowTheActualDeviation) {
  int proof_count = 0;
  for (int round = 0; round < 10000; ++round) {
    const Vector3 thrust = generator.generate_vector(5);
    const Motion first = generator.continue_motion(
        generator.generate_orbit(kEarth, UniverseTime(0), generator.generate_fraction() * 0.9),
        UniverseTime(1), thrust);
    const Motion second =
        generator.continue_motion(first, first.epoch + Milliseconds(generator.generate_below(4000)),
                                  thrust + generator.generate_vector(round % 2 == 0 ? 1 : 0.01));
    const UniverseTime end = second.epoch + 200ms + Milliseconds(generator.generate_below(2000));
    const StateVector left = propagate(system, first, end - 1ms);
    const StateVector right = propagate(system, second, end - 1ms);
    const Deviation actual{norm(left.position - right.position),
                           norm(left.velocity - right.velocity)};
    ASSERT_FALSE(prove_brief_deviation(system, first, second, end, {0.999 * actual.position_m, 10}))
        << round;
    ASSERT_FALSE(
        prove_brief_deviation(system, first, second, end, {25, 0.999 * actual.velocity_m_s}))
        << round;
    if (prove_brief_deviation(system, first, second, end, {25, actual.velocity_m_s + 0.2}))
      ++proof_count;
  }
  EXPECT_GT(proof_count, 8000);
}

TEST_F(ErrorBoundTest, BriefDistanceIsATightUpperBound) {
  int bound_count = 0;
  for (int round = 0; round < 10000; ++round) {
    const Motion coast = generator.generate_orbit(round % 2 == 0 ? kEarth : kMoon, UniverseTime(0),
                                                  generator.generate_fraction() * 0.7);
    const UniverseTime sample_time(static_cast<int64_t>(generator.generate_below(10'000'000)));
    const CoastSample sample{sample_time, propagate(system, coast, sample_time)};
    Motion motion =
        generator.continue_motion(coast, sample_time + Milliseconds(generator.generate_below(3000)),
                                  generator.generate_vector(generator.generate_bool(0.5) ? 5 : 0));
    motion.velocity_um_s[round % 3] += int64_t{1} << generator.generate_below(30);
    motion.position_mm[round % 2] += int64_t{1} << generator.generate_below(26);
    const TimeInterval interval{motion.epoch,
                                motion.epoch + 1ms + Milliseconds(generator.generate_below(1000))};

    const std::optional<double> bound = bound_brief_distance(system, sample, motion, interval.end);
    if (!bound) continue;
    ++bound_count;
    double max_distance_m = 0;
    for (const UniverseTime time : {interval.start, interval.end}) {
      max_distance_m = std::max(max_distance_m, norm(propagate(system, coast, time).position -
                                                     propagate(system, motion, time).position));
    }
    ASSERT_LE(max_distance_m, *bound) << round;
    ASSERT_GE(max_distance_m, *bound - 20) << round;
  }
  EXPECT_GT(bound_count, 9000);
}

TEST_F(ErrorBoundTest, DeviationBoundsEverySample) {
  int long_bound_count = 0;
  for (int round = 0; round < 10000; ++round) {
    const double eccentricity = generator.generate_bool(0.5) ? generator.generate_fraction() : 0;
    const Motion first = generator.continue_motion(
        generator.generate_orbit(kEarth, UniverseTime(0), eccentricity * 0.95), UniverseTime(1),
        generator.generate_vector(generator.generate_bool(0.3) ? 5 : 0));
    Motion second =
        generator.continue_motion(first, first.epoch + Milliseconds(generator.generate_below(8000)),
                                  generator.generate_vector(generator.generate_bool(0.3) ? 5 : 0));
    second.velocity_um_s[round % 3] += int64_t{1} << generator.generate_below(22);
    second.position_mm[round % 2] += int64_t{1} << generator.generate_below(22);
    const TimeInterval interval{
        second.epoch, second.epoch + Milliseconds(int64_t{1} << generator.generate_below(36))};

    const auto bound = bound_deviation(system, first, second, interval, {1e5, 1e3});
    if (!bound) continue;
    if (interval.end - interval.start > kDay) ++long_bound_count;
    for (const UniverseTime time : sample_times(interval, first, second)) {
      const StateVector left = propagate(system, first, time);
      const StateVector right = propagate(system, second, time);
      ASSERT_LE(norm(left.position - right.position), bound->position_m + 1e-5) << round;
      ASSERT_LE(norm(left.velocity - right.velocity), bound->velocity_m_s + 1e-8) << round;
    }
  }
  EXPECT_GT(long_bound_count, 200);
}

TEST_F(ErrorBoundTest, KeyframesStayWithinToleranceAtEveryTime) {
  Version head = generate_launch();
  KeyframeState state;
  int detail_count = 0;
  for (int round = 0; round < 100000; ++round) {
    const Version version =
        std::exchange(head, generator.make_update(head, generator.generate_next_motion(head)));
    if (select_keyframe(system, options, version, head, state)) continue;
    ++detail_count;
    for (const UniverseTime time :
         sample_times({version.stamp, head.stamp}, version.motion, *state.last_keyframe)) {
      const Location exact = locate(system, version.motion, time);
      const Location thinned = locate(system, *state.last_keyframe, time);
      ASSERT_EQ(thinned.body, exact.body);
      ASSERT_EQ(thinned.is_crashed, exact.is_crashed);
      ASSERT_LE(norm(thinned.state.position - exact.state.position), 25) << round;
      ASSERT_LE(norm(thinned.state.velocity - exact.state.velocity), 1) << round;
    }
  }
  EXPECT_GT(detail_count, 80000);
}

TEST_F(ErrorBoundTest, CoastingUpdatesAreDetailEvenDaysApart) {
  const std::vector<uint64_t> only_launch = {1};
  EXPECT_EQ(select_keyframes(std::vector(500, 0.0), 5s), only_launch);
  EXPECT_EQ(select_keyframes(std::vector(3, 0.0), kDay), only_launch);
}

TEST_F(ErrorBoundTest, EndOfBurnIsKeptHoweverWeakTheBurn) {
  EXPECT_EQ(select_keyframes({0, 1e-3, 1e-3, 1e-3, 0, 0, 0}, 200ms),
            (std::vector<uint64_t>{1, 5, 6}));
}

TEST_F(ErrorBoundTest, PlanUpdatesAreDetailUntilALegStartsOrThePlanEnds) {
  std::vector<uint64_t> sequences;
  KeyframeState state;
  Version head = generate_launch();
  // One update a second, and the start of its leg; zero for none.
  for (const int leg_s : {100, 100, 100, 4, 100, 100, 0, 0, 0}) {
    Version next =
        generator.make_update(head, generator.continue_motion(head.motion, head.stamp + 1s, {}));
    v1::VesselAttributes attributes;
    if (leg_s != 0) {
      const Motion leg = generator.generate_orbit(kMoon, UniverseTime(1000 * leg_s + 500));
      *attributes.mutable_flight_plan() = encode_legs({&leg, 1});
    }
    next.attributes = std::make_shared<const Attributes>(attributes);
    if (leg_s != 0 || head.has_legs()) next.write_kind = v1::WRITE_KIND_PLAN_UPDATE;
    if (select_keyframe(system, options, head, next, state)) sequences.push_back(head.sequence);
    head = next;
  }
  EXPECT_EQ(sequences, (std::vector<uint64_t>{1, 5, 6, 8}));
}

TEST_F(ErrorBoundTest, NegativeRetentionKeepsEveryVersion) {
  options.exact_retention = -1ms;
  EXPECT_EQ(select_keyframes({0, 0, 0}, 200ms), (std::vector<uint64_t>{1, 2, 3}));
}

TEST_F(ErrorBoundTest, FewTubesContainThePathAtEveryTime) {
  Version head = generate_launch();
  TubeState state{.head_start = head.stamp};
  size_t closed_count = 0;
  for (int round = 0; round < 50000; ++round) {
    const Version version =
        std::exchange(head, generator.make_update(head, generator.generate_next_motion(head)));
    std::vector<IndexEntry> entries;
    // A replica that has restarted has no sample.
    TubeState loaded_state{.open_tube = state.open_tube, .head_start = state.head_start};
    advance_tubes(system, version, head, loaded_state, entries);
    entries.clear();
    advance_tubes(system, version, head, state, entries);
    ASSERT_EQ(state.open_tube, loaded_state.open_tube) << round;
    closed_count += entries.size();
    if (state.open_tube) entries.push_back({head.vessel, *state.open_tube});
    for (const UniverseTime time :
         sample_times({version.stamp, head.stamp}, version.motion, version.motion)) {
      const Location exact = locate(system, version.motion, time);
      const auto contains_vessel = [&](const IndexEntry& entry) {
        const Tube& tube = entry.tube;
        return tube.interval.contains(time) && tube.reference.body == exact.body &&
               norm(propagate(system, tube.reference, time).position - exact.state.position) <=
                   tube.radius_m + 1e-3;
      };
      ASSERT_EQ(std::ranges::any_of(entries, contains_vessel), !exact.is_crashed) << round;
    }
  }
  EXPECT_LT(closed_count, 50000 / 25);
}

}  // namespace
}  // namespace subspace
