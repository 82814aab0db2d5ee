#include <gtest/gtest.h>

#include "test_universe.h"

namespace subspace {
namespace {

// The parameter shifts the failure against the periods of matching and of settled times.
class FeedResumptionTest : public testing::TestWithParam<int>, public TestUniverse {
 protected:
  // One vessel per shard.
  std::vector<VesselId> launch_vessels(const Vector3& offset) {
    std::vector<VesselId> vessels(kShardCount);
    for (VesselId& vessel : vessels) vessel = launch_nearby(offset);
    return vessels;
  }

  void wait_for_settled_times() { simulation.run_for(3s + GetParam() * 100ms); }

  // One of this node's two shards moves to the other node that has scenes, which resumes it.
  void fail_busiest_node() {
    std::array<size_t, kShardCount> nodes{0, 1, 2};
    std::ranges::sort(nodes, {},
                      [this](size_t node) { return get_scene_statistics(node).member_count; });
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
  wait_for_settled_times();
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
  wait_for_settled_times();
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
  wait_for_settled_times();
  for (const VesselId vessel : others) {
    commit_version(make_next_version(vessel, v1::WRITE_KIND_SET_ACCESS));
    update_vessel(vessel, burn);
  }
  simulation.run_for(300ms);
  fail_busiest_node();
  expect_heads(viewer, others);
}

INSTANTIATE_TEST_SUITE_P(Phases, FeedResumptionTest, testing::Range(0, 8));

}  // namespace
}  // namespace subspace
