#include <gmock/gmock.h>

#include "unit/replication/test_cluster.h"

namespace subspace {
namespace {

using testing::ElementsAre;

class ReplicaHostTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.wait_until_converged());
    ASSERT_EQ(cluster.get_status(kNode1).role, ReplicaRole::kLeader);
  }

  TestStateMachine& get_leader() { return *cluster.find_state_machine(kNode1); }

  void run_load(Duration duration) {
    cluster.set_load_enabled(true);
    cluster.run_for(duration);
  }

  ReplicationTestCluster cluster;
};

TEST_F(ReplicaHostTest, ReplicaAnnouncesLagWhileItAppliesNoEntries) {
  const auto is_lagging = [&] { return cluster.get_router(kNode4).is_lagging(kShard, kNode3); };
  EXPECT_FALSE(cluster.run_until(is_lagging, 5s));
  for (const NodeId node : {kNode1, kNode2}) cluster.stop_node(node);
  EXPECT_TRUE(cluster.run_until(is_lagging, 1500ms));
  for (const NodeId node : {kNode1, kNode2}) ASSERT_TRUE(cluster.start_node(node).ok());
  EXPECT_TRUE(cluster.run_until([&] { return !is_lagging(); }));
}

TEST_F(ReplicaHostTest, RestartedNodeStartsAllItsStateMachinesTogether) {
  cluster.stop_node(kNode3);
  ASSERT_TRUE(cluster.start_node(kNode3).ok());
  const auto count_started = [&] {
    return std::ranges::count_if(cluster.histories, [&](const auto& entry) {
      return cluster.find_state_machine(kNode3, entry.first) != nullptr;
    });
  };
  ASSERT_TRUE(cluster.run_until([&] { return count_started() > 0; }));
  EXPECT_EQ(count_started(), 3);
}

TEST(ReplicaHostFoundingTest, PreferredLeadersAreElectedBeforeAnElectionTimeout) {
  ReplicationTestCluster cluster(1, 12);
  cluster.run_for(400ms);
  for (ShardId shard; shard.value < 12; ++shard.value) {
    EXPECT_EQ(cluster.get_router(kNode4).find_leader(shard), NodeId(shard.value % 3 + 1));
    EXPECT_EQ(cluster.get_router(kNode4).get_serving_nodes(shard).size(), 3);
  }
}

TEST(ReplicaHostFoundingTest, RestoredRecordsReachAReplicaAddedBeforeTheFirstCheckpoint) {
  ReplicationTestCluster cluster(1, 0, {.checkpoint_interval = 1h});
  cluster.histories[kShard].commands = {"restored"};
  WriteBatch backup;
  backup.put(TestStateMachine::get_table(0), TestStateMachine::make_key(kShard, 0), "restored");
  ASSERT_TRUE(cluster.get_machine(kNode1).get_store().write(backup).ok());
  cluster.get_host(kNode1).add_founding_group(kShard, {kNode1});
  cluster.set_placement(kShard, {kNode1, kNode2});
  EXPECT_TRUE(cluster.wait_until_converged());
}

TEST(ReplicaHostCompactionTest, EarlyCheckpointsOfAFollowerKeepWhatAnAbsentMemberLacks) {
  ReplicationTestCluster cluster(1, 1, {.checkpoint_interval = 1h});
  ASSERT_TRUE(cluster.wait_until_converged());
  cluster.stop_node(kNode3);
  const LogIndex last_index = cluster.get_status(kNode1).last_index;
  cluster.set_load_enabled(true);
  ASSERT_TRUE(cluster.run_until(
      [&] { return cluster.get_status(kNode2).checkpoint_index.value > last_index.value + 100; }));
  ASSERT_TRUE(cluster.get_host(kNode1).transfer_leadership(kShard, kNode2).ok());
  ASSERT_TRUE(
      cluster.run_until([&] { return cluster.get_status(kNode2).role == ReplicaRole::kLeader; }));
  ASSERT_TRUE(cluster.start_node(kNode3).ok());
  EXPECT_TRUE(cluster.wait_until_converged());
  EXPECT_EQ(cluster.get_host(kNode3).get_counters().snapshots_installed, 0);
}

