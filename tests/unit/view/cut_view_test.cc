#include <gtest/gtest.h>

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

}  // namespace
}  // namespace subspace
