#include <gtest/gtest.h>

#include "test_group.h"

namespace subspace {
namespace {

bool carries_entries(const Packet& packet) {
  return packet.holds<AppendRequest>() &&
         !std::get<AppendRequest>(packet.message.body).entries.empty();
}

// Three voters led by node 1, and a spare node 4.
class RaftTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(group.elect(1)); }

  bool move_group(const std::vector<int>& ids) {
    group.set_placement(ids);
    for (int step = 0; step < 100; ++step) {
      if (group.find_leader() != 0 && group.reconfigure(group.find_leader())) return true;
      group.run_ticks(1);
    }
    return false;
  }

  TestGroup group{3, 4, {.max_inflight_entries = 8, .max_uncommitted_bytes = 10'000}};
};

TEST_F(RaftTest, FollowersLearnOfACommitWithoutATick) {
  ASSERT_TRUE(group.propose(1, "a"));
  EXPECT_FALSE(group.propose(2, "b"));
  group.settle();
  EXPECT_TRUE(group.is_committed("a"));
  for (int id : {1, 2, 3}) EXPECT_EQ(group[id].get_applicable_index(), group.get_commit_index());
}

TEST_F(RaftTest, DepartingLeaderFindsASuccessorThatKeepsTheLeadership) {
  group.set_placement({2, 3});
  for (int step = 0; step < 100 && group.find_leader() != 3; ++step) {
    group.reconfigure(1);
    group[2].transfer_leadership(NodeId(1));
    group.run_ticks(1);
  }
  EXPECT_EQ(group.find_leader(), 3);
}

TEST_F(RaftTest, TwoFollowersCommitWithoutTheDiskOfTheLeader) {
  group.get_node(1).is_disk_stalled = true;
  group.propose(1, "a");
  group.settle();
  EXPECT_TRUE(group.is_committed("a"));
  EXPECT_EQ(group[1].get_applicable_index(), group.get_commit_index());
}

TEST(Raft, MajorityOfFollowersDoesNotCommitWithoutTheDiskOfTheLeader) {
  TestGroup group(5);
  ASSERT_TRUE(group.elect(1));
  for (int id : {1, 5}) group.get_node(id).is_disk_stalled = true;
  group.propose(1, "a");
  group.settle();
  EXPECT_FALSE(group.is_committed("a"));
}

TEST(Raft, LearnerCountsOnlyForEntriesFromItsPromotionOn) {
  TestGroup group(2, 3);
  ASSERT_TRUE(group.elect(1));
  group.set_placement({1, 2, 3});
  group.reconfigure(1);
  group.run_ticks(4);
  group.isolate({2});
  group.propose(1, "a");
  group.settle();
  group.isolate({1});
  group.reconfigure(1);
  ASSERT_TRUE(group[1].get_log().get_configuration().is_voter(NodeId(3)));
  group.settle();
  EXPECT_FALSE(group.is_committed("a"));
}

TEST_F(RaftTest, LeaderSendsBeforeItsOwnWriteButCountsItselfAfterIt) {
  for (int id : {1, 3}) group.get_node(id).is_disk_stalled = true;
  group.propose(1, "a");
  group.settle();
  EXPECT_EQ(group[1].get_match_index(NodeId(2)), group[1].get_log().get_last_index());
  EXPECT_FALSE(group.is_committed("a"));
  group.sync_write(1);
  EXPECT_TRUE(group.is_committed("a"));
}

TEST_F(RaftTest, StalledFollowerDisksDelayCommitsButNotReads) {
  for (int id : {2, 3}) group.get_node(id).is_disk_stalled = true;
  group.propose(1, "a");
  group.request_read(1);
  group.settle();
  EXPECT_FALSE(group.is_committed("a"));
  EXPECT_EQ(group.get_node(1).read_results.at(0).index, group.get_commit_index());
}

TEST(RaftWriteTracker, WriteOfAReplacedEntryDoesNotMakeItsReplacementDurable) {
  RaftLog log({});
  RaftWriteTracker writes;
  RaftOutput first_write;
  log.append({Term(1), LogIndex(1)});
  writes.flush(log, {}, first_write);
  log.truncate_from(LogIndex(1));
  writes.on_log_truncated(LogIndex(0));
  RaftOutput second_write;
  log.append({Term(2), LogIndex(1)});
  writes.flush(log, {}, second_write);

  writes.on_persisted(first_write.write_id);
  EXPECT_EQ(writes.get_durable_index(), LogIndex(0));
  writes.on_persisted(second_write.write_id);
  EXPECT_EQ(writes.get_durable_index(), LogIndex(1));
}

TEST_F(RaftTest, ReplicaWithAStalledDiskDoesNotCampaign) {
  group.get_node(1).is_disk_stalled = true;
  group.propose(1, "a");
  EXPECT_FALSE(group.elect(1));
  EXPECT_EQ(group[1].get_term(), group[2].get_term());
}

TEST_F(RaftTest, VotesWaitForTheDisk) {
  for (int id : {1, 3}) group.get_node(id).is_disk_stalled = true;
  EXPECT_FALSE(group.elect(2));
  group.get_node(3).is_disk_stalled = false;
  EXPECT_TRUE(group.elect(2));
}

TEST_F(RaftTest, InflightAndUncommittedEntriesAreBounded) {
  group.is_blocked = &Packet::holds<AppendResponse>;
  int accepted_count = 0;
  for (int step = 0; step < 100; ++step) accepted_count += group.propose(1, std::string(500, 'x'));
  group.settle();
  EXPECT_LE(accepted_count, 20);
  EXPECT_EQ(group[2].get_log().get_last_index(), group.get_commit_index() + 8);
  group.is_blocked = nullptr;
  group.run_ticks(2);
  EXPECT_EQ(group.get_commit_index(), group[1].get_log().get_last_index());
}

TEST_F(RaftTest, LongBacklogLeavesInAnEighthOfTheWindowPerTick) {
  constexpr size_t kEntryBytes = 16 << 10;
  group.isolate({3});
  for (int step = 0; step < 2000; ++step) {
    ASSERT_TRUE(group.propose(1, std::string(kEntryBytes, 'x')));
    group.settle();
  }
  group.run_ticks(1);
  group.is_blocked = nullptr;
  group.run_ticks(10);
  const LogIndex start_index = group[3].get_log().get_last_index();
  group.run_ticks(10);
  const uint64_t entry_count = group[3].get_log().get_last_index().value - start_index.value;
  const size_t expected_count = 10 * RaftOptions().max_inflight_bytes / 8 / kEntryBytes;
  EXPECT_NEAR(entry_count, expected_count, 10);
}

TEST_F(RaftTest, BacklogIsPacedUnlessAQuorumNeedsTheFollower) {
  group.isolate({3});
  for (int step = 0; step < 1000; ++step) {
    ASSERT_TRUE(group.propose(1, std::string(500, 'x')));
    group.settle();
  }
  group.run_ticks(1);
  group.is_blocked = nullptr;
  group.run_ticks(10);
  EXPECT_GT(group[3].get_log().get_last_index(), LogIndex(100));
  EXPECT_LT(group[3].get_log().get_last_index(), LogIndex(300));

  group.isolate({2});
  ASSERT_TRUE(group.propose(1, "needs node 3"));
  group.run_ticks(14);
  EXPECT_EQ(group.get_commit_index(), group[1].get_log().get_last_index());
}

TEST_F(RaftTest, NodeThatCannotHearTheLeaderDisturbsNobody) {
  const Term term = group[1].get_term();
  group.is_blocked = [](const Packet& packet) {
    return packet.sender == 1 && packet.recipient == 3;
  };
  group[3].on_link_down(NodeId(1));
  group.run_ticks(100);
  group.is_blocked = nullptr;
  group.run_ticks(2);
  EXPECT_EQ(group[3].get_leader(), NodeId(1));
  EXPECT_EQ(group[3].get_term(), term);
}

TEST_F(RaftTest, IsolatedLeaderFailsReadsStepsDownAndLosesItsUncommittedEntries) {
  group.isolate({1});
  group.propose(1, "lost");
  group.request_read(1);
  group.run_ticks(60);
  EXPECT_NE(group[1].get_role(), RaftRole::kLeader);
  EXPECT_FALSE(group.get_node(1).read_results.at(0).index);
  group.is_blocked = nullptr;
  group.run_ticks(4);
  EXPECT_EQ(group[1].get_applicable_index(), group.get_commit_index());
  EXPECT_FALSE(group.is_committed("lost"));
}

TEST_F(RaftTest, LinkDownElectsTheBestFollowerWithinThreeTicks) {
  for (int lagging_id : {2, 3}) {
    TestGroup group(3);
    ASSERT_TRUE(group.elect(1));
    group.isolate({lagging_id});
    group.propose(1, "a");
    group.settle();
    group.isolate({1});
    for (int id : {2, 3}) group[id].on_link_down(NodeId(1));
    group.run_ticks(3);
    EXPECT_EQ(group.find_leader(), 5 - lagging_id);
  }
}

TEST_F(RaftTest, BestFollowerRetriesWhenTheOtherNoticesTheLinkDownLater) {
  group.isolate({3});
  group.propose(1, "a");
  group.settle();
  group.isolate({1});
  for (int id : {2, 3}) {
    group[id].on_link_down(NodeId(1));
    group.run_ticks(4);
  }
  EXPECT_EQ(group.find_leader(), 2);
}

TEST_F(RaftTest, FollowerReadsShareOneRequestAndNeedNoHeartbeat) {
  group.is_blocked = &Packet::holds<AppendRequest>;
  for (int step = 0; step < 10; ++step) group.request_read(2);
  group.collect_output(2);
  EXPECT_EQ(group.packets.size(), 1U);
  group.settle();
  EXPECT_TRUE(group.get_node(2).pending_reads.empty());
  EXPECT_TRUE(group.blocked_packets.empty());
}

TEST_F(RaftTest, NewLeaderNeitherReadsNorReconfiguresBeforeItsFirstCommit) {
  group.is_blocked = carries_entries;
  ASSERT_TRUE(group.elect(2));
  group.is_blocked = nullptr;
  for (int id : {1, 3}) group.get_node(id).is_disk_stalled = true;
  group.request_read(2);
  group.run_ticks(4);
  group.set_placement({1, 2, 4});
  group.reconfigure(2);
  EXPECT_TRUE(group.get_node(2).read_results.empty());
  EXPECT_TRUE(group[2].get_log().get_configuration().learners.empty());
}

TEST_F(RaftTest, TransferKeepsAcceptedProposals) {
  group.propose(1, "a");
  EXPECT_FALSE(group[1].transfer_leadership(NodeId(4)));
  ASSERT_TRUE(group[1].transfer_leadership(NodeId(3)));
  EXPECT_FALSE(group.propose(1, "b"));
  group.settle();
  EXPECT_EQ(group.find_leader(), 3);
  EXPECT_TRUE(group.is_committed("a"));
}

TEST_F(RaftTest, TransferToADeadNodeTimesOut) {
  group.crash(3);
  ASSERT_TRUE(group[1].transfer_leadership(NodeId(3)));
  group.run_ticks(RaftOptions().election_ticks);
  EXPECT_TRUE(group.propose(1, "a"));
  EXPECT_FALSE(group[1].transfer_leadership(NodeId(3)));
}

TEST_F(RaftTest, LostSnapshotIsSentAgain) {
  group.isolate({3});
  group.propose(1, "a");
  group.settle();
  group.compact_log(1);
  group.is_blocked = [](const Packet& packet) { return packet.snapshot.has_value(); };
  group.run_ticks(4);
  EXPECT_LT(group[3].get_applicable_index(), group.get_commit_index());
  group.is_blocked = nullptr;
  group.propose(1, "b");
  group.run_ticks(6);
  EXPECT_EQ(group[3].get_log().get_base_index(), group[1].get_log().get_base_index());
  EXPECT_EQ(group[3].get_applicable_index(), group.get_commit_index());
}

TEST_F(RaftTest, MovesTheLeadersReplica) {
  group.compact_log(1);
  ASSERT_TRUE(move_group({2, 3, 4}));
  EXPECT_EQ(group[4].get_log().get_configuration().get_members(),
            (std::vector{NodeId(2), NodeId(3), NodeId(4)}));
}

TEST_F(RaftTest, ReplacesADeadVoterByAnEmptyReplica) {
  group.crash(3);
  group.restart_with_disk(4, {});
  EXPECT_TRUE(move_group({1, 2, 4}));
}

TEST_F(RaftTest, KeepsAllVotersWhileTheReplacementIsDown) {
  group.crash(4);
  EXPECT_FALSE(move_group({1, 2, 4}));
  EXPECT_TRUE(group[1].get_log().get_configuration().is_voter(NodeId(3)));
  EXPECT_TRUE(move_group({1, 2, 3}));
}

TEST_F(RaftTest, OperatorReplacesOneOfTwoVoters) {
  group.crash(3);
  group.crash(4);
  EXPECT_FALSE(move_group({1, 2, 4}));
  ASSERT_EQ(group[2].get_log().get_configuration().voters.size(), 2U);
  group.propose(1, "a");
  group.settle();
  const LogIndex commit_index = group.get_commit_index();

  group.crash(1);
  group.restart_with_disk(4, {});
  group.run_ticks(100);
  EXPECT_NE(group[2].get_role(), RaftRole::kLeader);
  group[2].replace_lost_voter(NodeId(1), {NodeId(1), NodeId(2), NodeId(4)});
  group.run_ticks(100);
  EXPECT_EQ(group[2].get_role(), RaftRole::kLeader);
  EXPECT_GT(group[2].get_applicable_index(), commit_index);
  EXPECT_TRUE(group.is_committed("a"));
}

TEST_F(RaftTest, LearnerJoinsNoQuorum) {
  group.set_placement({1, 2, 4});
  group.reconfigure(1);
  group.settle();
  group.isolate({1, 4});
  group.propose(1, "a");
  group.request_read(4);
  group.run_ticks(60);
  EXPECT_EQ(group[4].get_log().get_last_index(), group[1].get_log().get_last_index());
  EXPECT_FALSE(group.is_committed("a"));
  EXPECT_FALSE(group.get_node(4).read_results.at(0).index);
  EXPECT_EQ(group[4].get_role(), RaftRole::kFollower);
}

TEST(RaftPaper, Figure8EntryOfAnEarlierTermIsNotCommittedByCounting) {
  TestGroup group(5, 5, {.max_append_bytes = 1});
  ASSERT_TRUE(group.elect(1));
  group.isolate({1, 2});
  group.propose(1, "old");
  group.settle();
  const LogPosition old_position = group[1].get_log().get_last_position();

  // Node 5 writes an entry of a later term at the same index, and replicates nothing.
  group.is_blocked = &Packet::holds<AppendRequest>;
  ASSERT_TRUE(group.elect(5));

  // Node 1 leads again and spreads the old entry, but not its new one.
  group.is_blocked = [&](const Packet& packet) {
    return packet.recipient == 5 ||
           (carries_entries(packet) &&
            std::get<AppendRequest>(packet.message.body).entries[0].index > old_position.index);
  };
  ASSERT_TRUE(group.elect(1));
  group.run_ticks(4);
  for (int id : {2, 3, 4}) ASSERT_EQ(group[1].get_match_index(NodeId(id)), old_position.index);
  EXPECT_FALSE(group.is_committed("old"));

  group.isolate({1});
  ASSERT_TRUE(group.elect(5));
  EXPECT_FALSE(group[2].get_log().contains(old_position));
}

TEST(RaftPaper, Figure7LeaderRepairsEveryFollowerLog) {
  const std::vector<std::vector<int>> logs = {
      {1, 1, 4, 4, 5, 5, 6, 6, 6},    {1, 1, 4, 4, 5, 5, 6, 6},          {1, 1, 4},
      {1, 1, 4, 4, 5, 5, 6, 6, 6, 6}, {1, 1, 4, 4, 5, 5, 6, 6, 6, 7, 7}, {1, 1, 4, 4, 4, 4},
      {1, 1, 2, 2, 2, 3, 3, 3, 3, 3}};
  TestGroup group(7);
  for (int id = 1; id <= 7; ++id) {
    AppendRequest request{.previous = {Term(1), LogIndex(1)}};
    for (int term : logs[id - 1])
      request.entries.push_back({Term(term), LogIndex(request.entries.size() + 2)});
    group[id].step({NodeId(id % 7 + 1), Term(7), request}, ClusterTime());
  }
  EXPECT_FALSE(group.elect(3));
  ASSERT_TRUE(group.elect(1));
  for (int id = 1; id <= 7; ++id) {
    EXPECT_EQ(group[id].get_log().get_last_position(), (LogPosition{Term(8), LogIndex(11)}));
    EXPECT_EQ(group[id].get_applicable_index(), LogIndex(11));
  }
}

}  // namespace
}  // namespace subspace
