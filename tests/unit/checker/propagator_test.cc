#include "checker/propagator.h"

#include <gtest/gtest.h>

namespace subspace::checker {
namespace {

constexpr uint16_t kSun = 1;
constexpr uint16_t kEarth = 4;
constexpr double kEarthMu = 3.986004418e14;

Motion make_motion(int64_t speed_m_s) {
  return {.position = {7'000'000'000, 0, 0},
          .velocity = {100'000'000, speed_m_s * 1'000'000, 0},
          .body_id = kEarth};
}

// Leapfrog integration, as a reference that shares nothing with the closed form.
Vector integrate_position(int64_t speed_m_s, int seconds) {
  constexpr double kStep = 0.01;
  Vector position{7e6, 0, 0};
  Vector velocity{100, static_cast<double>(speed_m_s), 0};
  for (int step = 0; step < seconds * 100; ++step) {
    position = position + velocity * (kStep / 2);
    velocity = velocity - position * (kStep * kEarthMu / std::pow(position.get_length(), 3));
    position = position + velocity * (kStep / 2);
  }
  return position;
}

Location locate(const Motion& motion, int64_t time) {
  return Propagator(parse_bodies("").value()).locate(motion, 0, time);
}

// The last location at which `motion` is in flight around Earth.
Location find_last_location(const Motion& motion) {
  int64_t time = 0;
  for (int64_t step = int64_t{1} << 32; step > 0; step /= 2) {
    const Location location = locate(motion, time + step);
    if (!location.is_crashed && location.body_id == kEarth) time += step;
  }
  return locate(motion, time);
}

TEST(PropagatorTest, AgreesWithNumericalIntegration) {
  // Ellipses, both sides of the parabola, and a hyperbola.
  for (const int64_t speed : {7546, 9000, 10'671, 10'672, 15'000}) {
    const Vector position = locate(make_motion(speed), 7'000'000).state.position;
    EXPECT_LT((position - integrate_position(speed, 7000)).get_length(), 0.05) << speed;
  }
}

TEST(PropagatorTest, ThrustLapsesAfterFiveSeconds) {
  const Motion coasting = make_motion(7546);
  Motion thrusting = coasting;
  thrusting.thrust = {0, 0, 2'000'000};
  EXPECT_DOUBLE_EQ(locate(thrusting, 5000).state.position.z, 25);
  EXPECT_DOUBLE_EQ(locate(thrusting, 5001).state.position.z, 0);
}

TEST(PropagatorTest, LandedVesselRotatesWithBody) {
  const Motion motion{.position = {6'371'000'000, 0, 0}, .body_id = kEarth, .is_landed = true};
  EXPECT_NEAR(locate(motion, 86'164'000LL * 1'000'000 + 86'164'000 / 4).state.position.y, 6'371'000,
              1e-3);
}

TEST(PropagatorTest, CrashesAtSurface) {
  for (const int64_t speed : {0, 3000, 7000}) {
    EXPECT_NEAR(find_last_location(make_motion(speed)).state.position.get_length(), 6'371'002, 2);
  }
}

TEST(PropagatorTest, EscapesAtSphereOfInfluence) {
  for (const int64_t speed : {10'660, 15'000}) {
    EXPECT_NEAR(find_last_location(make_motion(speed)).state.position.get_length(), 9.25e8 - 6, 6);
  }
  const Location location = locate(make_motion(15'000), 100'000'000);
  EXPECT_EQ(location.body_id, kSun);
  EXPECT_NEAR(location.state.position.get_length(), 1.471e11, 2e9);
}

TEST(PropagatorTest, EnvelopeContainsEveryPositionOfItsMotions) {
  const Propagator propagator(parse_bodies("").value());
  Motion inclined = make_motion(7800);
  inclined.velocity[2] = 500'000'000;
  Motion thrusting = make_motion(7546);
  thrusting.thrust = {0, 0, 50'000'000};
  const Motion landed{
      .position = {5'000'000'000, 0, 4'000'000'000}, .body_id = kEarth, .is_landed = true};
  const std::array motions{make_motion(9000), inclined, thrusting, landed};
  for (const Motion& first : motions) {
    for (const Motion& second : motions) {
      const Envelope envelope =
          propagator.find_envelope(first)
              .value_or(Envelope())
              .compute_union(propagator.find_envelope(second).value_or(Envelope()));
      EXPECT_FALSE(envelope.is_near({0, 0, 1e8}, 1e8, 50'000));
      for (int64_t time = 0; time < 20'000'000; time += 5'000) {
        const Vector position = propagator.locate(second, 0, time).state.position;
        ASSERT_TRUE(envelope.is_near(position, position.get_length(), 0.01)) << time;
      }
    }
  }
  EXPECT_FALSE(propagator.find_envelope(make_motion(12'000)).has_value());
}

}  // namespace
}  // namespace subspace::checker
