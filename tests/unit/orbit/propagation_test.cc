#include "orbit/propagation.h"

#include <algorithm>
#include <bit>
#include <fstream>
#include <random>
#include <sstream>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "orbit/elementary.h"
#include "orbit/elements.h"
#include "orbit/trajectory.h"

namespace subspace {
namespace {

using testing::HasSubstr;

constexpr Milliseconds kYear = 365 * kDay;
const SolarSystem& solar_system = SolarSystem::get_built_in();
const Body& earth = solar_system.get_body(kEarth);

Motion make_low_orbit() { return make_motion(kEarth, {}, {{7e6, 1e5, -2e5}, {100, 7000, 3000}}); }

// Components are spread over all binary magnitudes, and are often zero. Only integer arithmetic
// is used, so the sequence is the same on every platform.
Motion generate_extreme_motion(std::mt19937_64& random) {
  const auto generate_component = [&](int bit_count) -> int64_t {
    const int64_t value = static_cast<int64_t>(random()) >> (64 - bit_count);
    return random() % 3 == 0 ? 0 : value >> random() % bit_count;
  };
  Motion motion;
  do {
    motion.body = BodyId(1 + random() % solar_system.get_bodies().size());
    motion.epoch = UniverseTime(generate_component(63));
    for (int64_t& component : motion.position_mm) component = generate_component(61);
    for (int64_t& component : motion.velocity_um_s) component = generate_component(43);
    motion.thrust_um_s2[0] = static_cast<int32_t>(generate_component(32));
  } while (!validate_motion(solar_system, motion).ok());
  return motion;
}

UniverseTime generate_later_time(std::mt19937_64& random, UniverseTime epoch) {
  const uint64_t elapsed = random() >> 2;
  return std::min(epoch + Milliseconds(elapsed >> random() % 62), kMaxUniverseTime);
}

TEST(Elementary, AgreesWithLibm) {
  for (double value = -3; value < 3; value += 0.00137) {
    EXPECT_NEAR(make_rotation(value).sine, std::sin(kTwoPi * value), 1e-14);
    EXPECT_NEAR(make_rotation(value).cosine, std::cos(kTwoPi * value), 1e-14);
    EXPECT_NEAR(compute_atan2(std::sin(value), std::cos(value)), value, 1e-14);
    EXPECT_NEAR(compute_asinh(std::sinh(10 * value)), 10 * value, 1e-13);
  }
}

TEST(Propagation, MatchesReferenceVectors) {
  std::ifstream file("../shared/data/kepler-vectors.csv");
  if (!file) GTEST_SKIP() << "kepler-vectors.csv is absent";
  std::string line;
  std::getline(file, line);
  int row_count = 0;
  for (; std::getline(file, line); ++row_count) {
    std::ranges::replace(line, ',', ' ');
    std::istringstream row(line.substr(line.find(' ')));
    Motion motion{.body = kEarth};
    for (int64_t& component : motion.position_mm) row >> component;
    for (int64_t& component : motion.velocity_um_s) row >> component;
    int64_t elapsed_ms = 0;
    Vector3 position;
    Vector3 velocity;
    ASSERT_TRUE(row >> elapsed_ms >> position.x >> position.y >> position.z >> velocity.x >>
                velocity.y >> velocity.z);
    for (const int year : {0, 1'000'000}) {
      motion.epoch = UniverseTime() + year * kYear;
      const StateVector state =
          propagate(solar_system, motion, motion.epoch + Milliseconds(elapsed_ms));
      EXPECT_LT(norm(state.position - position), 1e-4) << line;
      EXPECT_LT(norm(state.velocity - velocity), 2e-6) << line;
    }
  }
  EXPECT_EQ(row_count, 153);
}

TEST(Propagation, StaysWithinAMillimetreAfterAMillionYears) {
  // Solved from Kepler's equation with mpmath at 60 digits.
  const Vector3 expected{1303620.770155, 6542529.365733, 2761947.580291};
  const UniverseTime time = UniverseTime() + 1'000'000 * kYear;
  EXPECT_LT(norm(propagate(solar_system, make_low_orbit(), time).position - expected), 1e-3);
}

TEST(Propagation, ReturnsToTheInitialStateBackward) {
  const Motion motion = make_low_orbit();
  const UniverseTime time(10'000'000);
  const Motion later = make_motion(kEarth, time, propagate(solar_system, motion, time));
  EXPECT_LT(norm(propagate(solar_system, later, {}).position - Vector3{7e6, 1e5, -2e5}), 0.1);
}

TEST(Propagation, AddsThrustForFiveSecondsOnly) {
  const Motion coasting = make_low_orbit();
  Motion thrusting = coasting;
  thrusting.thrust_um_s2 = {0, 0, 20'000'000};
  for (const auto [time_ms, offset_m, delta_v] :
       {std::array{-1000, 0, 0}, {0, 0, 0}, {1000, 10, 20}, {5000, 250, 100}, {5001, 0, 0}}) {
    const StateVector base = propagate(solar_system, coasting, UniverseTime(time_ms));
    const StateVector state = propagate(solar_system, thrusting, UniverseTime(time_ms));
    EXPECT_NEAR(state.position.z - base.position.z, offset_m, 1e-6);
    EXPECT_NEAR(state.velocity.z - base.velocity.z, delta_v, 1e-6);
  }
}

TEST(Propagation, RotatesLandedVesselsWithTheBody) {
  const Vector3 site = get_surface_position(earth, 0, 0);
  const Motion motion = make_landed_motion(kEarth, UniverseTime(12345), site);
  const Milliseconds period = 86164s;
  const UniverseTime time = UniverseTime() + 366'000'000 * period + period / 4;
  const StateVector state = propagate(solar_system, motion, time);
  EXPECT_LT(norm(state.position - Vector3{0, earth.radius_m, 0}), 1e-6);
  EXPECT_LT(norm(state.velocity - Vector3{-464.58, 0, 0}), 0.01);
  EXPECT_LT(norm(to_body_fixed(earth, time, state.position) - site), 1e-6);
}

TEST(Propagation, BuildsStatesFromElements) {
  const StateVector state = compute_state({1e7, 0.2, 90, 90, 90, 180}, earth.mu);
  EXPECT_LT(norm(state.position - Vector3{0, 0, -1.2e7}), 1e-5);
  EXPECT_LT(norm(state.velocity - Vector3{0, std::sqrt(earth.mu * 0.8 / 1.2e7), 0}), 1e-8);
}

TEST(Propagation, IsFiniteAndEqualToThePreparedFormForEveryValidState) {
  std::mt19937_64 random(1);
  for (int iteration = 0; iteration < 200'000; ++iteration) {
    const Motion motion = generate_extreme_motion(random);
    const UniverseTime time = generate_later_time(random, motion.epoch);
    const StateVector state = propagate(solar_system, motion, time);
    ASSERT_TRUE(std::isfinite(norm(state.position) + norm(state.velocity))) << iteration;
    ASSERT_EQ(state, Propagator(solar_system, motion).get_state(time)) << iteration;
    const Location location = locate(solar_system, motion, time);
    ASSERT_TRUE(std::isfinite(norm(location.state.position))) << iteration;
    ASSERT_EQ(location, Trajectory(solar_system, motion).locate(time)) << iteration;
    ASSERT_GT(predict_trajectory_end(solar_system, motion).time, motion.epoch) << iteration;
  }
}

// Stored history is delta-coded against propagated states, so a different digest means that this
// build can neither read existing data nor share a cluster with other builds.
TEST(Propagation, IsBitIdenticalAcrossBuilds) {
  std::mt19937_64 random(2);
  uint64_t digest = 0;
  for (int iteration = 0; iteration < 20'000; ++iteration) {
    const Motion motion = generate_extreme_motion(random);
    const UniverseTime time = generate_later_time(random, motion.epoch);
    const auto [position, velocity] = locate(solar_system, motion, time).state;
    for (const double value : {position.x, position.y, position.z, velocity.x}) {
      digest = std::rotl(digest, 7) * 31 + std::bit_cast<uint64_t>(value);
    }
  }
  EXPECT_EQ(digest, 8876915446400540850U);
}

TEST(Validation, NamesTheParameterTheValueAndTheLimit) {
  const auto get_error = [](const Motion& motion) {
    return validate_motion(solar_system, motion).ToString();
  };
  EXPECT_EQ(get_error(make_low_orbit()), "OK");
  EXPECT_THAT(get_error({}), HasSubstr("body 0 is outside the range 1 to 18"));
  EXPECT_THAT(get_error({.epoch = UniverseTime(-1), .body = kEarth}), HasSubstr("stamp -1"));
  EXPECT_THAT(get_error({.body = kEarth}), HasSubstr("position is 0 m from the centre of Earth"));
  EXPECT_THAT(get_error(make_landed_motion(kEarth, {}, {8e6, 0, 0})),
              HasSubstr("outside the range 5733900 to 7008100 m"));
  EXPECT_THAT(get_error(make_motion(kEarth, {}, {{7e6, 0, 0}, {4e6, 0, 0}})),
              HasSubstr("velocity 4000000 m/s exceeds the limit 3000000 m/s"));
}

TEST(GrazingEscapeTest, NearlyCircularOrbitEscapesAtTheExactMillisecond) {
  // The eccentricity is 5.7e-7, and the apoapsis is 10 m outside the sphere of influence. The
  // expected time is from Kepler's equation, with the elements computed to 50 digits.
  const Motion motion{.position_mm = {2'495'066'718, 66'152'934'669, 49'516},
                      .velocity_um_s = {-271'947'156, 10'256'779, 0},
                      .body = kMoon};
  EXPECT_NEAR(predict_trajectory_end(SolarSystem::get_built_in(), motion).time.value, 958'935'963,
              1);
}

}  // namespace
}  // namespace subspace