TEST_F(ReplicaHostTest, CommandsOfOneIterationShareOneEntry) {
  const LogIndex last_index = cluster.get_status(kNode1).last_index;
  for (int count = 0; count < 100; ++count) ASSERT_TRUE(get_leader().propose_command());
  EXPECT_FALSE(cluster.find_state_machine(kNode2)->propose_command());
  ASSERT_TRUE(cluster.run_until([&] { return get_leader().get_command_count() == 100; }));
  EXPECT_EQ(cluster.get_status(kNode1).last_index.value, last_index.value + 1);
}

TEST_F(ReplicaHostTest, RoundsBoundSyncsAndSendsUnderLoad) {
  const auto propose_for_one_second = [&] {
    for (int count = 0; count < 10000; ++count) {
      ASSERT_TRUE(
          cluster.find_state_machine(NodeId(count % 3 + 1), ShardId(count % 3))->propose_command());
      cluster.run_for(100us);
    }
  };
  propose_for_one_second();  // uses up the tokens
  const ReplicationCounters before = cluster.get_host(kNode1).get_counters();
  propose_for_one_second();
  const ReplicationCounters after = cluster.get_host(kNode1).get_counters();
  const ReplicationOptions options;
  const uint64_t max_round_count = 1s / options.round_interval + 3;
  EXPECT_LE(after.log_syncs - before.log_syncs, max_round_count);
  // Each of the two peers gets one batch of entries and one of acknowledgements.
  EXPECT_LE(after.sent_batches - before.sent_batches, 4 * max_round_count);
}

TEST_F(ReplicaHostTest, LargestCommandIsReplicatedAndALargerOneIsRefused) {
  EXPECT_FALSE(get_leader().propose_command(kMaxCommandBytes));
  ASSERT_TRUE(get_leader().propose_command(kMaxCommandBytes - 2));
  ASSERT_TRUE(cluster.wait_for_commit(kShard, NodeId(), 5s));
  EXPECT_TRUE(cluster.wait_until_converged());
}

TEST_F(ReplicaHostTest, IdleEntriesAdvanceLogTime) {
  get_leader().get_replica().set_idle_interval(20ms);
  cluster.run_for(100ms);
  for (int count = 0; count < 100; ++count) {
    cluster.run_for(7ms);
    EXPECT_LE(cluster.get_time(kNode2) - cluster.get_status(kNode2).applied_time, 30ms);
  }
}

TEST_F(ReplicaHostTest, WritesResumeAfterTheLeaderIsKilled) {
  run_load(1s);
  cluster.stop_node(kNode1);
  EXPECT_TRUE(cluster.wait_for_commit(kShard, kNode1, 400ms));
}

TEST_F(ReplicaHostTest, WritesResumeAfterTheLeaderIsPaused) {
  run_load(1s);
  cluster.get_machine(kNode1).pause_process();
  EXPECT_TRUE(cluster.wait_for_commit(kShard, kNode1, 1500ms));
  cluster.get_machine(kNode1).resume_process();
  cluster.run_for(1s);
  EXPECT_TRUE(cluster.wait_until_converged());
}

TEST_F(ReplicaHostTest, ResumedFollowerCausesNoElection) {
  const Term term = cluster.get_status(kNode1).term;
  cluster.get_machine(kNode2).pause_process();
  run_load(5s);
  cluster.get_machine(kNode2).resume_process();
  cluster.run_for(3s);
  EXPECT_TRUE(cluster.wait_until_converged());
  EXPECT_EQ(cluster.get_status(kNode1).term, term);
}

