#include <gmock/gmock.h>

#include "model/vessel_update.h"
#include "test_universe.h"

namespace subspace {
namespace {

using testing::UnorderedElementsAre;

class ViewerTest : public testing::Test, public TestUniverse {
 protected:
  void SetUp() override { ASSERT_TRUE(player.wait_for_landing()); }

  bool wait_for_status(v1::ViewStatus status, Duration timeout) {
    return simulation.run_until([&] { return player.last_update.status() == status; }, timeout);
  }
  bool shows_head(const TestPlayer& viewer, VesselId vessel) {
    return viewer.view.contains(vessel) && viewer.view.at(vessel) == find_version(vessel);
  }

  VesselId ship = launch_nearby({});
  TestPlayer player{*this, get_time(), make_focus(ship)};
};

TEST_F(ViewerTest, LandingInASharedSceneReflectsADeferredMatch) {
  // The second update stays close to the first, and reaches the focus 10 minutes later.
  const UniverseTime later = get_time() + 10min;
  const VesselId other = launch_nearby({0, 0, 100e3});
  const Motion burn = make_nearby_motion({{0, 0, 100e3}, {0, 0, 100}}, get_time());
  const VesselId focus = launch_vessel(make_motion(kEarth, later, propagate(system, burn, later)));
  TestPlayer first(*this, later, make_focus(focus));
  ASSERT_TRUE(first.wait_for_landing());
  EXPECT_THAT(first.get_visible_vessels(), UnorderedElementsAre(focus));

  commit_version(make_next_version(other, v1::WRITE_KIND_SET_ACCESS));
  update_vessel(other, burn);
  const uint64_t scene_count = views->get_statistics().opened_scene_count;
  TestPlayer second(*this, first.get_time(), make_focus(focus));
  ASSERT_TRUE(second.wait_for_landing());
  EXPECT_TRUE(shows_head(second, other));
  EXPECT_EQ(views->get_statistics().opened_scene_count, scene_count);
}

TEST_F(ViewerTest, ShowsAVesselWhoseDeferredUpdateIsMatchedAtItsRemoval) {
  const UniverseTime later = get_time() + 10min;
  const VesselId other = launch_nearby({0, 0, 100e3});
  const Motion burn = make_nearby_motion({{0, 0, 100e3}, {0, 0, 100}}, get_time());
  const VesselId focus = launch_vessel(make_motion(kEarth, later, propagate(system, burn, later)));
  TestPlayer viewer(*this, later, make_focus(focus));
  ASSERT_TRUE(viewer.wait_for_landing());

  commit_version(make_next_version(other, v1::WRITE_KIND_SET_ACCESS));
  update_vessel(other, burn);
  Version removal = make_next_version(other, v1::WRITE_KIND_REMOVE);
  removal.stamp = later + 10min;
  commit_version(removal);
  simulation.run_for(2s);
  EXPECT_THAT(viewer.get_visible_vessels(), UnorderedElementsAre(focus, other));
}

TEST_F(ViewerTest, LandsPromptlyJustBeforeTheFocusIsLaunched) {
  const UniverseTime launch_time = get_time() + 3s;
  const VesselId focus = launch_vessel(make_nearby_motion({}, launch_time));
  TestPlayer early_player(*this, get_time(), make_focus(focus));
  ASSERT_TRUE(early_player.wait_for_landing());
  EXPECT_EQ(early_player.last_update.status(), v1::VIEW_STATUS_NO_FOCUS);
}

TEST_F(ViewerTest, ShowsALaunchPromptlyOnceItsStampIsReached) {
  for (const Milliseconds lead : {50ms, 900ms, 5000ms}) {
    const VesselId vessel = launch_vessel(make_nearby_motion({}, get_time() + lead));
    EXPECT_TRUE(simulation.run_until([&] { return player.view.contains(vessel); }, lead + 80ms))
        << lead.count();
  }
}

TEST_F(ViewerTest, OutputAgeCountsFromTheLogTime) {
  const auto set_stalled = [this](bool is_stalled) {
    for (size_t index = 0; index < 3; ++index) set_node_stalled(index, is_stalled);
  };
  set_stalled(true);
  update_vessel(ship, make_nearby_motion({}, get_time()));
  simulation.run_for(100ms);
  set_stalled(false);
  ASSERT_TRUE(simulation.run_until([&] { return shows_head(player, ship); }, 100ms));
  EXPECT_GE(player.output_age, 90ms);
  EXPECT_LE(player.output_age, 150ms);
}

// Sends the frame that would carry the reply to the newest update of `vessel`.
void acknowledge_update(const FeedCluster& cluster, VesselId vessel, TestPlayer& player) {
  const VersionPtr head = cluster.find_version(vessel);
  player.viewer->offer_update({.vessel = vessel,
                               .motion = head->motion,
                               .attitude = head->attitude,
                               .payload = head->payload},
                              head->sequence);
  player.receive_frame();
}

TEST_F(ViewerTest, OwnUpdateSharesTheFrameOfItsReplyAndCausesNoOther) {
  apply_thrust(ship, 1);
  simulation.run_for(200ms);
  const int initial_frame_count = player.frame_count;
  for (int count = 0; count < 20; ++count) {
    apply_thrust(ship, 1);
    acknowledge_update(*this, ship, player);
    ASSERT_EQ(player.view.at(ship), find_version(ship));
    simulation.run_for(200ms);
  }
  EXPECT_EQ(player.frame_count, initial_frame_count + 20);
}

TEST_F(ViewerTest, PreparedLandingDoesNotStepBackBehindAnOwnUpdate) {
  apply_thrust(ship, 1);
  bool is_assembled = false;
  player.viewer->prepare_landing(player.clock, make_focus(ship), [&] { is_assembled = true; });
  simulation.run_for(300ms);
  ASSERT_TRUE(is_assembled);
  apply_delay = 200ms;
  apply_thrust(ship, 1);
  acknowledge_update(*this, ship, player);
  const uint64_t shown_sequence = player.view.at(ship)->sequence;
  player.viewer->adopt_prepared_landing();
  ASSERT_TRUE(player.wait_for_landing());
  EXPECT_GE(player.view.at(ship)->sequence, shown_sequence);
}

TEST_F(ViewerTest, OwnUpdateAwaitsTheFeedAfterAnEventAGapOrAJumpAndInTheFuture) {
  const auto expect_no_early_version = [&] {
    const VersionPtr shown = player.view.at(ship);
    acknowledge_update(*this, ship, player);
    EXPECT_EQ(player.view.at(ship), shown);
    ASSERT_TRUE(simulation.run_until([&] { return shows_head(player, ship); }, 1s));
  };
  apply_thrust(ship, 1);
  expect_no_early_version();
  apply_thrust(ship, 1);
  apply_thrust(ship, 1);
  expect_no_early_version();
  update_vessel(ship, make_nearby_motion({0, 0, 500}, get_time()));
  expect_no_early_version();
  update_vessel(ship, make_nearby_motion({0, 0, 500}, get_time() + 300ms));
  expect_no_early_version();
}

TEST_F(ViewerTest, OutputAgeOfAReplayCountsFromTheStamp) {
  update_vessel(ship, make_nearby_motion({}, get_time() + 500ms));
  ASSERT_TRUE(simulation.run_until([&] { return shows_head(player, ship); }, 600ms));
  EXPECT_LE(std::chrono::abs(player.output_age), 20ms);
}

TEST_F(ViewerTest, ShowsAThreeSecondCrossing) {
  const UniverseTime crossing_time = get_time() + 200s;
  StateVector state = propagate(system, find_version(ship)->motion, crossing_time);
  state.velocity = state.velocity * -1;
  state = propagate(system, make_motion(kEarth, crossing_time, state), get_time());
  const VesselId debris = launch_vessel(make_motion(kEarth, get_time(), state));

  ASSERT_TRUE(simulation.run_until([&] { return player.view.contains(debris); }, 201s));
  EXPECT_NEAR(to_seconds(get_time() - crossing_time), -1.2, 0.5);
  ASSERT_TRUE(simulation.run_until([&] { return !player.view.contains(debris); }));
  EXPECT_NEAR(to_seconds(get_time() - crossing_time), 2.1, 0.5);
  EXPECT_EQ(player.frame_count, 3);
}

TEST_F(ViewerTest, CoastingViewIsRarelyPropagated) {
  for (int index = 1; index <= 20; ++index) launch_nearby({0, 0, index * 500.0});
  simulation.run_for(300s);
  EXPECT_EQ(player.view.size(), 21);
  const ViewStatistics statistics = views->get_statistics();
  RecordProperty("propagation_count", static_cast<int>(statistics.propagation_count));
  EXPECT_LT(statistics.propagation_count, 300);
  EXPECT_LE(statistics.opened_scene_count, 4);
  EXPECT_EQ(player.last_update.status(), v1::VIEW_STATUS_COMPLETE);
}

TEST_F(ViewerTest, ReplaysEachVersionOnTimeAndHoldsFew) {
  const UniverseTime start = get_time();
  for (int step = 0; step < 300; ++step) {
    simulation.run_for(200ms);
    apply_thrust(ship, 20);
    ASSERT_EQ(player.last_update.status(), v1::VIEW_STATUS_COMPLETE);
  }
  start_checkpoints();
  TestPlayer follower(*this, start + 100ms, make_focus(ship));
  for (uint64_t sequence = 2; sequence <= 300; ++sequence) {
    simulation.run_for(200ms);
    ASSERT_EQ(follower.view.at(ship)->sequence, sequence);
    ASSERT_LT(views->get_statistics().held_version_count, 80);
  }
}

TEST_F(ViewerTest, WriteDoesNotPostponeALandingThatWaitedForLogTime) {
  const VesselId remote = launch_nearby({500e3, 0, 0});
  TestPlayer lagging(*this, get_time() + 1s, make_focus(remote));
  lagging.max_log_time = get_log_time();
  ASSERT_FALSE(lagging.wait_for_landing(1s));

  lagging.max_log_time = ClusterTime(kEndOfTime.value);
  Version version = make_next_version(remote, v1::WRITE_KIND_UPDATE);
  version.stamp = lagging.get_time() + 500ms;
  version.motion = make_nearby_motion({{500e3, 0, 0}, {}}, version.stamp);
  commit_version(version);
  EXPECT_TRUE(lagging.wait_for_landing());
}

TEST_F(ViewerTest, CoalescesCorrectionsFromThePast) {
  const VesselId remote = launch_nearby({500e3, 0, 0});
  TestPlayer future(*this, get_time() + 24h, make_focus(remote));
  ASSERT_TRUE(future.wait_for_landing());
  for (int step = 0; step < 100; ++step) {
    update_vessel(remote, find_version(remote)->motion);
    simulation.run_for(50ms);
  }
  EXPECT_TRUE(simulation.run_until([&] { return shows_head(future, remote); }, 900ms));
  EXPECT_LT(views->get_statistics().received_version_count, 30);
}

TEST_F(ViewerTest, DeliversNearVesselsPromptlyAndOthersLessOften) {
  std::vector<VesselId> vessels;
  for (int index = 1; index <= 200; ++index) vessels.push_back(launch_nearby({0, 0, index * 50.0}));
  simulation.run_for(5s);
  const uint64_t initial_count = views->get_statistics().delivery_count;
  for (int step = 0; step < 100; ++step) {
    // Halfway through, the order of the distances is reversed.
    if (step == 50) std::ranges::reverse(vessels);
    for (int index = 0; index < 200; ++index) {
      update_vessel(vessels[index],
                    make_nearby_motion({{0, 0, 50 + index * 50.0}, {}}, get_time()));
    }
    simulation.run_for(100ms);
    if (step >= 50 && step < 60) continue;
    for (int index = 0; index < 32; ++index)
      ASSERT_TRUE(shows_head(player, vessels[index])) << step;
  }
  const uint64_t delivery_count = views->get_statistics().delivery_count - initial_count;
  RecordProperty("delivery_count", static_cast<int>(delivery_count));
  EXPECT_LT(delivery_count, 10'000);
}

TEST_F(ViewerTest, CrowdedSiteShowsTheNearestAndTheTarget) {
  const Vector3 site = get_surface_position(system.get_body(kEarth), 0, 0);
  std::vector<VesselId> vessels;
  for (int index = 0; index < 4000; ++index) {
    const Vector3 offset = Vector3{0, std::cos(index), std::sin(index)} * (316 * std::sqrt(index));
    vessels.push_back(launch_vessel(make_landed_motion(kEarth, get_time(), site + offset)));
  }
  simulation.run_for(1s);
  v1::Focus focus;
  focus.mutable_surface_point()->set_body_id(kEarth.value);
  focus.mutable_surface_point()->set_x_mm(std::llround(site.x * 1e3));
  focus.set_target_id(vessels.back().value);
  player.viewer->set_focus(focus);
  ASSERT_TRUE(player.wait_for_landing());

  std::set<VesselId> expected(vessels.begin(), vessels.begin() + 255);
  expected.insert(vessels.back());
  EXPECT_EQ(player.get_visible_vessels(), expected);
  EXPECT_NEAR(player.last_update.cut_distance_m(), 316 * std::sqrt(255), 20);
  RecordProperty("held_vessel_count", static_cast<int>(views->get_statistics().held_vessel_count));
  EXPECT_LT(views->get_statistics().held_vessel_count, 800);
}

TEST_F(ViewerTest, CrowdSharesASceneAndEachViewerMeasuresOnlyItsNeighbours) {
  std::vector<VesselId> vessels;
  const auto get_offset = [](size_t index) {
    return Vector3{0, 0, 100e3 + static_cast<double>(index)};
  };
  for (size_t index = 0; index < 3000; ++index) vessels.push_back(launch_nearby(get_offset(index)));
  std::list<TestPlayer> pilots;
  for (size_t index = 1; index <= 40; ++index)
    pilots.emplace_back(*this, get_time(), make_focus(vessels[50 * index]));
  for (TestPlayer& pilot : pilots) ASSERT_TRUE(pilot.wait_for_landing());
  EXPECT_LE(views->get_statistics().opened_scene_count, 8);

  const uint64_t initial_count = views->get_statistics().propagation_count;
  for (int step = 0; step < 15; ++step) {
    for (const VesselId vessel : vessels) apply_thrust(vessel, 1);
    simulation.run_for(200ms);
  }
  // Four passes over all members would take 12,000 measurements per viewer.
  EXPECT_LT((views->get_statistics().propagation_count - initial_count) / pilots.size(), 4000);
  const TestPlayer& pilot = pilots.back();
  for (size_t index = 1875; index <= 2125; ++index)
    ASSERT_TRUE(pilot.view.contains(vessels[index])) << index;

  update_vessel(vessels[0], get_current_motion(vessels[2000]));
  EXPECT_TRUE(simulation.run_until([&] { return shows_head(pilot, vessels[0]); }, 100ms));
}

TEST_F(ViewerTest, FocusLeavesACrowdForADistanceBeyondFloatPrecision) {
  for (int index = 0; index < 3000; ++index) launch_nearby({0, 0, 10.0 + index});
  std::list<TestPlayer> viewers;
  for (int index = 0; index < 40; ++index)
    viewers.emplace_back(*this, get_time(), make_focus(ship));
  for (TestPlayer& viewer : viewers) ASSERT_TRUE(viewer.wait_for_landing());
  simulation.run_for(1s);
  Motion motion = get_current_motion(ship);
  motion.position_mm = {71'234'567'890'123'456, 37'654'321'098'765'432, 0};
  update_vessel(ship, motion);
  simulation.run_for(2s);
  for (const TestPlayer& viewer : viewers) EXPECT_EQ(viewer.get_visible_vessels(), std::set{ship});
}

TEST_F(ViewerTest, DockedFocusStaysInViewAndFollowsItsHost) {
  // A day later the two were far apart, so the gateway has to fetch the host after the dock.
  player.viewer.reset();
  const VesselId station = launch_nearby({0, 0, 100}, {0, 4, 0});
  TestPlayer future(*this, get_time() + 24h, make_focus(ship));
  ASSERT_TRUE(future.wait_for_landing());
  EXPECT_THAT(future.get_visible_vessels(), UnorderedElementsAre(ship));
  future.frame_delay = 0ms;
  write_pair(v1::WRITE_KIND_DOCK, station, ship, 50ms);
  EXPECT_FALSE(simulation.run_until([&] { return !future.view.contains(ship); }, 1s));
  EXPECT_TRUE(shows_head(future, ship) && shows_head(future, station));
}

TEST_F(ViewerTest, NewSceneKeepsAVisitorWhoseDockIsAboveTheLowWatermark) {
  const VesselId station = launch_nearby({0, 0, 100});
  const VesselId visitor = launch_nearby({0, 0, 110});
  const VesselId remote_host = launch_nearby({0, 0, 500e3});
  const VesselId remote_visitor = launch_nearby({0, 0, 500e3});
  simulation.run_for(1s);
  // The intent of this trade keeps the low watermark below the pair time of the dock.
  write_pair(v1::WRITE_KIND_TRADE, remote_host, remote_visitor, 800ms);
  write_pair(v1::WRITE_KIND_DOCK, station, visitor, 10ms);
  simulation.run_for(400ms);
  update_vessel(ship, make_nearby_motion({{0, 0, 10e3}, {}}, get_time()));
  EXPECT_FALSE(simulation.run_until([&] { return !player.view.contains(visitor); }, 1s));
  EXPECT_TRUE(shows_head(player, station) && shows_head(player, visitor));
}

TEST_F(ViewerTest, NewSceneShowsAnUnseenVisitorWhoseDockIsAboveTheLowWatermark) {
  const VesselId station = launch_nearby({0, 0, 100e3});
  const VesselId visitor = launch_nearby({0, 0, 100e3 + 10});
  // The gateway holds the station's version from before the dock, but not the visitor's.
  player.viewer->set_tracked_vessels({&station, 1});
  const VesselId remote_host = launch_nearby({0, 0, 500e3});
  const VesselId remote_visitor = launch_nearby({0, 0, 500e3});
  simulation.run_for(1s);
  write_pair(v1::WRITE_KIND_TRADE, remote_host, remote_visitor, 800ms);
  write_pair(v1::WRITE_KIND_DOCK, station, visitor, 10ms);
  simulation.run_for(400ms);
  update_vessel(ship, make_nearby_motion({{0, 0, 99e3}, {}}, get_time()));
  ASSERT_TRUE(simulation.run_until([&] {
    return player.view.contains(station) && player.last_update.status() == v1::VIEW_STATUS_COMPLETE;
  }));
  EXPECT_TRUE(player.view.contains(visitor));
}

// The parameter selects the slow node and the visitor's shard.
class ConcurrentDockTest : public ViewerTest, public testing::WithParamInterface<size_t> {};

TEST_P(ConcurrentDockTest, LandingShowsAVisitorThatDocksWhileItsSceneLoads) {
  for (size_t count = 0; count < GetParam() % kShardCount; ++count) allocate_vessel_id();
  const VesselId station = launch_nearby({});
  const VesselId visitor = launch_nearby({});
  simulation.run_for(100ms);
  // One node loads the scene after the dock, which the other nodes apply late.
  const size_t slow_node = GetParam() / kShardCount;
  set_node_paused(slow_node, true);
  TestPlayer future(*this, get_time() + 10min, make_focus(ship));
  future.on_landing = [&] { EXPECT_TRUE(future.view.contains(visitor)); };
  simulation.run_for(150ms);
  for (size_t node = 0; node < kShardCount; ++node) set_node_stalled(node, node != slow_node);
  write_pair(v1::WRITE_KIND_DOCK, station, visitor, 0ms);
  simulation.run_for(50ms);
  set_node_paused(slow_node, false);
  simulation.run_for(150ms);
  for (size_t node = 0; node < kShardCount; ++node) set_node_stalled(node, false);
  ASSERT_TRUE(future.wait_for_landing(1s));
}

INSTANTIATE_TEST_SUITE_P(Placements, ConcurrentDockTest, testing::Range<size_t>(0, 9));

TEST_F(ViewerTest, CutDistanceChangesTogetherWithAWithheldDeparture) {
  const VesselId station = launch_nearby({0, 0, -100});
  const VesselId visitor = launch_nearby({0, 0, -110});
  write_pair(v1::WRITE_KIND_DOCK, station, visitor, 10ms);
  for (int index = 0; index < 300; ++index) launch_nearby({0, 0, 8e3 + index * 10});
  simulation.run_for(2s);
  ASSERT_TRUE(player.view.contains(visitor));
  const auto initial_cut_m = player.last_update.cut_distance_m();

  // The focus leaves its scene, so the view is inexact when the visitor is cut.
  player.frame_delay = 0ms;
  update_vessel(ship, make_nearby_motion({{0, 0, 22e3}, {}}, get_time()));
  ASSERT_TRUE(simulation.run_until(
      [&] { return player.last_update.cut_distance_m() != initial_cut_m; }, 1s));
  EXPECT_FALSE(player.view.contains(visitor));
}

TEST_F(ViewerTest, UnresolvedWriteIsHiddenAndThenMakesTheViewIncomplete) {
  const VesselId visitor = launch_nearby({0, 0, 100});
  write_pair(v1::WRITE_KIND_TRADE, ship, visitor, 3s);
  EXPECT_TRUE(wait_for_status(v1::VIEW_STATUS_INCOMPLETE, 1s));
  EXPECT_EQ(player.view.at(ship)->sequence, 1);
  EXPECT_TRUE(wait_for_status(v1::VIEW_STATUS_COMPLETE, 3s));
  EXPECT_TRUE(shows_head(player, ship) && shows_head(player, visitor));
}

TEST_F(ViewerTest, FastWarpSuspendsTheViewButNotTracking) {
  Version removal = make_next_version(launch_nearby({0, 0, 10}), v1::WRITE_KIND_REMOVE);
  removal.stamp = get_time() + 24h;
  commit_version(removal);
  player.viewer->set_tracked_vessels({&removal.vessel, 1});
  player.start_warp(100'000, 100h);
  ASSERT_TRUE(wait_for_status(v1::VIEW_STATUS_SUSPENDED, 100ms));
  EXPECT_TRUE(player.view.empty());
  simulation.run_for(700ms);
  EXPECT_EQ(player.tracked.at(removal.vessel)->sequence, 1);
  simulation.run_for(1100ms);
  EXPECT_TRUE(player.tracked.at(removal.vessel)->is_removal());

  ASSERT_TRUE(wait_for_status(v1::VIEW_STATUS_COMPLETE, 2s));
  EXPECT_EQ(player.landing_count, 2);
  EXPECT_LT(get_log_time() - player.clock.get_warp_end(), 100ms);
  EXPECT_THAT(player.get_visible_vessels(), UnorderedElementsAre(ship));
}

TEST_F(ViewerTest, LargeSceneIsKeptDuringAShortWarpOnly) {
  const Motion motion = get_current_motion(ship);
  for (int index = 0; index < 1100; ++index) launch_vessel(motion);
  simulation.run_for(2s);
  const uint64_t query_count = sum_statistic(&SceneStatistics::scene_query_count);
  player.start_warp(5, 12s);
  ASSERT_TRUE(wait_for_status(v1::VIEW_STATUS_SUSPENDED, 100ms));
  ASSERT_TRUE(wait_for_status(v1::VIEW_STATUS_COMPLETE, 3s));
  EXPECT_EQ(player.view.size(), 256);
  EXPECT_EQ(sum_statistic(&SceneStatistics::scene_query_count), query_count);

  player.start_warp(100, 10min);
  simulation.run_for(3s);
  EXPECT_EQ(sum_statistic(&SceneStatistics::member_count), 0);
  ASSERT_TRUE(wait_for_status(v1::VIEW_STATUS_COMPLETE, 4s));
  EXPECT_EQ(player.view.size(), 256);
}

TEST_F(ViewerTest, FastWarpThatIsReplacedBeforeARefreshEndsWithALanding) {
  player.max_log_time = player.get_log_time();
  simulation.run_for(50ms);
  player.start_warp(50, 1h);
  player.max_log_time = player.max_log_time + 1h;
  player.clock = {player.get_log_time() + 5s, player.get_time() + 5s, 2, player.get_time() + 1h};
  player.viewer->on_clock_changed();
  simulation.run_for(250ms);
  EXPECT_EQ(player.landing_count, 2);
}

TEST_F(ViewerTest, SlowWarpKeepsTheViewAndEndsWithALanding) {
  player.start_warp(4, 8s);
  EXPECT_FALSE(simulation.run_until([&] { return player.view.empty(); }, 2250ms));
  EXPECT_EQ(player.landing_count, 2);
}

TEST_F(ViewerTest, PreparedLandingShowsNothingAndWaitsForEveryShard) {
  const Clock target{get_log_time(), get_time() + 1h};
  const VesselId later = launch_vessel(make_nearby_motion({}, get_time() + 59min));
  for (const size_t node : {0, 1}) set_node_reachable(node, false);
  bool is_assembled = false;
  player.viewer->prepare_landing(target, make_focus(ship), [&] { is_assembled = true; });
  EXPECT_TRUE(wait_for_status(v1::VIEW_STATUS_INCOMPLETE, 1s));
  EXPECT_FALSE(simulation.run_until([&] { return is_assembled; }, 3s));

  set_node_reachable(0, true);
  ASSERT_TRUE(simulation.run_until([&] { return is_assembled; }, 1s));
  simulation.run_for(1s);
  EXPECT_THAT(player.get_visible_vessels(), UnorderedElementsAre(ship));
  player.clock = target;
  player.viewer->adopt_prepared_landing();
  ASSERT_TRUE(player.wait_for_landing(5ms));
  EXPECT_THAT(player.get_visible_vessels(), UnorderedElementsAre(ship, later));
}

TEST_F(ViewerTest, PreparedLandingReflectsWritesBeforeALaterWarpOrFocusChange) {
  for (const bool starts_warp : {false, true}) {
    const Clock target{get_log_time(), player.get_time() + 1h};
    bool is_assembled = false;
    player.viewer->prepare_landing(target, make_focus(ship), [&] { is_assembled = true; });
    ASSERT_TRUE(simulation.run_until([&] { return is_assembled; }, 1s));

    update_vessel(ship, make_nearby_motion({}, get_time()));
    starts_warp ? player.start_warp(10, 3s) : player.viewer->set_focus(make_focus(ship));
    player.clock = target;
    player.viewer->adopt_prepared_landing();
    ASSERT_TRUE(player.wait_for_landing());
    EXPECT_TRUE(shows_head(player, ship)) << starts_warp;
  }
}

TEST_F(ViewerTest, CrashedFocusHasNoView) {
  update_vessel(ship, make_motion(kEarth, get_time(), {{6.4e6, 0, 0}, {-1000, 10, 0}}));
  const UniverseTime crash_time = predict_crash_time(system, find_version(ship)->motion);
  ASSERT_TRUE(wait_for_status(v1::VIEW_STATUS_NO_FOCUS, 60s));
  EXPECT_NEAR(to_seconds(get_time() - crash_time), 0.5, 0.5);
  EXPECT_TRUE(player.view.empty());
}

TEST_F(ViewerTest, ViewFollowsAnEscapingFocus) {
  const double edge_m = system.get_body(kMoon).sphere_of_influence_m;
  update_vessel(ship, make_motion(kMoon, get_time(), {{edge_m - 10e3, 0, 0}, {2000, 10, 0}}));
  const UniverseTime later = get_time() + 6s;
  const Location location = locate(system, find_version(ship)->motion, later);
  ASSERT_EQ(location.body, kEarth);
  const VesselId neighbour = launch_vessel(make_motion(kEarth, later, location.state));
  simulation.run_for(7s);
  EXPECT_THAT(player.get_visible_vessels(), UnorderedElementsAre(ship, neighbour));
  EXPECT_EQ(player.last_update.status(), v1::VIEW_STATUS_COMPLETE);
}

TEST_F(ViewerTest, SlowReaderGetsOnlyTheNewestVersion) {
  player.frame_delay = 1h;
  for (int step = 0; step < 50; ++step) {
    apply_thrust(ship, 1);
    simulation.run_for(200ms);
  }
  player.receive_frame();
  EXPECT_EQ(player.last_update.versions_size(), 1);
  EXPECT_TRUE(shows_head(player, ship));
}

TEST_F(ViewerTest, FeedsLeaveAStalledNode) {
  for (size_t node = 0; node < kShardCount; ++node) {
    set_node_stalled(node, true);
    const size_t expected_size = player.view.size() + kShardCount;
    for (size_t shard = 0; shard < kShardCount; ++shard) launch_nearby({0, 0, 100});
    EXPECT_TRUE(simulation.run_until([&] { return player.view.size() == expected_size; }, 3s));
    EXPECT_TRUE(wait_for_status(v1::VIEW_STATUS_COMPLETE, 500ms));
    set_node_stalled(node, false);
    simulation.run_for(3s);
  }
  EXPECT_GT(views->get_statistics().opened_feed_count, 2);
}

TEST_F(ViewerTest, FeedLeavesAStalledNodeOneSecondAfterAFailoverToIt) {
  for (const size_t node : {0, 1, 2}) set_node_reachable(node, false);
  set_node_stalled(0, true);
  simulation.run_for(1s);
  set_node_reachable(0, true);
  simulation.run_for(400ms);
  for (const size_t node : {1, 2}) set_node_reachable(node, true);
  for (size_t shard = 0; shard < kShardCount; ++shard) launch_nearby({0, 0, 100});
  EXPECT_TRUE(simulation.run_until([&] { return player.view.size() == 4; }, 900ms));
}

TEST_F(ViewerTest, FeedsThatLagButAdvanceMoveOnlyAfterHalfAMinute) {
  simulation.run_for(3s);
  const uint64_t opened_count = views->get_statistics().opened_feed_count;
  for (; apply_delay < 2s; apply_delay += 100ms) simulation.run_for(200ms);
  simulation.run_for(25s);
  EXPECT_FALSE(views->is_complete());
  EXPECT_EQ(views->get_statistics().opened_feed_count, opened_count);
  simulation.run_for(10s);
  EXPECT_GT(views->get_statistics().opened_feed_count, opened_count);
}

TEST_F(ViewerTest, NoFeedOpensOnALaggingReplica) {
  const size_t lagging = get_scene_statistics(0).feed_count > 0 ? 0 : 1;
  for (const size_t node : {0, 1, 2}) set_node_reachable(node, false);
  announce_lag(lagging);
  simulation.run_for(1s);
  for (const size_t node : {0, 1, 2}) set_node_reachable(node, true);
  EXPECT_FALSE(
      simulation.run_until([&] { return get_scene_statistics(lagging).feed_count > 0; }, 3s));
  EXPECT_TRUE(views->is_complete());
}

TEST_F(ViewerTest, FeedsLeaveAStalledReplicaSoonerIfItAnnouncesTheLag) {
  simulation.run_for(3s);
  size_t stalled = 0;
  while (get_scene_statistics(stalled).feed_count == 0) ++stalled;
  set_node_stalled(stalled, true);
  announce_lag(stalled);
  EXPECT_TRUE(
      simulation.run_until([&] { return get_scene_statistics(stalled).feed_count == 0; }, 1200ms));
}

TEST_F(ViewerTest, FeedsLeaveAClosedReplica) {
  close_replicas(get_scene_statistics(0).feed_count > 0 ? 0 : 1);
  for (size_t shard = 0; shard < kShardCount; ++shard) launch_nearby({0, 0, 100});
  EXPECT_TRUE(simulation.run_until([&] { return player.view.size() == 4; }, 500ms));
}

}  // namespace
}  // namespace subspace
