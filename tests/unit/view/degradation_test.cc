#include <gtest/gtest.h>

#include <list>

#include "test_universe.h"

namespace subspace {
namespace {

// 300 pilots at one site, and a bystander with one neighbour at another.
class DegradationTest : public testing::Test, public TestUniverse {
 protected:
  static constexpr ViewerFeatures kAcceptsDegradation{.accepts_degraded_views = true};

  DegradationTest() {
    for (int index = 0; index < 300; ++index) pilots.push_back(launch_nearby({0, 0, 10.0 * index}));
    const VesselId remote = launch_nearby({200e3, 0, 0});
    pilots.push_back(launch_nearby({200e3, 0, 100}));
    member = &players.emplace_back(*this, get_time(), make_focus(pilots[0]), kAcceptsDegradation);
    released_client = &players.emplace_back(*this, get_time(), make_focus(pilots[0]));
    bystander = &players.emplace_back(*this, get_time(), make_focus(remote), kAcceptsDegradation);
    run_traffic(3s, 0ms);
  }

  void run_traffic(Duration duration, Duration frame_lateness) {
    for (; duration > 0ms; duration -= 200ms) {
      for (const VesselId vessel : pilots) apply_thrust(vessel, 1);
      for (int count = 0; count < 100; ++count) views->report_frame_lateness(frame_lateness);
      simulation.run_for(200ms);
    }
  }