TEST_F(ReplicaHostTest, IsolatedLeaderAppliesNothingPassesNoBarrierAndBoundsItsLog) {
  cluster.simulation.get_network().isolate_host("node1");
  std::optional<bool> has_passed;
  get_leader().check_read_barrier([&](bool result) { has_passed = result; });
  int accepted_count = 0;
  while (accepted_count < 100 && get_leader().propose_command(1 << 20)) ++accepted_count;
  EXPECT_EQ(accepted_count, ReplicationOptions().max_uncommitted_bytes >> 20);
  cluster.run_for(2s);
  EXPECT_EQ(has_passed, false);
  EXPECT_FALSE(get_leader().get_replica().is_leader());

  // The truncation of its uncommitted entries must survive a restart.
  cluster.simulation.get_network().heal();
  cluster.run_for(2s);
  cluster.stop_node(kNode1);
  ASSERT_TRUE(cluster.start_node(kNode1).ok());
  EXPECT_TRUE(cluster.wait_until_converged());
  EXPECT_TRUE(cluster.histories[kShard].commands.empty());
}

TEST_F(ReplicaHostTest, CommandsAndClusterTimeSurviveAPowerLossOfAllNodes) {
  run_load(2300ms);
  const ClusterTime applied_time = cluster.get_status(kNode1).applied_time;
  for (const NodeId node : {kNode1, kNode2, kNode3, kNode4}) {
    cluster.get_machine(node).cut_power();
    cluster.stop_node(node);
  }
  cluster.run_for(1h);
  for (const NodeId node : {kNode1, kNode2, kNode3}) ASSERT_TRUE(cluster.start_node(node).ok());
  EXPECT_GE(cluster.get_time(kNode1), applied_time);
  EXPECT_LE(cluster.get_time(kNode1), applied_time + 100ms);
  EXPECT_TRUE(cluster.wait_until_converged());
  EXPECT_GT(cluster.histories[kShard].commands.size(), 200);
}

TEST_F(ReplicaHostTest, OldDiskFormsNoQuorumWithAStaleFollower) {
  run_load(1s);
  const DiskImage old_disk = cluster.get_machine(kNode2).get_disk().save_image();
  cluster.simulation.get_network().isolate_host("node3");
  cluster.run_for(2s);
  cluster.get_machine(kNode1).pause_process();
  cluster.stop_node(kNode2);
  cluster.get_machine(kNode2).get_disk().restore_image(old_disk);
  cluster.simulation.get_network().heal(1.0);
  ASSERT_TRUE(cluster.start_node(kNode2).ok());

  EXPECT_FALSE(cluster.wait_for_commit(kShard, kNode1, 5s));
  EXPECT_FALSE(cluster.get_status(kNode2).is_serving);
  EXPECT_THAT(cluster.get_status(kNode2).awaited_nodes, ElementsAre(kNode1));
  cluster.get_machine(kNode1).resume_process();
  EXPECT_TRUE(cluster.wait_until_converged());
}

TEST_F(ReplicaHostTest, VotersRestartSoonAfterTheThirdHasExited) {
  run_load(1s);
  cluster.stop_node(kNode1);
  cluster.run_for(1s);
  for (const NodeId node : {kNode2, kNode3}) {
    cluster.stop_node(node);
    ASSERT_TRUE(cluster.start_node(node).ok());
    EXPECT_TRUE(cluster.wait_for_commit(kShard, kNode1, 2s));
  }
  ASSERT_TRUE(cluster.start_node(kNode1).ok());
  EXPECT_TRUE(cluster.wait_until_converged());
}

TEST_F(ReplicaHostTest, SilentVoterIsSuspendedOnlyAfterTheLongerDelay) {
  run_load(1s);
  cluster.get_machine(kNode3).pause_process();
  cluster.run_for(9s);
  EXPECT_THAT(cluster.get_status(kNode1).voters, ElementsAre(kNode1, kNode2, kNode3));
  cluster.run_for(3s);
  EXPECT_THAT(cluster.get_status(kNode1).voters, ElementsAre(kNode1, kNode2));
  cluster.get_machine(kNode3).resume_process();
  cluster.run_for(2s);
  EXPECT_THAT(cluster.get_status(kNode1).voters, ElementsAre(kNode1, kNode2, kNode3));
}

