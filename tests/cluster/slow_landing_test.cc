#include "node/gateway_services.h"
#include "simulated_fixture.h"

namespace subspace {
namespace {

// A landing takes over a second, because each of its steps waits as on a saturated node.
class SlowLandingTest : public SimulatedClusterTest {
 protected:
  void start_players() {
    vessel_ = import_vessels({make_landed_vessel()})[0];
    player_ = &create_player(1);
    create_player(2, /*day=*/1);
    run_for(3s);
    for (const NodeId node : get_cluster().list_nodes()) {
      get_cluster().get_machine(node).get_loop().set_class_delay(SchedulingClass::kLanding, 220ms,
                                                                 simulation_.get_time() + 1h);
    }
  }

  v1::Reply call_sync() {
    v1::Request request = format_message("sync <player_id: 2>");
    *request.mutable_sync()->mutable_focus() = make_surface_focus();
    return player_->call(request);
  }

  uint64_t sum_statistic(uint64_t ViewStatistics::* member) {
    uint64_t sum = 0;
    for (const NodeId node : get_cluster().list_nodes())
      sum += get_cluster().find_node(node)->find_gateway_services()->views.get_statistics().*member;
    return sum;
  }

  VesselId vessel_;
  BlockingClient* player_ = nullptr;
};

TEST_F(SlowLandingTest, SyncLoadsItsSceneOnceAlthoughItsTargetIsResolvedAgain) {
  start_players();
  const Duration start_time = simulation_.get_time();
  EXPECT_GRANTED(call_sync());
  EXPECT_GT(simulation_.get_time() - start_time, 1s);
  EXPECT_EQ(sum_statistic(&ViewStatistics::opened_scene_count), 1);
}

TEST_F(SlowLandingTest, RetryContinuesTheLandingAndReflectsTheWritesBeforeIt) {
  options_.settings.set_request_timeout_ms(1000);
  start_players();
  EXPECT_REFUSED(call_sync(), UNAVAILABLE);
  run_for(1s);
  const VesselId new_vessel = import_vessels({make_landed_vessel(100)})[0];
  EXPECT_GRANTED(call_sync());
  EXPECT_THAT(list_visible_vessels(*player_), testing::UnorderedElementsAre(vessel_, new_vessel));
}

TEST_F(SlowLandingTest, SceneClosesIfNoRetryFollows) {
  options_.settings.set_request_timeout_ms(1000);
  start_players();
  EXPECT_REFUSED(call_sync(), UNAVAILABLE);
  run_for(11s);
  EXPECT_EQ(sum_statistic(&ViewStatistics::scene_count), 0);
}

}  // namespace
}  // namespace subspace
