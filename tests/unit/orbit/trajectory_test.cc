#include "orbit/trajectory.h"

#include <random>

#include <gtest/gtest.h>

namespace subspace {
namespace {

const SolarSystem& solar_system = SolarSystem::get_built_in();
const Body& earth = solar_system.get_body(kEarth);

double get_distance(const Motion& motion, UniverseTime time) {
  return norm(propagate(solar_system, motion, time).position);
}

TEST(Trajectory, RadialFallTakesTheAnalyticTime) {
  const double start = 2 * earth.radius_m;
  const Motion motion = make_motion(kEarth, {}, {{start, 0, 0}, {}});
  const double expected_s =
      std::sqrt(start * start * start / (2 * earth.mu)) * (0.5 + std::acos(std::sqrt(0.5)));
  const TrajectoryEnd trajectory_end = predict_trajectory_end(solar_system, motion);
  EXPECT_EQ(trajectory_end.kind, TrajectoryEnd::Kind::kImpact);
  EXPECT_EQ(trajectory_end.time.value, static_cast<int64_t>(expected_s * 1000) + 1);
  EXPECT_FALSE(locate(solar_system, motion, trajectory_end.time - 1ms).is_crashed);
  EXPECT_TRUE(locate(solar_system, motion, trajectory_end.time).is_crashed);
  EXPECT_EQ(locate(solar_system, motion, trajectory_end.time + kDay),
            locate(solar_system, motion, trajectory_end.time));
}

TEST(Trajectory, ThrustPostponesImpact) {
  Motion motion = make_motion(kEarth, {}, {{earth.radius_m, 0, 0}, {0, 465, 0}});
  EXPECT_EQ(predict_crash_time(solar_system, motion), UniverseTime(1));
  motion.thrust_um_s2 = {15'000'000, 0, 0};
  EXPECT_EQ(predict_crash_time(solar_system, motion), UniverseTime(5001));
}

TEST(Trajectory, AscentBelowTheRadiusCrashesAtItsApoapsis) {
  const Motion motion = make_motion(kEarth, {}, {{earth.radius_m - 1000, 0, 0}, {98.2, 0, 0}});
  EXPECT_NEAR(predict_crash_time(solar_system, motion).value, 10'000, 20);
}

TEST(Trajectory, StableOrbitsAndLandedVesselsNeverCrash) {
  for (const Motion& motion : {make_motion(kEarth, {}, {{7e6, 0, 0}, {0, 7546, 0}}),
                               make_motion(kSun, {}, {{1e11, 0, 0}, {0, 1e5, 0}}),
                               make_landed_motion(kEarth, {}, {6.37e6, 0, 0})}) {
    EXPECT_EQ(predict_trajectory_end(solar_system, motion).kind, TrajectoryEnd::Kind::kStable);
    EXPECT_EQ(predict_crash_time(solar_system, motion), kEndOfTime);
  }
}

TEST(Trajectory, EscapesContinuouslyThroughTwoSpheresOfInfluence) {
  const Motion motion = make_motion(kMoon, {}, {{2e6, 0, 0}, {0, 0, 6000}});
  const UniverseTime escape_time = predict_trajectory_end(solar_system, motion).time;
  EXPECT_EQ(locate(solar_system, motion, escape_time - 1ms).body, kMoon);
  const Location escaped = locate(solar_system, motion, escape_time);
  EXPECT_EQ(escaped.body, kEarth);
  const Body& moon = solar_system.get_body(kMoon);
  const Vector3 moon_position = propagate(solar_system, moon.orbit, escape_time).position;
  EXPECT_NEAR(norm(escaped.state.position - moon_position), moon.sphere_of_influence_m, 10);
  EXPECT_EQ(locate(solar_system, motion, escape_time + 30 * kDay).body, kSun);
}

TEST(Trajectory, TrajectoryEndIsTheFirstCrossingThatSamplingFinds) {
  std::mt19937_64 random(3);
  std::normal_distribution<double> normal;
  const auto generate_vector = [&] {
    return Vector3{normal(random), normal(random), normal(random)};
  };
  std::array<int, 3> kind_counts{};
  for (int iteration = 0; iteration < 3000; ++iteration) {
    const Vector3 position = generate_vector() * (iteration % 2 ? 1e7 : 1e8);
    if (norm(position) < earth.radius_m) continue;
    const Vector3 velocity = generate_vector() * std::sqrt(0.5 * earth.mu / norm(position));
    const Motion motion = make_motion(kEarth, {}, {position, velocity});
    const TrajectoryEnd trajectory_end = predict_trajectory_end(solar_system, motion);
    ++kind_counts[static_cast<int>(trajectory_end.kind)];
    const int64_t last_ms = trajectory_end.kind == TrajectoryEnd::Kind::kStable
                                ? 10'000'000'000
                                : trajectory_end.time.value - 1;
    for (int sample = 0; sample <= 100; ++sample) {
      const double distance = get_distance(motion, UniverseTime(last_ms * sample / 100));
      ASSERT_GT(distance, earth.radius_m - 1e-3) << iteration;
      ASSERT_LT(distance, earth.sphere_of_influence_m + 1e-3) << iteration;
    }
    if (trajectory_end.kind == TrajectoryEnd::Kind::kImpact) {
      ASSERT_LT(get_distance(motion, trajectory_end.time), earth.radius_m + 1e-3) << iteration;
    } else if (trajectory_end.kind == TrajectoryEnd::Kind::kEscape) {
      ASSERT_GT(get_distance(motion, trajectory_end.time), earth.sphere_of_influence_m - 1e-3)
          << iteration;
    }
  }
  for (const int count : kind_counts) EXPECT_GT(count, 100);
}

}  // namespace
}  // namespace subspace