TEST_F(ReplicaHostTest, OperatorOverridesTheRestartRule) {
  run_load(1s);
  ASSERT_TRUE(cluster.wait_until_converged());
  for (const NodeId node : {kNode1, kNode2, kNode3}) cluster.stop_node(node);
  for (const NodeId node : {kNode2, kNode3}) ASSERT_TRUE(cluster.start_node(node).ok());
  EXPECT_FALSE(cluster.wait_for_commit(kShard, kNode1, 3s));
  for (const NodeId node : {kNode2, kNode3}) {
    EXPECT_TRUE(cluster.get_host(node).override_restart_rule(kShard).ok());
  }
  EXPECT_TRUE(cluster.wait_for_commit(kShard, kNode1, 3s));
  EXPECT_TRUE(absl::IsNotFound(cluster.get_host(kNode4).override_restart_rule(kShard)));
}

TEST_F(ReplicaHostTest, LeadershipTransferCommitsAcceptedCommands) {
  EXPECT_FALSE(cluster.get_host(kNode2).transfer_leadership(kShard, kNode3).ok());
  EXPECT_FALSE(cluster.get_host(kNode1).transfer_leadership(kShard, kNode4).ok());
  cluster.run_for(100ms);
  ASSERT_TRUE(get_leader().propose_command());
  ASSERT_TRUE(cluster.get_host(kNode1).transfer_leadership(kShard, kNode3).ok());
  cluster.run_for(100ms);
  EXPECT_EQ(cluster.get_router(kNode4).find_leader(kShard), kNode3);
  EXPECT_EQ(cluster.histories[kShard].commands.size(), 1);
}

TEST_F(ReplicaHostTest, MovedReplicaGetsASnapshotAndItsOldCopyIsErased) {
  run_load(2s);
  cluster.set_placement(kShard, {kNode2, kNode3, kNode4});
  cluster.run_for(3s);
  ASSERT_TRUE(cluster.wait_until_converged());
  EXPECT_THAT(cluster.get_status(kNode4).voters, ElementsAre(kNode2, kNode3, kNode4));
  EXPECT_EQ(cluster.get_host(kNode4).get_counters().snapshots_installed, 1);

  cluster.stop_node(kNode1);
  ASSERT_TRUE(cluster.start_node(kNode1).ok());
  EXPECT_THAT(cluster.get_host(kNode1).list_groups(), ElementsAre(ShardId(1), ShardId(2)));
  for (size_t table = 0; table < kTableCount; ++table) {
    const auto cursor = cluster.get_machine(kNode1).get_store().create_cursor(Table(table));
    cursor->seek_at_or_after("");
    ASSERT_TRUE(cursor->is_valid());
    EXPECT_TRUE(cursor->get_key().starts_with(make_shard_prefix(ShardId(1))));
  }
}

TEST(LogRetentionTest, GroupWithoutAQuorumRetainsNoLogSegments) {
  constexpr size_t kRecordsPerSegment = 64;
  ReplicationOptions options = make_small_options();
  options.log.segment_bytes = kRecordsPerSegment * kDiskBlockBytes;
  ReplicationTestCluster cluster(/*seed=*/1, /*shard_count=*/3, options);
  ASSERT_TRUE(cluster.wait_until_converged());
  cluster.set_placement(ShardId(1), {kNode1});
  cluster.set_load_enabled(true);
  cluster.run_for(3s);
  cluster.stop_node(kNode2);
  cluster.stop_node(kNode3);
  cluster.run_for(20s);
  EXPECT_GT(cluster.histories[ShardId(1)].commands.size(), 2000);
  EXPECT_LE(cluster.get_machine(kNode1).get_file_system().list_files()->size(), 6);
}

TEST_F(ReplicaHostTest, RequestedCheckpointCoversEverythingApplied) {
  run_load(700ms);
  const LogIndex applied_index = cluster.get_status(kNode2).applied_index;
  bool is_done = false;
  cluster.get_host(kNode2).checkpoint_groups([&] { is_done = true; });
  ASSERT_TRUE(cluster.run_until([&] { return is_done; }, 50ms));
  cluster.get_machine(kNode2).cut_power();
  cluster.stop_node(kNode2);
  ASSERT_TRUE(cluster.start_node(kNode2).ok());
  EXPECT_GE(cluster.get_status(kNode2).checkpoint_index, applied_index);
}

}  // namespace
}  // namespace subspace
