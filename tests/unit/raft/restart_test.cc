#include <utility>

#include <gtest/gtest.h>

#include "test_group.h"

namespace subspace {
namespace {

class RestartRuleTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(group.elect(1)); }

  void commit_without_node_3(const std::string& data) {
    group.isolate({3});
    group.propose(1, data);
    group.settle();
    ASSERT_TRUE(group.is_committed(data));
  }

  void expect_progress() {
    group.is_blocked = nullptr;
    group.run_ticks(100);
    ASSERT_NE(group.find_leader(), 0);
    group.propose(group.find_leader(), "progress");
    group.settle();
    EXPECT_TRUE(group.is_committed("progress"));
  }

  void deliver_blocked_packets() {
    for (const Packet& packet : std::exchange(group.blocked_packets, {})) group.deliver(packet);
    group.settle();
  }

  TestGroup group{3};
};

TEST_F(RestartRuleTest, ReturningNodeCatchesUpAndDisturbsNobody) {
  const Term term = group[1].get_term();
  const TestDisk old_disk = group.get_node(2).disk;
  group.propose(1, "a");
  group.settle();
  for (const TestDisk& disk : {group.get_node(2).disk, old_disk, TestDisk()}) {
    group.restart_with_disk(2, disk);
    EXPECT_FALSE(group[2].get_catch_up_index());
    group.run_ticks(4);
    EXPECT_EQ(group[2].get_catch_up_index(), group.get_commit_index());
    EXPECT_EQ(group[2].get_applicable_index(), group.get_commit_index());
    EXPECT_EQ(group[2].get_term(), term);
  }
}

TEST_F(RestartRuleTest, OldDiskFormsNoQuorumWithALaggingReplica) {
  const TestDisk old_disk = group.get_node(2).disk;
  commit_without_node_3("a");
  group.isolate({1});
  group.restart_with_disk(2, old_disk);
  group.run_ticks(100);
  EXPECT_EQ(group.find_leader(), 0);
  EXPECT_EQ(group[2].get_awaited_nodes(), std::vector{NodeId(1)});
  expect_progress();
}

TEST_F(RestartRuleTest, AnswersToOrFromAReplacedProcessAreDiscarded) {
  group.isolate({1});
  group.restart_with_disk(2, {});
  for (const NodeId replaced_node : {NodeId(3), NodeId(2)}) {
    group.run_ticks(4);
    ASSERT_EQ(group[2].get_awaited_nodes(), std::vector{NodeId(1)});
    group[2].on_process_replaced(replaced_node);
    EXPECT_EQ(group[2].get_awaited_nodes(), (std::vector{NodeId(1), NodeId(3)}));
  }
  expect_progress();
}

TEST_F(RestartRuleTest, NoVoteGoesToALogBehindTheBestKnown) {
  const TestDisk old_disk = group.get_node(2).disk;
  commit_without_node_3("a");
  group.is_blocked = &Packet::holds<AppendRequest>;
  group.restart_with_disk(2, old_disk);
  group.settle();
  ASSERT_FALSE(group[2].is_recovering());
  group.isolate({1});
  EXPECT_FALSE(group.elect(3));
  EXPECT_FALSE(group.elect(2));
  expect_progress();
}

TEST_F(RestartRuleTest, NoSecondVoteInATermLearnedOf) {
  group.is_blocked = [](const Packet& packet) { return packet.holds<AppendRequest>(); };
  group.restart_with_disk(2, {});
  group.settle();
  group.is_blocked = &Packet::holds<VoteResponse>;
  group.blocked_packets.clear();
  const VoteRequest request{VoteKind::kElection, 7, group[1].get_log().get_last_position()};
  group[2].step({NodeId(3), group[1].get_term(), request}, ClusterTime());
  group.settle();
  EXPECT_TRUE(group.blocked_packets.empty());
}

