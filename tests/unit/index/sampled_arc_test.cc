#include "index/sampled_arc.h"

#include <gtest/gtest.h>

#include "tube_generator.h"

namespace subspace {
namespace {

const SolarSystem& solar_system = SolarSystem::get_built_in();

TEST(SampledArc, KeepsEveryOrbitThatComesWithinTheDistance) {
  TubeGenerator generator(1);
  for (int index = 0; index < 100'000; ++index) {
    const PreparedTube tube(solar_system, generator.draw_query());
    const TimeInterval interval = tube.get_tube().interval;
    const UniverseTime time =
        interval.start +
        Milliseconds(generator.draw_integer((interval.end - interval.start).count()));
    const StateVector state = tube.get_state(time);
    const double distance_m = generator.draw_log_uniform(1, 1e5);
    // At the arc's speed, with any deviation from its direction; then moved along that orbit.
    const Vector3 deviation =
        generator.draw_vector(generator.draw_log_uniform(1e-4, 2) * (norm(state.velocity) + 1));
    Motion other = make_motion(
        tube.get_body().id, time,
        {state.position + generator.draw_vector(distance_m), state.velocity + deviation});
    const UniverseTime epoch = time + generator.draw_duration(1ms, 1h);
    other = make_motion(other.body, epoch, propagate(solar_system, other, epoch));
    const double gap_m = norm(propagate(solar_system, other, time).position - state.position);
    ASSERT_TRUE(SampledArc(tube, interval).may_meet_orbit(other, gap_m + kContactToleranceM))
        << "case " << index;
  }
}

TEST(SampledArc, RulesOutAnOrbitThatCrossesAtAnotherAltitude) {
  const double radius_m = 7e6;
  const double speed_m_s = std::sqrt(solar_system.get_body(kEarth).mu / radius_m);
  const UniverseTime time = UniverseTime() + 1h;
  const TimeInterval interval{time - 100s, time + 140s};
  const Motion own = make_motion(kEarth, time, {{radius_m, 0, 0}, {0, speed_m_s, 0}});
  const SampledArc arc(PreparedTube(solar_system, {own, 0, interval}), interval);
  const Motion other = make_motion(kEarth, time, {{radius_m + 3000, 0, 0}, {0, 0, speed_m_s}});
  EXPECT_FALSE(arc.may_meet_orbit(other, 2900));
  EXPECT_TRUE(arc.may_meet_orbit(other, 3000));
}

}  // namespace
}  // namespace subspace