  std::vector<VesselId> pilots;
  std::list<TestPlayer> players;
  TestPlayer* member;
  TestPlayer* released_client;
  TestPlayer* bystander;
};

TEST_F(DegradationTest, OneStallDegradesNothing) {
  run_traffic(200ms, 1s);
  run_traffic(600ms, 0ms);
  EXPECT_EQ(views->get_statistics().degraded_viewer_count, 0);
}

TEST_F(DegradationTest, CrowdDegradesWhileTheLoopSharesItsCpu) {
  const TestPlayer player(*this, get_time(), make_focus(pilots[1]), kAcceptsDegradation);
  gateway_loop.set_cpu_quota(0.9);
  run_traffic(4s, 0ms);
  EXPECT_EQ(player.view.size(), 256);
  gateway_loop.set_cpu_quota(0.8);
  run_traffic(6s, 0ms);
  EXPECT_EQ(player.view.size(), 32);
  EXPECT_EQ(views->get_statistics().degraded_viewer_count, 3);
  gateway_loop.set_cpu_quota(1);
  run_traffic(10s, 0ms);
  EXPECT_EQ(player.view.size(), 256);
}

TEST_F(DegradationTest, LateOutputGetsNoEarlierFrameFromAnOverloadedGateway) {
  apply_delay = 100ms;
  run_traffic(1s, 0ms);
  EXPECT_GE(bystander->output_age, 100ms);
  run_traffic(1400ms, 50ms);
  EXPECT_EQ(bystander->output_age, 0ms);
}

TEST_F(DegradationTest, FullViewWithoutACrowdDegradesOnlyUnderSustainedOverload) {
  const VesselId station = launch_nearby({400e3, 0, 0});
  for (int index = 1; index < 400; ++index) launch_nearby({400e3, 0, 10.0 * index});
  const TestPlayer player(*this, get_time(), make_focus(station), kAcceptsDegradation);
  run_traffic(4s, 0ms);
  run_traffic(2400ms, 200ms);
  EXPECT_EQ(member->view.size(), 32);
  EXPECT_EQ(player.view.size(), 256);
  run_traffic(3s, 200ms);
  EXPECT_EQ(player.view.size(), 32);
}

TEST_F(DegradationTest, ExpensiveViewsDegradeInStepsAndSaySo) {
  std::vector<std::array<uint32_t, 3>> steps;
  for (int index = 0; index < 25; ++index) {
    run_traffic(200ms, 100ms);
    const v1::ViewDegradation& stated = member->last_update.degradation();
    const std::array step{stated.far_lag_ms(), stated.near_set_size(), stated.max_view_size()};
    if (steps.empty() || steps.back() != step) steps.push_back(step);
    EXPECT_EQ(member->last_update.status(), v1::VIEW_STATUS_COMPLETE);
    EXPECT_EQ(member->view.size(), stated.max_view_size() == 32 ? 32 : 256);
  }
  EXPECT_EQ(steps, (decltype(steps){{0, 0, 0}, {4000, 32, 256}, {4000, 8, 256}, {4000, 8, 32}}));
  for (size_t index = 0; index < 32; ++index) EXPECT_TRUE(member->view.contains(pilots[index]));
  EXPECT_EQ(released_client->last_update.status(), v1::VIEW_STATUS_INCOMPLETE);
  EXPECT_FALSE(released_client->last_update.has_degradation());
  EXPECT_EQ(bystander->last_update.status(), v1::VIEW_STATUS_COMPLETE);
  EXPECT_FALSE(bystander->last_update.has_degradation());
  EXPECT_EQ(views->get_statistics().degraded_viewer_count, 2);
}

TEST_F(DegradationTest, CrowdReachesTheLastStepWhateverThePhaseOfItsTicks) {
  for (Duration phase = 0ms; phase < 3s; phase += 200ms) {
    run_traffic(3600ms, 100ms);
    EXPECT_EQ(member->view.size(), 32) << phase / 1ms;
    run_traffic(9s + phase, 0ms);
    ASSERT_EQ(member->view.size(), 256);
  }
}

TEST_F(DegradationTest, DegradedViewStillDeliversNearUpdatesAndEventsPromptly) {
  run_traffic(5s, 100ms);
  // The outputs are no longer spaced, and no view has been restored yet.
  run_traffic(2200ms, 0ms);
  apply_thrust(pilots[5], 1);
  write_pair(v1::WRITE_KIND_TRADE, pilots[30], pilots[31], 10ms);
  simulation.run_for(200ms);
  ASSERT_TRUE(member->last_update.has_degradation());
  for (const size_t index : {5, 30, 31})
    EXPECT_EQ(member->view.at(pilots[index]), find_version(pilots[index])) << index;
}

// The longest interval between outputs is 800 ms, and the delivery takes up to 200.
TEST_F(DegradationTest, NearUpdatesAndEventsLagAtMostASecondWhileTheOverloadLasts) {
  run_traffic(5s, 100ms);
  for (int count = 0; count < 12; ++count) {
    apply_thrust(pilots[5], 1);
    write_pair(v1::WRITE_KIND_TRADE, pilots[30], pilots[31], 10ms);
    simulation.run_for(20ms);
    const std::array written{find_version(pilots[5]), find_version(pilots[30]),
                             find_version(pilots[31])};
    for (int step = 0; step < 49; ++step) {
      for (int task = 0; task < 10; ++task) views->report_frame_lateness(100ms);
      simulation.run_for(20ms);
    }
    ASSERT_EQ(member->last_update.degradation().near_set_size(), 8);
    for (const VersionPtr& version : written) EXPECT_EQ(member->view.at(version->vessel), version);
    run_traffic(200ms, 100ms);
  }
}

// A write must arrive within 200 ms, or else with the first output after that, which only the last
// step may postpone.
TEST_F(DegradationTest, NearUpdatesAndEventsMissNoOutputWhileTheOverloadLasts) {
  const auto run_overloaded = [this](int step_count) {
    for (int step = 0; step < step_count; ++step) {
      for (int task = 0; task < 10; ++task) views->report_frame_lateness(100ms);
      simulation.run_for(20ms);
    }
  };
  int prompt_degraded_count = 0;
  for (int count = 0; count < 25; ++count) {
    for (const VesselId vessel : pilots) apply_thrust(vessel, 1);
    write_pair(v1::WRITE_KIND_TRADE, pilots[30], pilots[31], 10ms);
    run_overloaded(10);
    if (member->last_update.degradation().max_view_size() == 32) {
      const auto previous_view = member->view;
      for (int step = 0; step < 40 && member->view == previous_view; ++step) run_overloaded(1);
    } else {
      prompt_degraded_count += member->last_update.has_degradation();
    }
    for (const size_t index : {5, 30, 31})
      EXPECT_EQ(member->view.at(pilots[index]), find_version(pilots[index])) << count;
  }
  EXPECT_GT(prompt_degraded_count, 0);
  EXPECT_EQ(member->view.size(), 32);
}

TEST_F(DegradationTest, RepliesOnASaturatedGatewayCarryNoOutputOfADegradedView) {
  run_traffic(5s, 100ms);
  std::set<uint64_t> sequences;
  for (int count = 0; count < 10; ++count) {
    run_traffic(200ms, 100ms);
    member->receive_frame();
    sequences.insert(member->view.at(pilots[1])->sequence);
    EXPECT_EQ(member->last_update.status(), v1::VIEW_STATUS_COMPLETE);
  }
  EXPECT_GE(sequences.size(), 2);
  EXPECT_LE(sequences.size(), 4);
}

TEST_F(DegradationTest, TrackedVesselsKeepTheirLagOnASaturatedGateway) {
  member->viewer->set_tracked_vessels(std::span(pilots).last(1));
  run_traffic(5s, 100ms);
  for (int count = 0; count < 25; ++count) {
    run_traffic(200ms, 100ms);
    // Its successor is stamped 200 ms later.
    EXPECT_LE(get_time() - member->tracked.at(pilots.back())->stamp, 1200ms);
  }
}

TEST_F(DegradationTest, SaturatedGatewayReportsAnOutageOfThePlayersShard) {
  run_traffic(5s, 100ms);
  member->max_log_time = get_log_time();
  apply_delay = 1h;
  for (int count = 0; count < 200; ++count) {
    views->report_frame_lateness(100ms);
    simulation.run_for(10ms);
  }
  ASSERT_FALSE(views->is_complete());
  EXPECT_EQ(member->last_update.status(), v1::VIEW_STATUS_INCOMPLETE);
}

TEST_F(DegradationTest, LateLogTimesDoNotMultiplyDegradedTables) {
  TestPlayer late_player(*this, member->get_time(), make_focus(pilots[0]), kAcceptsDegradation);
  run_traffic(5s, 100ms);
  const uint64_t table_count = views->get_statistics().table_count;
  late_player.max_log_time = get_log_time();
  run_traffic(600ms, 100ms);
  EXPECT_EQ(views->get_statistics().table_count, table_count);
  // A shard that has stalled must not stop the views of the others.
  run_traffic(2s, 100ms);
  EXPECT_GT(member->view.at(pilots[1])->stamp, late_player.get_time());
}

TEST_F(DegradationTest, ViewsReturnToFullQuality) {
  run_traffic(5s, 100ms);
  run_traffic(5s, 0ms);
  for (const TestPlayer* player : {member, released_client}) {
    EXPECT_EQ(player->last_update.status(), v1::VIEW_STATUS_COMPLETE);
    EXPECT_FALSE(player->last_update.has_degradation());
    EXPECT_EQ(player->view.size(), 256);
  }
}

}  // namespace
}  // namespace subspace
