#include "node/data_services.h"
#include "simulated_fixture.h"

namespace subspace {
namespace {

class SceneLoopTest : public SimulatedClusterTest {
 protected:
  static constexpr NodeId kNode{1};

  SceneLoopTest() {
    options_.scene_loop_count = 2;
    options_.node.history.max_queued_change_bytes = 64 << 10;
  }

  uint64_t count_served_feeds(NodeId node) {
    return get_cluster().find_node(node)->find_data_services()->scenes.get_statistics().feed_count;
  }
  uint64_t count_other_feeds() {
    return count_served_feeds(NodeId(2)) + count_served_feeds(NodeId(3));
  }

  void set_scene_loops_paused(bool is_paused) {
    const auto loops = get_cluster().get_machine(kNode).get_loop().list_loops();
    for (SimulatedEventLoop* loop : std::span(loops).subspan(1, options_.scene_loop_count))
      is_paused ? loop->pause() : loop->resume();
  }
};

TEST_F(SceneLoopTest, HungSceneLoopsDelayNoWriteAndGetTheirFeedsBackAfterwards) {
  const VesselId station = import_vessels({make_landed_vessel()})[0];
  BlockingClient& pilot = create_player(1);
  create_player(2);
  BlockingClient& viewer = connect_to_node({PlayerId(2)}, 0);
  EXPECT_GRANTED(viewer.set_focus(make_surface_focus()));
  run_for(5s);
  ASSERT_EQ(count_served_feeds(kNode), 2);
  ASSERT_EQ(count_other_feeds(), 4);

  set_scene_loops_paused(true);
  const VesselId vessel = pilot.launch(make_landed_vessel(100)).value();
  for (int count = 0; count < 200; ++count) {
    const Duration start_time = simulation_.get_time();
    EXPECT_GRANTED(pilot.update(vessel, make_landed_state(100 + count)));
    EXPECT_LT(simulation_.get_time() - start_time, 100ms);
    run_for(200ms);
    if (count < 25) continue;
    ASSERT_THAT(list_visible_vessels(viewer), testing::UnorderedElementsAre(station, vessel));
    ASSERT_EQ(viewer.get_view().get_status(), v1::VIEW_STATUS_COMPLETE) << "update " << count;
  }
  const VesselId missed_vessel = import_vessels({make_landed_vessel(200)})[0];
  ASSERT_EQ(count_other_feeds(), 6);

  set_scene_loops_paused(false);
  ASSERT_TRUE(wait_until([&] { return count_other_feeds() == 4; }, 15s));
  run_for(1s);
  ASSERT_EQ(count_served_feeds(kNode), 2);
  // A new scene queries the index, which has to include what the loops have missed.
  EXPECT_GRANTED(viewer.set_focus(v1::Focus()));
  run_for(5s);
  EXPECT_GRANTED(viewer.set_focus(make_surface_focus()));
  EXPECT_THAT(list_visible_vessels(viewer),
              testing::UnorderedElementsAre(station, vessel, missed_vessel));
}

}  // namespace
}  // namespace subspace