TEST_F(RestartRuleTest, AcknowledgementsFromBeforeTheRestartAreNotCounted) {
  group.get_node(1).is_disk_stalled = group.get_node(3).is_disk_stalled = true;
  group.is_blocked = &Packet::holds<AppendResponse>;
  group.propose(1, "a");
  group.settle();
  const Packet acknowledgement = group.blocked_packets.at(0);
  group.deliver(acknowledgement);
  group.restart_with_disk(2, {});
  group.settle();
  group.deliver(acknowledgement);
  group.sync_write(1);
  EXPECT_FALSE(group.is_committed("a"));
}

TEST_F(RestartRuleTest, ResponsesToAnEarlierIncarnationAreIgnored) {
  group.is_blocked = &Packet::holds<RecoveryResponse>;
  group.restart(2);
  group.settle();
  group.restart(2);
  group.packets.clear();
  deliver_blocked_packets();
  EXPECT_TRUE(group[2].is_recovering());

  group.is_blocked = &Packet::holds<ReadIndexResponse>;
  group.request_read(3);
  group.settle();
  group.restart(3);
  group.request_read(3);
  group.settle();
  deliver_blocked_packets();
  EXPECT_TRUE(group.get_node(3).read_results.empty());
}

TEST_F(RestartRuleTest, BestKnownLogMayBeLost) {
  group.is_blocked = &Packet::holds<AppendRequest>;
  group.get_node(1).is_disk_stalled = true;
  group.propose(1, "unsynced");
  for (int id : {2, 3}) group.restart(id);
  group.settle();
  group.restart(1);
  expect_progress();
  EXPECT_FALSE(group.is_committed("unsynced"));
}

TEST_F(RestartRuleTest, AllReplicasRestartAndOneIsEmpty) {
  commit_without_node_3("a");
  group.restart_with_disk(1, {});
  for (int id : {2, 3}) group.restart(id);
  expect_progress();
}

TEST_F(RestartRuleTest, OnlyTheOperatorContinuesWithoutAReplica) {
  commit_without_node_3("a");
  group.is_blocked = nullptr;
  group.crash(1);
  for (int id : {2, 3}) group.restart(id);
  group.run_ticks(200);
  EXPECT_EQ(group.find_leader(), 0);
  for (int id : {2, 3}) group[id].recover_without(NodeId(1));
  expect_progress();
}

TEST_F(RestartRuleTest, GroupWithOnlyEmptyDisksIsNotFoundedAgain) {
  for (int id : {1, 2, 3}) group.restart_with_disk(id, {});
  group.run_ticks(100);
  EXPECT_TRUE(group[1].is_recovering());
}

TEST_F(RestartRuleTest, MemberWithoutAReplicaDoesNotCountAsAnAnswer) {
  group.isolate({1});
  group.restart(2);
  group.settle();
  const auto& request = std::get<RecoveryRequest>(group.blocked_packets.at(0).message.body);
  group[2].step({NodeId(1), Term(), RecoveryResponse{request.nonce}}, ClusterTime());
  EXPECT_TRUE(group[2].is_recovering());
}

// Node 3 is cut off and suspended.
class SuspensionTest : public RestartRuleTest {
 protected:
  void SetUp() override {
    RestartRuleTest::SetUp();
    disk_before_suspension = group.get_node(2).disk;
    commit_without_node_3("a");
    group.suspend_voter(1, 3);
    group.settle();
    ASSERT_TRUE(group[2].get_log().get_committed_configuration().is_suspended(NodeId(3)));
  }

  void expect_progress_without_node_3() {
    group.run_ticks(100);
    ASSERT_NE(group.find_leader(), 0);
    const std::string data = std::to_string(group.get_commit_index().value);
    group.propose(group.find_leader(), data);
    group.settle();
    EXPECT_TRUE(group.is_committed(data));
  }

  void reconfigure_group() {
    group.run_ticks(4);
    group.reconfigure(1);
    group.settle();
  }

  TestDisk disk_before_suspension;
};

TEST_F(SuspensionTest, EitherVoterRestartsWithAnyDisk) {
  for (const TestDisk& disk : {group.get_node(2).disk, disk_before_suspension, TestDisk()}) {
    for (int id : {1, 2}) {
      group.restart_with_disk(id, id == 2 ? disk : group.get_node(1).disk);
      expect_progress_without_node_3();
    }
  }
}

