#include <gtest/gtest.h>

#include "test_universe.h"

namespace subspace {
namespace {

// A player whose frames come as often as the replies to a pilot's updates.
class ViewLagTest : public testing::Test, public TestUniverse {
 protected:
  static constexpr Milliseconds kMaxLag = 3s;
  static constexpr Milliseconds kFrameInterval = 5ms;

  ViewLagTest() { simulation.run_for(3s); }

  bool is_complete() const { return player.last_update.status() == v1::VIEW_STATUS_COMPLETE; }

  // The head of `vessel` belongs in the view.
  void expect_head(VesselId vessel) {
    expected_heads_.emplace_back(find_version(vessel), get_log_time());
  }

  // Fails if a complete view lacks an expected head that is over kMaxLag old.
  void check_frame() {
    player.receive_frame();
    incomplete_frame_count += !is_complete();
    for (const auto& [head, log_time] : expected_heads_) {
      if (!is_complete() || get_log_time() - log_time <= kMaxLag) continue;
      const auto shown = player.view.find(head->vessel);
      ASSERT_TRUE(shown != player.view.end() && shown->second->sequence >= head->sequence)
          << "a complete view lacks a write of age " << (get_log_time() - log_time).count();
    }
  }

  void check_frames(Duration duration) {
    for (; duration > 0ms && !HasFailure(); duration -= kFrameInterval) {
      simulation.run_for(kFrameInterval);
      check_frame();
    }
  }

  // The update stays within metres of the matched orbit, and is at the focus a day later.
  void write_deferred_correction() {
    const Motion motion = make_nearby_motion({{0, 0, 100}, {}}, get_time());
    StateVector state = propagate(system, motion, get_time());
    state.velocity = state.velocity * (1 + 0.5 / 7546);
    const VesselId vessel = launch_vessel(make_motion(kEarth, get_time(), state));
    update_vessel(vessel, get_current_motion(vessel));
    update_vessel(vessel, motion);
    expect_head(vessel);
  }

  void set_data_nodes_paused(bool is_paused) {
    for (size_t node = 0; node < kShardCount; ++node) set_node_paused(node, is_paused);
  }

  const VesselId station = launch_nearby({});
  TestPlayer player{*this, get_time() + 24h, make_focus(station)};
  int incomplete_frame_count = 0;

 private:
  std::vector<std::pair<VersionPtr, ClusterTime>> expected_heads_;
};

TEST_F(ViewLagTest, ViewStaysCompleteWhileCorrectionsAreDeferred) {
  for (int count = 0; count < 30; ++count) {
    write_deferred_correction();
    check_frames(330ms);
  }
  EXPECT_EQ(incomplete_frame_count, 0);
}

TEST_F(ViewLagTest, ViewStaysCompleteAfterTheLastActiveVesselIsRemoved) {
  const VesselId vessel = launch_nearby({0, 0, 100});
  update_vessel(vessel, get_current_motion(vessel));
  check_frames(900ms);
  update_vessel(vessel, get_current_motion(vessel));
  commit_version(make_next_version(vessel, v1::WRITE_KIND_REMOVE));
  check_frames(5s);
  EXPECT_EQ(incomplete_frame_count, 0);
}

TEST_F(ViewLagTest, StarvedDataNodesKeepMatchingWithinTheLag) {
  for (int count = 0; count < 60; ++count) {
    write_deferred_correction();
    set_data_nodes_paused(true);
    check_frames(300ms);
    set_data_nodes_paused(false);
    check_frames(5ms);
  }
  EXPECT_EQ(incomplete_frame_count, 0);
}

TEST_F(ViewLagTest, ViewIsIncompleteWhileMatchingExceedsTheCpuOfDataNodes) {
  for (int count = 0; count < 15'000; ++count) {
    const VesselId vessel = launch_nearby({500e3, 0, 0});
    if (count % 1000 == 0) simulation.run_for(10ms);
    apply_thrust(vessel, 1);
  }
  simulation.run_for(100ms);
  set_data_node_operation_cost(3ms);
  for (int count = 0; count < 30; ++count) {
    write_deferred_correction();
    check_frames(300ms);
  }
  EXPECT_GT(incomplete_frame_count, 0);
  set_data_node_operation_cost(0ms);
  check_frames(4s);
  EXPECT_TRUE(is_complete());
}

TEST_F(ViewLagTest, ViewIsCompleteAgainOnlyWithTheWritesOfTheOutage) {
  const VesselId vessel = launch_nearby({0, 0, 100});
  check_frames(1s);
  apply_delay = 1h;
  update_vessel(vessel, get_current_motion(vessel));
  expect_head(vessel);
  // Without another replica, the feeds do not move.
  for (size_t node = 0; node < kShardCount; ++node) withdraw_leader(node);
  check_frames(5s);
  EXPECT_FALSE(is_complete());
  apply_delay = 0s;
  check_frames(1500ms);
  EXPECT_TRUE(is_complete());
}

TEST_F(ViewLagTest, FirstFrameAfterAPauseOfTheGatewayIsNotComplete) {
  gateway_loop.pause();
  expect_head(launch_nearby({0, 0, 100}));
  simulation.run_for(5s);
  check_frame();
  gateway_loop.resume();
  check_frames(1500ms);
  EXPECT_TRUE(is_complete());
}

TEST_F(ViewLagTest, NoFrameIsCompleteOverASecondAfterAShardHasStopped) {
  for (int count = 0; count < 25; ++count) {
    ASSERT_TRUE(is_complete());
    stalled_shard = ShardId(1);
    simulation.run_for(1010ms);
    player.receive_frame();
    ASSERT_FALSE(is_complete());
    stalled_shard.reset();
    simulation.run_for(3s + count * 10ms);
  }
}

}  // namespace
}  // namespace subspace
