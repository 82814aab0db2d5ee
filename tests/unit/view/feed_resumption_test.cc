#include <gtest/gtest.h>

#include "feed/lag_bounds.h"
#include "test_universe.h"

namespace subspace {
namespace {

// The parameter shifts the failure against the periods of matching and of resume timestamps.
class FeedResumptionTest : public testing::TestWithParam<int>, public TestUniverse {
 protected:
  // One vessel per shard.
  std::vector<VesselId> launch_vessels(const Vector3& offset) {
    std::vector<VesselId> vessels(kShardCount);
    for (VesselId& vessel : vessels) vessel = launch_nearby(offset);
    return vessels;
  }

  void wait_for_resume_timestamps() { simulation.run_for(3s + GetParam() * 100ms); }

  std::array<size_t, kShardCount> sort_nodes_by_member_count() const {
    std::array<size_t, kShardCount> nodes{0, 1, 2};
    std::ranges::sort(nodes, {},
                      [this](size_t node) { return get_scene_statistics(node).member_count; });
    return nodes;
  }

  // One of this node's two shards moves to the other node that has scenes, which resumes it.
  void fail_busiest_node() {
    const std::array nodes = sort_nodes_by_member_count();
    const SceneStatistics before = get_scene_statistics(nodes[1]);
    set_node_reachable(nodes[2], false);
    simulation.run_for(900ms);
    EXPECT_EQ(get_scene_statistics(nodes[1]).feed_count, before.feed_count + 1);
    EXPECT_EQ(get_scene_statistics(nodes[1]).scene_query_count, before.scene_query_count);
    // Any change of routes postpones the next plan of the feeds.
    set_node_reachable(nodes[2], true);
    simulation.run_for(900ms);
  }

  void expect_heads(const TestPlayer& viewer, std::span<const VesselId> vessels) {
    for (const VesselId vessel : vessels) {
      ASSERT_TRUE(viewer.view.contains(vessel));
      EXPECT_EQ(viewer.view.at(vessel), find_version(vessel));
    }
  }

