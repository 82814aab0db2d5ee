#include <deque>

#include <gtest/gtest.h>

#include "scripted_gateway.h"
#include "test_universe.h"

namespace subspace {
namespace {

// One window holds about 28 of the crowd's 400 versions.
class FeedCreditTest : public testing::Test, public TestUniverse {
 protected:
  static constexpr uint64_t kCrowdScene = 1;
  static constexpr uint64_t kSmallScene = 2;
  static constexpr Vector3 kRemotePosition{200e3, 0, 0};

  FeedCreditTest() {
    for (VesselId& vessel : crowd) vessel = launch_on_first_shard({0, 0, 100});
    simulation.run_for(100ms);
    gateway.open_scene(kCrowdScene, get_current_motion(crowd[0]));
    gateway.open_scene(kSmallScene, get_current_motion(bystander));
    run_with_credit(100ms, 2ms);
    EXPECT_EQ(gateway.loaded_ids.size(), 2);
  }

  VesselId launch_on_first_shard(Vector3 position) {
    for (uint32_t count = 1; count < kShardCount; ++count) allocate_vessel_id();
    return launch_nearby(position);
  }

  void write_new_payload(VesselId vessel) {
    Version version = make_next_version(vessel, v1::WRITE_KIND_UPDATE);
    version.payload.assign(kMinFeedWindowBytes / 40, static_cast<char>(version.sequence));
    commit_version(version);
  }

  void update_crowd() {
    for (const VesselId vessel : crowd) write_new_payload(vessel);
  }

  void run_with_credit(Duration duration, Duration credit_interval) {
    for (; duration > 0ms; duration -= credit_interval) {
      gateway.grant_credit();
      simulation.run_for(credit_interval);
    }
  }

  bool has_head(VesselId vessel) {
    return gateway.get_sequence(vessel) == find_version(vessel)->sequence;
  }

