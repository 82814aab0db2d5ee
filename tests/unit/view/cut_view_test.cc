#include <gtest/gtest.h>

#include "orbit/frames.h"
#include "test_universe.h"

namespace subspace {
namespace {

v1::Settings make_small_view_settings() {
  v1::Settings settings;
  settings.set_max_view_size(3);
  settings.set_near_set_size(2);
  return settings;
}

class CutViewTest : public testing::Test, public TestUniverse {
 protected:
  CutViewTest() : TestUniverse(1, make_small_view_settings()) {}
};

TEST_F(CutViewTest, VesselIsNearAsSoonAsTheCutMovesPastIt) {
  v1::Focus focus;
  focus.set_vessel_id(launch_nearby({}).value);
  std::vector<VesselId> vessels;
  for (int index = 1; index <= 12; ++index) vessels.push_back(launch_nearby({0, 0, 100.0 * index}));
  TestPlayer player(*this, get_time(), focus);
  ASSERT_TRUE(player.wait_for_landing());
  const auto update_all_vessels = [&] {
    for (const VesselId vessel : vessels) update_vessel(vessel, get_current_motion(vessel));
    simulation.run_for(100ms);
  };
  for (int step = 0; step < 20; ++step) update_all_vessels();

  for (size_t index = 0; index < 8; ++index) {
    update_vessel(vessels[index], make_nearby_motion({{0, 0, 5e3}, {}}, get_time()));
    update_all_vessels();
    update_all_vessels();
    const VesselId entered = vessels[index + 2];
    ASSERT_TRUE(player.view.contains(entered)) << index;
    EXPECT_EQ(player.view.at(entered), find_version(entered)) << index;
  }
}

TEST_F(CutViewTest, LandsInACrowdWithAGapBeyondTheCut) {
  const VesselId focus = launch_nearby({});
  for (int index = 1; index <= 2; ++index) launch_nearby({0, 0, 1.0 * index});
  for (int index = 0; index < 30; ++index) {
    const Vector3 position{0, 0, 2000.0 + index};
    const VesselId host = launch_nearby(position);
    write_pair(v1::WRITE_KIND_DOCK, host, launch_nearby(position), 0ms);
  }
  simulation.run_for(2s);
  TestPlayer player(*this, get_time(), make_focus(focus));
  ASSERT_TRUE(player.wait_for_landing());
  EXPECT_EQ(player.view.size(), 3);
  // Nothing is written, so any further version is fetched for a watch that was opened again.
  simulation.run_for(2s);
  const uint64_t version_count = sum_statistic(&SceneStatistics::sent_version_count);
  simulation.run_for(5s);
  EXPECT_EQ(sum_statistic(&SceneStatistics::sent_version_count), version_count);
}

TEST_F(CutViewTest, CrowdHoldsAMemberThatHasEscaped) {
  const Vector3 boundary{0, 0, system.get_body(kMoon).sphere_of_influence_m};
  const VesselId escaped =
      launch_vessel(make_motion(kMoon, get_time(), {boundary - Vector3{0, 0, 10}, {0, 20, 1}}));
  // By then the vessel is inside the sphere again, kilometres from the orbit that it left.
  const UniverseTime time = get_time() + 2h;
  const Location location = locate(system, find_version(escaped)->motion, time);
  ASSERT_EQ(location.body, kEarth);
  const StateVector state = convert_to_frame(system, location, kMoon, time);
  std::vector<VesselId> vessels;
  for (int index = 1; index <= 40; ++index) {
    const Vector3 position = state.position + Vector3{0, 0, 1.0 * index};
    vessels.push_back(launch_vessel(make_motion(kMoon, time, {position, state.velocity})));
  }
  TestPlayer player(*this, time, make_focus(vessels[0]));
  ASSERT_TRUE(player.wait_for_landing());
  EXPECT_TRUE(player.view.contains(escaped));
}

TEST_F(CutViewTest, NoFocusComesWithAllDeparturesWhileATradeIsWithheld) {
  const Motion descent = make_motion(kEarth, get_time(), {{6.4e6, 0, 0}, {-1000, 10, 0}});
  const VesselId ship = launch_vessel(descent);
  for (int index = 1; index <= 4; ++index) {
    launch_vessel(make_motion(kEarth, get_time(), {{6.4e6 + 2e3 * index, 0, 0}, {-1000, 10, 0}}));
  }
  const VesselId partner = launch_nearby({});
  write_pair(v1::WRITE_KIND_TRADE, ship, partner, 10ms);
  simulation.run_for(1s);
  TestPlayer player(*this, get_time(), make_focus(ship));
  const auto has_no_focus = [&] { return player.last_update.status() == v1::VIEW_STATUS_NO_FOCUS; };
  // Until shortly before the tick that detects the crash.
  simulation.run_for(predict_crash_time(system, descent) - get_time() + 150ms);
  ASSERT_EQ(player.view.size(), 3);

  // The trade is withheld until all tracked vessels are fetched.
  for (size_t index = 0; index < kShardCount; ++index) set_node_paused(index, true);
  player.viewer->set_tracked_vessels(std::array{ship, partner});
  player.receive_frame();
  ASSERT_TRUE(simulation.run_until(has_no_focus, 850ms));
  EXPECT_TRUE(player.view.empty());
  EXPECT_TRUE(player.tracked.empty());

  for (size_t index = 0; index < kShardCount; ++index) set_node_paused(index, false);
  EXPECT_TRUE(simulation.run_until([&] { return player.tracked.size() == 2; }, 5s));
}

TEST(CrowdEventTest, LiveEventOfAFarMemberDoesNotWaitForATick) {
  v1::Settings settings;
  settings.set_max_view_size(16);
  settings.set_near_set_size(1);
  TestUniverse universe(1, settings);
  const VesselId focus = universe.launch_nearby({});
  std::vector<VesselId> far_vessels;
  for (int index = 1; index <= 140; ++index) {
    const VesselId vessel = universe.launch_nearby({0, 0, index < 16 ? 300.0 * index : 5e3});
    if (index < 16) far_vessels.push_back(vessel);
  }
  TestPlayer player(universe, universe.get_time(), make_focus(focus));
  ASSERT_TRUE(player.wait_for_landing());
  for (; far_vessels.size() > 8; far_vessels.pop_back()) {
    for (int step = 0; step < 20; ++step) {
      for (const VesselId vessel : far_vessels)
        universe.update_vessel(vessel, universe.get_current_motion(vessel));
      universe.simulation.run_for(100ms);
    }
    const VesselId removed = far_vessels.back();
    ASSERT_TRUE(player.view.contains(removed));
    universe.commit_version(universe.make_next_version(removed, v1::WRITE_KIND_REMOVE));
    universe.simulation.run_for(150ms);
    EXPECT_FALSE(player.view.contains(removed)) << far_vessels.size();
  }
}

}  // namespace
}  // namespace subspace