  std::vector<VesselId> members = launch_vessels({0, 0, 100});
  TestPlayer player{*this, get_time(), make_focus(members[0])};
};

TEST_P(FeedResumptionTest, ReportsMissedLaunchesUpdatesAndRemovals) {
  const std::vector<VesselId> removed = launch_vessels({0, 0, 200});
  wait_for_resume_timestamps();
  const std::vector<VesselId> launched = launch_vessels({0, 0, 300});
  for (const VesselId vessel : members) apply_thrust(vessel, 1);
  for (const VesselId vessel : removed)
    commit_version(make_next_version(vessel, v1::WRITE_KIND_REMOVE));
  fail_busiest_node();
  expect_heads(player, members);
  expect_heads(player, launched);
  EXPECT_EQ(player.view.size(), members.size() + launched.size());
}

TEST_P(FeedResumptionTest, ReportsCorrectionsThatTheOldFeedHadDelayed) {
  TestPlayer viewer(*this, get_time() + 10min, make_focus(members[0]));
  wait_for_resume_timestamps();
  for (const VesselId vessel : members) apply_thrust(vessel, 1);
  player.viewer->set_focus({});
  simulation.run_for(100ms);
  for (const VesselId vessel : members) apply_thrust(vessel, 1);
  simulation.run_for(200ms);
  fail_busiest_node();
  expect_heads(viewer, members);
}

TEST_P(FeedResumptionTest, ReportsContactsThatTheOldFeedHadDeferred) {
  // The update stays close to the previous version, and reaches the focus 10 minutes later.
  const UniverseTime burn_time = get_time() + 3s + GetParam() * 100ms;
  const UniverseTime later = burn_time + 10min;
  const Motion burn = make_nearby_motion({{0, 0, 100e3}, {0, 0, 100}}, burn_time);
  const std::vector<VesselId> others = launch_vessels({0, 0, 100e3});
  const VesselId focus = launch_vessel(make_motion(kEarth, later, propagate(system, burn, later)));
  for (int count = 0; count < 4; ++count) launch_vessels({0, 0, 200});
  TestPlayer viewer(*this, later, make_focus(focus));
  wait_for_resume_timestamps();
  for (const VesselId vessel : others) {
    commit_version(make_next_version(vessel, v1::WRITE_KIND_SET_ACCESS));
    update_vessel(vessel, burn);
  }
  simulation.run_for(300ms);
  fail_busiest_node();
  expect_heads(viewer, others);
}

TEST_P(FeedResumptionTest, NodeWithoutScenesResumesAFeed) {
  const std::vector<VesselId> arriving = launch_vessels({500e3, 0, 0});
  wait_for_resume_timestamps();
  const size_t idle_node = sort_nodes_by_member_count()[0];
  const SceneStatistics before = get_scene_statistics(idle_node);
  ASSERT_EQ(before.scene_count, 0);
  for (const VesselId vessel : members) apply_thrust(vessel, 1);
  for (const VesselId vessel : arriving)
    update_vessel(vessel, make_nearby_motion({{0, 0, 200}, {}}, get_time()));
  fail_busiest_node();
  EXPECT_EQ(get_scene_statistics(idle_node).scene_count, 1);
  EXPECT_EQ(get_scene_statistics(idle_node).scene_query_count, before.scene_query_count);
  expect_heads(player, members);
  expect_heads(player, arriving);
}

TEST_P(FeedResumptionTest, EndsAlthoughTheLandingClassIsStarved) {
  wait_for_resume_timestamps();
  delay_class(SchedulingClass::kLanding, 20s);
  for (const VesselId vessel : members) apply_thrust(vessel, 1);
  fail_busiest_node();
  EXPECT_EQ(player.last_update.status(), v1::VIEW_STATUS_COMPLETE);
  expect_heads(player, members);
}

TEST_P(FeedResumptionTest, NeedsNoQueryAlthoughItOutlastsTheMatchLog) {
  const std::vector<VesselId> arriving = launch_vessels({500e3, 0, 0});
  wait_for_resume_timestamps();
  for (const VesselId vessel : arriving)
    update_vessel(vessel, make_nearby_motion({{0, 0, 200}, {}}, get_time()));
  const std::array nodes = sort_nodes_by_member_count();
  const uint64_t query_count = get_scene_statistics(nodes[1]).scene_query_count;
  const Duration delay = lag::kMatchLogRetention + 2s;
  delay_class(SchedulingClass::kFeed, delay);
  set_node_reachable(nodes[2], false);
  for (Duration elapsed = 0s; elapsed < delay + 2s; elapsed += 100ms) {
    if (elapsed == delay) delay_class(SchedulingClass::kFeed, 0s);
    // These writes expire the log. The changes of routes postpone the next plan of the feeds.
    for (int count = 0; count < 4; ++count) launch_vessels({-900e3, 0, 0});
    if (elapsed > 500ms) announce_serving(nodes[0], ShardId(nodes[0]), elapsed % 200ms == 0s);
    simulation.run_for(100ms);
  }
  EXPECT_EQ(get_scene_statistics(nodes[1]).scene_query_count, query_count);
  EXPECT_EQ(player.last_update.status(), v1::VIEW_STATUS_COMPLETE);
  expect_heads(player, arriving);
}

TEST_P(FeedResumptionTest, FeedsFromOneNodeMergeWithoutAQueryWhileRoutesChange) {
  wait_for_resume_timestamps();
  // Shard 1 becomes available on node 0 after shard 0.
  for (const size_t node : {0, 1, 2}) set_node_reachable(node, false);
  announce_serving(0, ShardId(1), false);
  simulation.run_for(300ms);
  set_node_reachable(0, true);
  simulation.run_for(300ms);
  announce_serving(0, ShardId(1), true);
  simulation.run_for(300ms);
  set_node_reachable(1, true);
  simulation.run_for(300ms);
  const SceneStatistics before = get_scene_statistics(0);
  ASSERT_EQ(before.feed_count, 2);

  for (int count = 0; count < 80; ++count) {
    set_node_reachable(2, count % 2 == 0);
    for (const VesselId vessel : members) update_vessel(vessel, get_current_motion(vessel));
    simulation.run_for(100ms);
    ASSERT_EQ(player.last_update.status(), v1::VIEW_STATUS_COMPLETE);
  }
  EXPECT_EQ(get_scene_statistics(0).feed_count, 1);
  EXPECT_EQ(get_scene_statistics(0).scene_query_count, before.scene_query_count);
  simulation.run_for(200ms);
  expect_heads(player, members);
}

INSTANTIATE_TEST_SUITE_P(Phases, FeedResumptionTest, testing::Range(0, 8));

}  // namespace
}  // namespace subspace
