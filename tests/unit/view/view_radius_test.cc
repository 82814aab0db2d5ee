#include <gmock/gmock.h>

#include "test_universe.h"

namespace subspace {
namespace {

using testing::UnorderedElementsAre;

class ViewRadiusTest : public testing::Test, public TestUniverse {};

TEST_F(ViewRadiusTest, ReusedTableMeetsTheToleranceOfALoweredRadius) {
  settings.set_view_radius_m(300'000);
  const VesselId ship = launch_nearby({});
  TestPlayer player(*this, get_time(), make_focus(ship));
  ASSERT_TRUE(player.wait_for_landing());
  settings.set_view_radius_m(1000);
  player.viewer->set_focus(make_focus(ship));
  ASSERT_TRUE(simulation.run_until([&] { return player.landing_count == 2; }, 1s));

  // It turns at 980 m after 2.6 s, and passes 1,010 m after 3.4 s.
  const VesselId visitor = launch_nearby({0, 0, 1318}, {0, 0, -260});
  apply_thrust(visitor, 100);
  simulation.run_for(3s);
  EXPECT_THAT(player.get_visible_vessels(), UnorderedElementsAre(ship, visitor));
  simulation.run_for(1800ms);
  EXPECT_THAT(player.get_visible_vessels(), UnorderedElementsAre(ship));
}

}  // namespace
}  // namespace subspace
