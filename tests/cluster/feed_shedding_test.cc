#include <array>

#include "cluster/feed_shedding.h"
#include "node/data_services.h"
#include "simulated_fixture.h"

namespace subspace {
namespace {

// Three data nodes with a scene loop each, and gateways on other machines.
class FeedSheddingTest : public SimulatedClusterTest {
 protected:
  static constexpr NodeId kNode{1};
  static constexpr size_t kGatewayCount = 9;

  FeedSheddingTest() {
    options_.gateway_node_count = kGatewayCount;
    options_.scene_loop_count = 1;
    station_ = import_vessels({make_landed_vessel()})[0];
    for (size_t index = 0; index < kGatewayCount; ++index) {
      create_player(index + 1);
      viewers_.push_back(&connect_to_node({PlayerId(index + 1)}, 3 + index));
      EXPECT_GRANTED(viewers_.back()->set_focus(make_surface_focus()));
    }
    for (size_t index = 0; index < utilizations_.size(); ++index) {
      SimulatedEventLoop& loop =
          *get_cluster().get_machine(NodeId(index + 1)).get_loop().list_loops()[1];
      loop.submit([this, index, &loop] { occupy_loop(loop, utilizations_[index]); });
    }
    run_for(5s);
  }

  void occupy_loop(SimulatedEventLoop& loop, const double& utilization) {
    constexpr Duration kPeriod = 4ms;
    loop.start_timer(kPeriod, [this, &loop, &utilization] { occupy_loop(loop, utilization); });
    loop.consume_cpu_time(std::chrono::round<Duration>(utilization * kPeriod));
  }

  // Without the feed of the node's own gateway.
  uint64_t count_remote_feeds() {
    return get_cluster()
               .find_node(kNode)
               ->find_data_services()
               ->scenes.get_statistics()
               .feed_count -
           1;
  }

  const PeerRouter& get_router() {
    return get_cluster().find_node(NodeId(4))->get_context().router;
  }

  void run_with_complete_views(Duration duration) {
    for (; duration > 0s; duration -= 100ms) {
      run_for(100ms);
      for (BlockingClient* viewer : viewers_) {
        ASSERT_TRUE(viewer->get_view().is_complete());
        ASSERT_THAT(list_visible_vessels(*viewer), testing::ElementsAre(station_));
      }
    }
  }

  // By data node.
  std::array<double, 3> utilizations_{};
  VesselId station_;
  std::vector<BlockingClient*> viewers_;
};

TEST_F(FeedSheddingTest, FeedsLeaveASaturatedSceneLoopAndReturn) {
  ASSERT_EQ(count_remote_feeds(), kGatewayCount / 3);
  utilizations_ = {0.9, 0.2, 0.2};
  run_with_complete_views(10s);
  EXPECT_FALSE(get_router().is_slow(kNode));
  EXPECT_EQ(count_remote_feeds(), 0);

  utilizations_[0] = 0.2;
  run_with_complete_views(12s);
  EXPECT_EQ(count_remote_feeds(), kGatewayCount / 3);
}

TEST_F(FeedSheddingTest, FeedsLeaveASlowLinkOnlyOnceThePartnersHaveTheCapacity) {
  utilizations_ = {0.2, 0.2, 0.75};
  simulation_.get_network().set_frame_faults(get_cluster().get_machine(kNode).get_host_name(),
                                             {.extra_latency = {50ms, 50ms}});
  run_for(10s);
  ASSERT_TRUE(get_router().is_slow(kNode));
  EXPECT_EQ(count_remote_feeds(), kGatewayCount / 3);

  utilizations_[2] = 0.2;
  run_with_complete_views(6s);
  EXPECT_EQ(get_router().get_shed_level(kNode), kMaxShedLevel);
  EXPECT_EQ(count_remote_feeds(), 0);
}

}  // namespace
}  // namespace subspace
