#include "orbit/patched_conics.h"

#include <random>

#include <gmock/gmock.h>

#include "orbit/elements.h"
#include "orbit/flight_path.h"
#include "orbit/frames.h"

namespace subspace {
namespace {

using testing::HasSubstr;

const SolarSystem& get_system() { return SolarSystem::get_built_in(); }

Motion make_low_orbit() { return make_motion(kEarth, {}, {{7e6, 0, 0}, {0, 7546, 0}}); }

// 80,000 km from the Moon, heading for a point `miss_distance_m` beside its centre.
Motion make_lunar_approach(double miss_distance_m) {
  const Location location{kMoon, {{8e7, miss_distance_m, 0}, {-2000, 0, 0}}};
  return make_motion(kEarth, {}, convert_to_frame(get_system(), location, kEarth, {}));
}

Vector3 locate_from(BodyId body, const Motion& motion, UniverseTime time) {
  return convert_to_frame(get_system(), locate(get_system(), motion, time), body, time).position;
}

TEST(PatchedConicsTest, FindsTheFirstEntryOfAScan) {
  std::mt19937_64 random(1);
  const auto draw = [&](double low, double high) {
    return std::uniform_real_distribution(low, high)(random);
  };
  const double sphere_m = get_system().get_body(kMoon).sphere_of_influence_m;
  int entry_count = 0;
  for (int round = 0; round < 200; ++round) {
    const double apoapsis_m = draw(3e8, 6e8);
    const double periapsis_m = draw(7e6, 2e8);
    const OrbitalElements elements{
        .semi_major_axis_m = (apoapsis_m + periapsis_m) / 2,
        .eccentricity = (apoapsis_m - periapsis_m) / (apoapsis_m + periapsis_m),
        .inclination_deg = draw(0, 10),
        .periapsis_argument_deg = draw(0, 360)};
    const Body& earth = get_system().get_body(kEarth);
    const Motion motion = make_motion(kEarth, {}, compute_state(elements, earth.mu));
    const std::vector<Motion> legs = plan_flight(get_system(), motion, {}, 1).value();
    const UniverseTime end =
        legs.empty()
            ? UniverseTime(static_cast<int64_t>(2e3 * make_conic(earth, motion).get_period_s()))
            : legs[0].epoch;
    for (UniverseTime time; time < end; time = time + 20min)
      ASSERT_GT(norm(locate_from(kMoon, motion, time)), sphere_m - 2) << round;
    if (legs.empty()) continue;
    ++entry_count;
    EXPECT_EQ(legs[0].body, kMoon);
    EXPECT_NEAR(norm(locate_from(kMoon, legs[0], end)), sphere_m - 2, 3);
    EXPECT_LT(norm(locate_from(kMoon, legs[0], end) - locate_from(kMoon, motion, end)), 0.01);
  }
  EXPECT_GT(entry_count, 20);
}

TEST(PatchedConicsTest, CaptureBurnLeavesACircularOrbit) {
  const Motion approach = make_lunar_approach(8e6);
  const Motion arrival = plan_flight(get_system(), approach, {}, 8).value().at(0);
  const Burn capture = find_circularization_burn(get_system(), arrival).value();
  const std::vector<Motion> legs = plan_flight(get_system(), approach, {&capture, 1}, 8).value();
  ASSERT_EQ(legs.size(), 2U);
  EXPECT_EQ(legs[0], arrival);
  const Conic orbit = make_conic(get_system().get_body(kMoon), legs[1]);
  EXPECT_NEAR(orbit.get_periapsis(), orbit.get_apoapsis(), 1);
  const FlightPath path{approach, legs};
  EXPECT_EQ(path.get_motion(capture.time - 1ms), legs[0]);
  EXPECT_EQ(path.get_motion(capture.time), legs[1]);
}

TEST(PatchedConicsTest, BurnFollowsAnEscape) {
  const Motion escaping = make_motion(kEarth, {}, {{7e6, 0, 0}, {0, 0, 12e3}});
  const Burn burn{UniverseTime() + 30 * kDay, {10, 0, 0}};
  const Motion leg = plan_flight(get_system(), escaping, {&burn, 1}, 8).value().at(0);
  EXPECT_EQ(leg.body, kSun);
  const StateVector before = locate(get_system(), escaping, burn.time).state;
  const StateVector after = locate(get_system(), leg, burn.time).state;
  EXPECT_LT(norm(after.position - before.position), 0.01);
  EXPECT_LT(norm(after.velocity - before.velocity - burn.delta_v_m_s), 1e-5);
}

TEST(PatchedConicsTest, ImpactEndsThePlan) {
  const Motion approach = make_lunar_approach(0);
  const std::vector<Motion> legs = plan_flight(get_system(), approach, {}, 8).value();
  ASSERT_EQ(legs.size(), 1U);
  const Burn burn{UniverseTime() + kDay, {1, 0, 0}};
  EXPECT_TRUE(locate(get_system(), legs[0], burn.time).is_crashed);
  EXPECT_FALSE(find_circularization_burn(get_system(), legs[0]));
  EXPECT_THAT(plan_flight(get_system(), approach, {&burn, 1}, 8).status().ToString(),
              HasSubstr("crashed"));
}

TEST(PatchedConicsTest, RefusesBurnsOutOfOrderOrBeyondTheLegLimit) {
  EXPECT_TRUE(plan_flight(get_system(), make_low_orbit(), {}, 8).value().empty());
  std::vector<Burn> burns{{UniverseTime(1000), {1, 0, 0}}, {UniverseTime(2000), {1, 0, 0}}};
  EXPECT_EQ(plan_flight(get_system(), make_low_orbit(), burns, 1).status().message(),
            "the burn at time 2000 needs more than max_leg_count 1 legs");
  std::ranges::reverse(burns);
  EXPECT_THAT(plan_flight(get_system(), make_low_orbit(), burns, 8).status().ToString(),
              HasSubstr("the time must be after 2000"));
}

}  // namespace
}  // namespace subspace
