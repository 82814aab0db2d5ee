#include <gmock/gmock.h>

#include "orbit/frames.h"
#include "scene/loading/boundary_tubes.h"
#include "test_universe.h"

namespace subspace {
namespace {

using testing::UnorderedElementsAre;

// The parameter is the focus's central body. Its neighbours have the other one.
class BoundaryTest : public testing::TestWithParam<BodyId>, public TestUniverse {
 protected:
  static BodyId get_other_body() { return GetParam() == kMoon ? kEarth : kMoon; }

  // `offset` is from a point 5 km inside the Moon's sphere of influence.
  VesselId launch_at_boundary(BodyId body, const Vector3& offset, const Vector3& velocity = {}) {
    const Vector3 origin{system.get_body(kMoon).sphere_of_influence_m - 5e3, 0, 0};
    const Location location{kMoon, {origin + offset, Vector3{0, 200, 0} + velocity}};
    return launch_vessel(
        make_motion(body, get_time(), convert_to_frame(system, location, body, get_time())));
  }
};

INSTANTIATE_TEST_SUITE_P(Bodies, BoundaryTest, testing::Values(kMoon, kEarth),
                         [](const auto& test) { return test.param == kMoon ? "Moon" : "Earth"; });

TEST_P(BoundaryTest, ViewHoldsVesselsOfBothFrames) {
  const VesselId focus = launch_at_boundary(GetParam(), {});
  const VesselId inside = launch_at_boundary(get_other_body(), {0, 0, 24.7e3});
  launch_at_boundary(get_other_body(), {0, 0, 25.3e3});
  const VesselId crossing = launch_at_boundary(get_other_body(), {0, 0, -200e3}, {0, 0, 10e3});
  TestPlayer player(*this, get_time(), make_focus(focus));
  ASSERT_TRUE(player.wait_for_landing());
  EXPECT_THAT(player.get_visible_vessels(), UnorderedElementsAre(focus, inside));

  const VesselId launched = launch_at_boundary(get_other_body(), {-1e3, 0, 0});
  simulation.run_for(20s);
  EXPECT_THAT(player.get_visible_vessels(),
              UnorderedElementsAre(focus, inside, launched, crossing));
  simulation.run_for(4s);
  EXPECT_THAT(player.get_visible_vessels(), UnorderedElementsAre(focus, inside, launched));
}

TEST_P(BoundaryTest, FormationStaysInViewWhileItEscapes) {
  const VesselId focus = launch_at_boundary(GetParam(), {}, {1e3, 0, 0});
  launch_at_boundary(kMoon, {3e3, 0, 0}, {1e3, 0, 0});
  launch_at_boundary(kMoon, {-10e3, 0, 0}, {1e3, 0, 0});
  TestPlayer player(*this, get_time(), make_focus(focus));
  ASSERT_TRUE(player.wait_for_landing());
  EXPECT_FALSE(simulation.run_until([&] { return player.view.size() != 3; }, 20s));
}

TEST(BoundaryTubesTest, SceneFarFromABoundaryHasNone) {
  const TimeInterval window{UniverseTime(), UniverseTime(150'000)};
  for (const BodyId body : {kEarth, kMoon}) {
    const Motion orbit = make_motion(body, window.start, {{42e6, 0, 0}, {0, 3e3, 0}});
    EXPECT_TRUE(make_boundary_tubes(SolarSystem::get_built_in(), {orbit, 35e3, window}).empty());
  }
}

}  // namespace
}  // namespace subspace