  ScriptedGateway gateway{*this};
  VesselId bystander = launch_on_first_shard(kRemotePosition);
  std::vector<VesselId> crowd = std::vector<VesselId>(400);
};

TEST_F(FeedCreditTest, WritesCoalesceWithoutCreditWhileReportsContinue) {
  const size_t loaded_bytes = gateway.run_bytes;
  const ClusterTime start_time = get_log_time();
  for (int round = 0; round < 30; ++round) {
    update_crowd();
    simulation.run_for(100ms);
  }
  EXPECT_LT(gateway.run_bytes - loaded_bytes, kMinFeedWindowBytes + 2048);
  EXPECT_GT(gateway.log_time, get_log_time() - 400ms);
  EXPECT_LE(gateway.resume_timestamp, start_time);
  EXPECT_EQ(gateway.lagging_ids, std::set{kCrowdScene});

  gateway.runs.clear();
  run_with_credit(2s, 10ms);
  for (const VesselId vessel : crowd) {
    EXPECT_EQ(gateway.runs[vessel].size(), 1);
    EXPECT_TRUE(has_head(vessel));
  }
  EXPECT_GT(gateway.resume_timestamp, start_time + 3s);
  EXPECT_TRUE(gateway.lagging_ids.empty());
}

TEST_F(FeedCreditTest, SmallSceneLagsWithTheContactOfAVesselThatWaitsInACrowd) {
  update_crowd();
  simulation.run_for(100ms);
  update_vessel(crowd.back(), get_current_motion(bystander));
  simulation.run_for(2s);
  EXPECT_EQ(gateway.lagging_ids, (std::set{kCrowdScene, kSmallScene}));
  run_with_credit(20ms, 20ms);
  EXPECT_TRUE(has_head(crowd.back()));
}

TEST_F(FeedCreditTest, WatchLagsWithItsVesselInACrowd) {
  gateway.open_watch(3, crowd.back(), get_time());
  gateway.open_watch(4, bystander, get_time());
  simulation.run_for(100ms);
  update_crowd();
  simulation.run_for(2s);
  EXPECT_EQ(gateway.lagging_ids, (std::set<uint64_t>{kCrowdScene, 3}));
}

TEST_F(FeedCreditTest, LoadOnAnIdleFeedTakesTheWindowsOfAllLanes) {
  constexpr Vector3 kSite{-200e3, 0, 0};
  VesselId vessel;
  for (int count = 0; count < 200; ++count)
    write_new_payload(vessel = launch_on_first_shard(kSite));
  run_with_credit(1s, 20ms);
  const size_t initial_bytes = gateway.run_bytes;
  gateway.open_scene(3, get_current_motion(vessel));
  simulation.run_for(200ms);
  EXPECT_GE(gateway.run_bytes - initial_bytes, 3 * kMinFeedWindowBytes);
  EXPECT_LT(gateway.run_bytes - initial_bytes, 3 * kMinFeedWindowBytes + 2048);
}

TEST_F(FeedCreditTest, UpdatesOfASmallSceneTakeTheNextCredit) {
  for (int round = 0; round < 30; ++round) {
    update_crowd();
    write_new_payload(bystander);
    simulation.run_for(100ms);
    run_with_credit(20ms, 20ms);
    ASSERT_TRUE(has_head(bystander));
  }
  EXPECT_EQ(gateway.lagging_ids, std::set{kCrowdScene});
  for (const VesselId vessel : crowd) EXPECT_GT(gateway.get_sequence(vessel), 10);
}

TEST_F(FeedCreditTest, SmallSceneLoadsAndIsConfirmedAheadOfCrowds) {
  for (uint64_t id = 10; id < 50; ++id) gateway.open_scene(id, get_current_motion(crowd[0]));
  simulation.run_for(100ms);
  update_crowd();
  gateway.open_scene(50, get_current_motion(bystander));
  gateway.send_barrier(1, {kCrowdScene, 50});
  simulation.run_for(100ms);
  // The load and the confirmation may each wait for another kind of work, and for the oldest item.
  run_with_credit(5 * 20ms, 20ms);
  EXPECT_EQ(gateway.confirmed_ids, std::set<uint64_t>{50});
  EXPECT_FALSE(gateway.loaded_ids.contains(49));

  run_with_credit(2s, 20ms);
  EXPECT_EQ(gateway.loaded_ids.size(), 43);
  EXPECT_EQ(gateway.confirmed_ids.size(), 2);
}

TEST_F(FeedCreditTest, ConfirmationFollowsEveryEarlierWrite) {
  update_crowd();
  gateway.send_barrier(1, {kCrowdScene});
  for (int count = 0; count < 100 && gateway.confirmed_ids.empty(); ++count)
    run_with_credit(20ms, 20ms);
  EXPECT_EQ(gateway.confirmed_ids.size(), 1);
  for (const VesselId vessel : crowd) EXPECT_TRUE(has_head(vessel));
}

TEST_F(FeedCreditTest, ConfirmationWithoutUnsentWritesNeedsNoCredit) {
  update_crowd();
  // Their loads use up the credit.
  for (uint64_t id = 10; id < 50; ++id) gateway.open_scene(id, get_current_motion(crowd[0]));
  simulation.run_for(100ms);
  gateway.send_barrier(1, {kSmallScene, kCrowdScene});
  simulation.run_for(100ms);
  EXPECT_FALSE(gateway.loaded_ids.contains(49));
  EXPECT_EQ(gateway.confirmed_ids, std::set{kSmallScene});
}

TEST_F(FeedCreditTest, ResolvedTimeWaitsForEventsAndSkippedTradesLeaveAGap) {
  const ClusterTime start_time = get_log_time();
  for (int round = 0; round < 5; ++round) {
    for (size_t index = 0; index < crowd.size(); index += 2)
      write_pair(v1::WRITE_KIND_TRADE, crowd[index], crowd[index + 1], 0ms);
    simulation.run_for(200ms);
  }
  EXPECT_LE(gateway.resolved_time, start_time);
  const VesselId vessel = crowd.back();
  const uint64_t sent_sequence = gateway.get_sequence(vessel);

  gateway.runs.clear();
  run_with_credit(1s, 20ms);
  EXPECT_GT(gateway.resolved_time, find_version(vessel)->pair_time);
  const std::vector<ScriptedGateway::Run>& runs = gateway.runs[vessel];
  ASSERT_EQ(runs.size(), 2);
  EXPECT_EQ(runs[0].header.first_sequence, sent_sequence + 1);
  EXPECT_EQ(runs[0].sequence, 0);
  EXPECT_EQ(runs[1].header.first_sequence, 6);
  EXPECT_EQ(runs[1].sequence, 6);
}

TEST_F(FeedCreditTest, LiveUpdateOmitsTheUnchangedPayload) {
  write_new_payload(bystander);
  simulation.run_for(100ms);
  const size_t previous_bytes = gateway.run_bytes;
  Version version = make_next_version(bystander, v1::WRITE_KIND_UPDATE);
  version.payload = find_version(bystander)->payload;
  version.payload[200] = 'x';
  commit_version(version);
  simulation.run_for(100ms);
  EXPECT_TRUE(has_head(bystander));
  EXPECT_LT(gateway.run_bytes - previous_bytes, 64);
}

TEST_F(FeedCreditTest, UpdateThatWaitsForCreditStillOmitsTheUnchangedPayload) {
  update_crowd();
  run_with_credit(500ms, 2ms);
  const size_t previous_bytes = gateway.run_bytes;
  // These use up the window, so all others wait.
  const auto [changed, unchanged] =
      std::pair(std::span(crowd).first(50), std::span(crowd).last(350));
  for (const VesselId vessel : changed) write_new_payload(vessel);
  for (const VesselId vessel : unchanged) {
    Version version = make_next_version(vessel, v1::WRITE_KIND_UPDATE);
    version.payload = find_version(vessel)->payload;
    commit_version(version);
  }
  simulation.run_for(100ms);
  ASSERT_FALSE(has_head(unchanged.front()));
  run_with_credit(500ms, 2ms);
  for (const VesselId vessel : crowd) EXPECT_TRUE(has_head(vessel));
  EXPECT_LT(gateway.run_bytes - previous_bytes, changed.size() * 600 + unchanged.size() * 64);
}

TEST_F(FeedCreditTest, OnlyRepeatedCorrectionsAreDelayed) {
  const VesselId vessel = launch_on_first_shard({-200e3, 0, 0});
  const UniverseTime later = get_time() + 20s;
  gateway.open_scene(
      3, make_motion(kEarth, later, propagate(system, find_version(vessel)->motion, later)));
  simulation.run_for(200ms);
  write_new_payload(vessel);
  EXPECT_TRUE(simulation.run_until([&] { return has_head(vessel); }, 100ms));

  gateway.runs.clear();
  for (int count = 0; count < 40; ++count) {
    write_new_payload(vessel);
    simulation.run_for(50ms);
  }
  EXPECT_TRUE(simulation.run_until([&] { return has_head(vessel); }, 600ms));
  EXPECT_LE(gateway.runs[vessel].size(), 5);
}

class FeedMoveTest : public testing::Test, public TestUniverse {
 protected:
  FeedMoveTest() { simulation.run_for(3s); }
};

TEST_F(FeedMoveTest, OverloadedGatewayKeepsItsFeedsAndCatchesUp) {
  std::vector<VesselId> vessels(200);
  for (VesselId& vessel : vessels) vessel = launch_nearby({0, 0, 100});
  TestPlayer player(*this, get_time(), make_focus(vessels[0]));
  ASSERT_TRUE(player.wait_for_landing());
  const uint64_t opened_feed_count = views->get_statistics().opened_feed_count;

  gateway_loop.set_operation_cost(10ms);
  for (int round = 0; round < 200; ++round) {
    for (const VesselId vessel : vessels) update_vessel(vessel, get_current_motion(vessel));
    simulation.run_for(40ms);
  }
  gateway_loop.set_operation_cost(0ms);
  simulation.run_for(8s);
  EXPECT_GT(sum_statistic(&SceneStatistics::coalesced_write_count), 10'000);
  EXPECT_EQ(views->get_statistics().opened_feed_count, opened_feed_count);
  EXPECT_TRUE(views->is_complete());
  for (const VesselId vessel : vessels) EXPECT_EQ(player.view[vessel], find_version(vessel));
}

TEST_F(FeedMoveTest, FeedLeavesAReplicaThatCannotAnswerQueries) {
  // With this many scenes, the gateway does not plan its feeds anew for a minute.
  std::deque<TestPlayer> players;
  const VesselId vessel = launch_nearby({});
  for (int index = 0; index < 80; ++index)
    players.emplace_back(*this, get_time() + index * 1h, make_focus(vessel));
  simulation.run_for(1s);
  const size_t loading = get_scene_statistics(0).feed_count > 0 ? 0 : 1;
  stall_queries(loading);
  TestPlayer player(*this, get_time() + 100h, make_focus(vessel));
  EXPECT_FALSE(player.wait_for_landing(2s));
  announce_lag(loading);
  EXPECT_TRUE(player.wait_for_landing(600ms));
}

TEST_F(FeedMoveTest, FeedsReturnToTheGatewaysMachineWithinSeconds) {
  add_to_gateway_machine(0);
  set_node_reachable(0, false);
  // With this many scenes, other feeds stay for at least 15 s.
  std::deque<TestPlayer> players;
  const VesselId vessel = launch_nearby({});
  for (int index = 0; index < 80; ++index)
    players.emplace_back(*this, get_time() + index * 1h, make_focus(vessel));
  simulation.run_for(2s);
  ASSERT_EQ(get_scene_statistics(0).feed_count, 0);
  set_node_reachable(0, true);
  simulation.run_for(5s);
  EXPECT_EQ(get_scene_statistics(0).feed_count, 1);
  const uint64_t opened_feed_count = views->get_statistics().opened_feed_count;
  simulation.run_for(10s);
  EXPECT_EQ(views->get_statistics().opened_feed_count, opened_feed_count);
}

TEST_F(FeedMoveTest, NewFeedServesOnceItsStalledShardHasMoved) {
  stalled_shard = ShardId(1);
  ScriptedGateway gateway(*this, {0, 1});
  simulation.run_for(500ms);
  EXPECT_EQ(gateway.log_time, ClusterTime());
  gateway.close_shard(1);
  simulation.run_for(100ms);
  EXPECT_GT(gateway.log_time, get_log_time() - 200ms);
}

TEST_F(FeedMoveTest, OneAdvanceOfAStalledReplicaDoesNotPostponeTheMove) {
  size_t stalled = 0;
  while (get_scene_statistics(stalled).feed_count == 0) ++stalled;
  set_node_stalled(stalled, true);
  announce_lag(stalled);
  // The gateway cannot know of another replica yet.
  for (size_t node = 0; node < kShardCount; ++node) set_node_reachable(node, node == stalled);
  simulation.run_for(3s);
  apply_delay = 2s;
  set_node_stalled(stalled, false);
  simulation.run_for(30ms);
  set_node_stalled(stalled, true);
  apply_delay = 0s;
  simulation.run_for(250ms);

  for (size_t node = 0; node < kShardCount; ++node) set_node_reachable(node, true);
  EXPECT_TRUE(
      simulation.run_until([&] { return get_scene_statistics(stalled).feed_count == 0; }, 500ms));
}

}  // namespace
}  // namespace subspace
