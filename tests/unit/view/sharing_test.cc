// What one viewer leaves in a shared timeline or table must not make another's view wrong.

#include <gtest/gtest.h>

#include "test_universe.h"

namespace subspace {
namespace {

class SharingTest : public testing::Test, public TestUniverse {
 protected:
  SharingTest() { simulation.run_for(1s); }

  const VesselId focus = launch_nearby({});
};

TEST_F(SharingTest, ContactAfterAConfirmationFollowsTheDelayedCorrections) {
  const VesselId remote_focus = launch_nearby({0, 200e3, 0});
  const VesselId vessel = launch_nearby({0, 201e3, 0});
  const auto move_vessel = [&](double y_m) {
    update_vessel(vessel, make_nearby_motion({{0, y_m, 0}, {}}, get_time()));
    simulation.run_for(40ms);
  };
  // Both are so far ahead of the writer that its updates are corrections.
  TestPlayer remote_player(*this, get_time() + 20s, make_focus(remote_focus));
  TestPlayer player(*this, get_time() + 20s, {});
  ASSERT_TRUE(remote_player.wait_for_landing());

  // The gateway gets the first at once. The second is delayed, and keeps it out of the new scene.
  move_vessel(1e3);
  move_vessel(100e3);
  const uint64_t acknowledged_sequence = find_version(vessel)->sequence;
  bool is_assembled = false;
  player.viewer->prepare_landing(player.clock, make_focus(focus), [&] { is_assembled = true; });
  ASSERT_TRUE(simulation.run_until([&] { return is_assembled; }, 200ms));

  move_vessel(2e3);
  player.viewer->adopt_prepared_landing();
  ASSERT_TRUE(player.wait_for_landing());
  ASSERT_TRUE(simulation.run_until([&] { return player.view.contains(vessel); }, 1s));
  EXPECT_GT(player.view.at(vessel)->sequence, acknowledged_sequence);
}

TEST_F(SharingTest, VesselThatALandingFindsBetweenTicksShowsItsHalfOfATrade) {
  // They fill the near set.
  for (uint32_t count = 0; count < 2 * settings.near_set_size(); ++count) {
    const VesselId vessel = launch_nearby({0, 0, 100});
    update_vessel(vessel, get_current_motion(vessel));
  }
  // It reaches the scene after 1,420 ms, and is in view from 1,500 to 2,500 ms.
  const UniverseTime start_time = get_time();
  const VesselId trader = launch_nearby({1e3, 0, -100e3}, {0, 0, 50e3});
  simulation.run_for(1750ms);
  write_pair(v1::WRITE_KIND_TRADE, focus, trader, 0ms);
  simulation.run_for(1s);

  for (Milliseconds tick_phase = 0ms; tick_phase < 900ms; tick_phase += 100ms) {
    SCOPED_TRACE(tick_phase.count());
    TestPlayer first(*this, start_time + tick_phase, make_focus(focus));
    simulation.run_for(1520ms - tick_phase);
    TestPlayer second(*this, first.get_time(), make_focus(focus));
    ASSERT_TRUE(second.wait_for_landing());
    ASSERT_EQ(second.view.at(trader)->sequence, 1);
    ASSERT_TRUE(simulation.run_until([&] { return second.view.at(focus)->sequence == 2; }, 400ms));
    EXPECT_EQ(second.view.at(trader)->sequence, 2);
  }
}

TEST_F(SharingTest, ViewersShareOneTableAgainAfterAStall) {
  TestPlayer player(*this, get_time(), make_focus(focus));
  TestPlayer stalling_player(*this, get_time(), make_focus(focus));
  simulation.run_for(1s);
  stalling_player.log_time_lag = 500ms;
  stalling_player.min_log_time = get_log_time();
  simulation.run_for(2s);
  ASSERT_EQ(views->get_statistics().table_count, 2);
  stalling_player.log_time_lag = 0ms;
  simulation.run_for(7s);
  EXPECT_EQ(views->get_statistics().table_count, 1);
}

TEST_F(SharingTest, DepartedVesselsDoNotReturnWithAnotherTable) {
  // One leaves every 100 ms, from 1 s on.
  for (int index = 0; index < 40; ++index) launch_nearby({0, 0, 24e3 - 100 * index}, {0, 0, 1e3});
  TestPlayer player(*this, get_time(), make_focus(focus));
  TestPlayer stalling_player(*this, get_time(), make_focus(focus));
  simulation.run_for(400ms);
  // Its initial lag gives it a table of its own, which ticks at other times.
  TestPlayer other_player(*this, get_time(), make_focus(focus));
  other_player.clock = player.clock;
  other_player.log_time_lag = 100ms;
  ASSERT_TRUE(other_player.wait_for_landing());
  other_player.log_time_lag = 0ms;
  simulation.run_for(2s);

  const size_t vessel_count = player.view.size();
  ASSERT_TRUE(simulation.run_until([&] { return player.view.size() < vessel_count; }, 1s));
  const size_t remaining_count = player.view.size();
  ASSERT_GT(other_player.view.size(), remaining_count);
  stalling_player.max_log_time = get_log_time();
  simulation.run_for(100ms);
  player.receive_frame();
  EXPECT_EQ(views->get_statistics().table_count, 2);
  EXPECT_LE(player.view.size(), remaining_count);
}

TEST_F(SharingTest, LandingFinishesAfterAnotherViewerClosesTheWatchThatItAwaits) {
  const VesselId target = launch_nearby({0, 200e3, 0});
  TestPlayer first(*this, get_time(), make_focus(focus));
  ASSERT_TRUE(first.wait_for_landing());

  // The target becomes a member of the scene before the second landing's barrier passes.
  apply_delay = 200ms;
  update_vessel(target, make_nearby_motion({{0, 1e3, 0}, {}}, get_time()));
  simulation.run_for(100ms);
  TestPlayer second(*this, get_time(), make_focus(focus, target));
  ASSERT_TRUE(simulation.run_until([&] { return first.view.contains(target); }, 1s));
  apply_delay = 0ms;
  ASSERT_TRUE(second.wait_for_landing());
  EXPECT_TRUE(second.view.contains(target));
}

TEST_F(SharingTest, LandingDoesNotWaitForTheBarrierOfAnEarlierOne) {
  const VesselId remote_focus = launch_nearby({0, 200e3, 0});
  get_peer_hub().set_latency({100ms, 100ms});
  simulation.run_for(1s);
  TestPlayer first(*this, get_time(), make_focus(focus));
  simulation.run_for(30ms);
  TestPlayer second(*this, get_time(), make_focus(remote_focus));
  ASSERT_TRUE(first.wait_for_landing(1s));
  // A round trip takes 200 ms.
  EXPECT_TRUE(second.wait_for_landing(100ms));
}

TEST_F(SharingTest, NearUpdateDoesNotWaitForTheCorrectionsBeforeIt) {
  const VesselId vessel = launch_nearby({0, 1e3, 0});
  simulation.run_for(100ms);
  TestPlayer player(*this, get_time(), make_focus(focus));
  simulation.run_for(5s);
  for (int round = 0; round < 5; ++round) {
    for (const Milliseconds age : {2600ms, 2500ms, 0ms}) {
      Version version = make_next_version(vessel, v1::WRITE_KIND_UPDATE);
      version.stamp = get_time() - age;
      commit_version(version);
      simulation.run_for(20ms);
    }
    const auto has_head = [&] { return player.view.at(vessel) == find_version(vessel); };
    EXPECT_TRUE(simulation.run_until(has_head, 100ms));
    simulation.run_for(3s);
  }
}

}  // namespace
}  // namespace subspace