TEST_F(SuspensionTest, BothVotersRestartTogether) {
  for (int id : {1, 2}) group.restart(id);
  expect_progress_without_node_3();
}

TEST_F(SuspensionTest, SuspendedNodeFormsNoQuorum) {
  group.isolate({2});
  reconfigure_group();
  reconfigure_group();
  group.propose(1, "b");
  group.settle();
  EXPECT_FALSE(group.is_committed("b"));
  EXPECT_FALSE(group.elect(3));
}

TEST_F(SuspensionTest, DiskFromTheSuspensionAwaitsTheReinstatedNode) {
  const TestDisk old_disk = group.get_node(2).disk;
  group.is_blocked = nullptr;
  reconfigure_group();
  group.isolate({2});
  reconfigure_group();
  ASSERT_TRUE(group[1].get_log().get_committed_configuration().is_voter(NodeId(3)));
  group.isolate({3});
  group.restart_with_disk(2, old_disk);
  group.run_ticks(100);
  EXPECT_EQ(group[2].get_awaited_nodes(), std::vector{NodeId(3)});
  expect_progress();
}

TEST_F(SuspensionTest, NodeIsReinstatedBeforeItHasCaughtUp) {
  group.is_blocked = [](const Packet& packet) {
    const auto* request = std::get_if<AppendRequest>(&packet.message.body);
    return packet.recipient == 3 && request != nullptr && !request->entries.empty();
  };
  reconfigure_group();
  reconfigure_group();
  EXPECT_TRUE(group.reconfigure(1));
  EXPECT_LT(group[3].get_log().get_last_index(), group.get_commit_index());
}

TEST_F(RestartRuleTest, FollowerAnswersHeartbeatsWhileItStoresTheCommitOfASuspension) {
  group.isolate({3});
  group.suspend_voter(1, 3);
  group.collect_output(1);
  group.deliver(group.packets.front());
  group.collect_output(2);
  group.sync_write(2);
  group.get_node(2).is_disk_stalled = true;
  group.run_ticks(50);
  ASSERT_TRUE(group[2].get_log().get_committed_configuration().is_suspended(NodeId(3)));
  EXPECT_EQ(group.find_leader(), 1);
}

TEST_F(SuspensionTest, SecondVoterIsNotSuspended) {
  group.suspend_voter(1, 2);
  EXPECT_TRUE(group[1].get_log().get_configuration().is_voter(NodeId(2)));
}

TEST(RestartRule, WaitsForALearnerThatAloneKnowsOfItsPromotion) {
  TestGroup group(3, 4);
  ASSERT_TRUE(group.elect(1));
  group.set_placement({1, 2, 4});
  group.reconfigure(1);
  group.settle();
  group.isolate({1, 4});
  group.get_node(1).is_disk_stalled = true;
  group.reconfigure(1);
  group.settle();
  ASSERT_TRUE(group[4].get_log().get_configuration().is_voter(NodeId(4)));
  group.isolate({4});
  group.set_placement({1, 2, 3});
  for (int id : {1, 2}) group.restart(id);
  group.run_ticks(4);
  EXPECT_EQ(group[2].get_awaited_nodes(), std::vector{NodeId(4)});
}

TEST(RestartRule, SingleVoterRestartsAloneUnlessTheGroupHasGrown) {
  TestGroup group(1, 3);
  group.restart(1);
  ASSERT_TRUE(group.elect(1));
  const TestDisk old_disk = group.get_node(1).disk;
  group.set_placement({1, 2, 3});
  for (int step = 0; step < 20 && !group.reconfigure(1); ++step) group.run_ticks(1);
  ASSERT_TRUE(group.reconfigure(1));
  group.isolate({1});
  group.restart_with_disk(1, old_disk);
  EXPECT_FALSE(group.elect(1));
}

}  // namespace
}  // namespace subspace
