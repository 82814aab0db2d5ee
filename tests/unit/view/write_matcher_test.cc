#include "scene/matching/write_matcher.h"

#include <set>

#include <gtest/gtest.h>

#include "support/simulated_machine.h"

namespace subspace {
namespace {

// The versions alternate between the two sides of an orbital plane, so the orbit of the head misses
// the scenes of half of the deferred updates by 300 m.
TEST(WriteMatcherTest, OneQueryFindsTheScenesOfAllDeferredUpdates) {
  constexpr int kUpdateCount = 10;
  const SolarSystem& system = SolarSystem::get_built_in();
  Simulation simulation(1);
  SimulatedMachine machine(simulation, "node");
  WriteMatcher matcher(machine.get_loop(), system, /*shard_count=*/1);
  const UniverseTime start(1'000'000);
  const Motion orbit = make_motion(kEarth, start, {{7e6, 0, 0}, {0, 7546, 0}});
  const auto attributes = std::make_shared<const Attributes>(v1::VesselAttributes());

  std::vector<Version> versions;
  std::set<int> met_scenes;
  for (int index = 0; index < kUpdateCount; ++index) {
    const UniverseTime stamp = start + index * 50ms;
    StateVector state = propagate(system, orbit, stamp);
    if (index > 0) state.position.z += index % 2 == 0 ? 150 : -150;
    const Motion motion = make_motion(kEarth, stamp, state);
    versions.push_back(
        {.vessel = VesselId(1), .stamp = stamp, .motion = motion, .attributes = attributes});
    matcher.add_scene({motion, 1, {stamp, stamp + 50ms}},
                      [&met_scenes, index](VesselId, UniverseTime) { met_scenes.insert(index); });
  }
  for (const Version& version : versions) matcher.add_write(version, ClusterTime(1));
  EXPECT_EQ(met_scenes.size(), 1);

  simulation.run_for(700ms);
  EXPECT_EQ(met_scenes.size(), kUpdateCount);
  EXPECT_EQ(matcher.get_query_count(), 2);
}

// Each update raises the opposite side of the orbit by 18 km and tilts its plane, so the bands of
// the burn leave their padding in every interval, and cross many shells.
TEST(WriteMatcherTest, ConfirmationFindsEachDeferredUpdateOfALongBurn) {
  const SolarSystem& system = SolarSystem::get_built_in();
  Simulation simulation(1);
  SimulatedEventLoop loop(simulation);
  WriteMatcher matcher(loop, system, /*shard_count=*/1);
  Version version{.vessel = VesselId(1),
                  .stamp = UniverseTime(1'000'000),
                  .attributes = std::make_shared<const Attributes>(v1::VesselAttributes())};
  version.motion = make_motion(kEarth, version.stamp, {{7e6, 0, 0}, {0, 7546, 0}});
  std::vector<Motion> deferred_motions;
  size_t confirmation_count = 0;
  for (int index = 0; index < 100; ++index) {
    const uint64_t query_count = matcher.get_query_count();
    simulation.run_for(100ms);
    if (matcher.get_query_count() != query_count) deferred_motions.clear();
    version.stamp = version.stamp + 100ms;
    StateVector state = propagate(system, version.motion, version.stamp);
    state.velocity = state.velocity + Vector3{0, 5, 5};
    version.motion = make_motion(kEarth, version.stamp, state);
    // The padding follows the stated thrust, which is too low in every second pair of seconds.
    version.motion.thrust_um_s2[1] = index / 20 % 2 == 0 ? 20'000'000 : 0;
    matcher.add_write(version, ClusterTime(version.stamp.value));
    if (index > 0) deferred_motions.push_back(version.motion);

    for (const Motion& motion : deferred_motions) {
      const UniverseTime time = version.stamp + 40min;
      const uint64_t key =
          matcher.add_scene({motion, 1, {time, time + 1ms}}, [](VesselId, UniverseTime) {});
      ASSERT_EQ(matcher.list_deferred_vessels({&key, 1}), std::vector{version.vessel})
          << "update " << index;
      matcher.remove_scene(key);
      ++confirmation_count;
    }
  }
  EXPECT_GT(confirmation_count, 300);
}

TEST(WriteMatcherTest, EventsThatKeepTheMotionShareAQuery) {
  Simulation simulation(1);
  SimulatedEventLoop loop(simulation);
  WriteMatcher matcher(loop, SolarSystem::get_built_in(), /*shard_count=*/1);
  const UniverseTime start(1'000'000);
  Version trade{.vessel = VesselId(1),
                .stamp = start,
                .write_kind = v1::WRITE_KIND_TRADE,
                .motion = make_motion(kEarth, start, {{7e6, 0, 0}, {0, 7546, 0}}),
                .attributes = std::make_shared<const Attributes>(v1::VesselAttributes())};
  matcher.add_scene({trade.motion, 1, {start, start + 1min}}, [](VesselId, UniverseTime) {});
  for (; trade.stamp < start + 500ms; trade.stamp = trade.stamp + 1ms)
    matcher.add_write(trade, ClusterTime(trade.stamp.value));
  EXPECT_EQ(matcher.get_query_count(), 1);
  EXPECT_EQ(matcher.list_written_vessels(ClusterTime(start.value + 400)),
            std::vector{trade.vessel});
}

}  // namespace
}  // namespace subspace
