#include <gtest/gtest.h>

#include "replication/log_budget.h"
#include "unit/replication/test_cluster.h"

namespace subspace {
namespace {

class LogBudgetTest : public testing::Test {
 protected:
  static constexpr uint16_t kShardCount = 6;
  static constexpr size_t kCapacityBytes = 1 << 20;
  static constexpr size_t kCommandBytes = 20'000;

  void SetUp() override { ASSERT_TRUE(cluster.wait_until_converged()); }

  // Offers every leader all that it accepts, until 20 times the capacity has been accepted. Returns
  // the highest memory use of any of `nodes`.
  size_t flood_leaders(const std::vector<NodeId>& nodes) {
    size_t accepted_bytes = 0;
    size_t peak_bytes = 0;
    for (int round = 0; round < 10'000 && accepted_bytes < 20 * kCapacityBytes; ++round) {
      for (const NodeId node : nodes) {
        for (ShardId shard; shard.value < kShardCount; ++shard.value) {
          TestStateMachine* replica = cluster.find_state_machine(node, shard);
          if (replica == nullptr || !replica->get_replica().is_leader()) continue;
          while (replica->propose_command(kCommandBytes)) accepted_bytes += kCommandBytes;
        }
        peak_bytes = std::max(peak_bytes, cluster.get_host(node).get_log_memory_bytes());
      }
      cluster.run_for(10ms);
    }
    EXPECT_GE(accepted_bytes, 20 * kCapacityBytes);
    return peak_bytes;
  }

  ReplicationTestCluster cluster{1,
                                 kShardCount,
                                 {.max_entry_bytes = 8 << 10,
                                  .max_uncommitted_bytes = 32 << 10,
                                  .log_memory_bytes = kCapacityBytes,
                                  .checkpoint_interval = 1h}};
};

TEST_F(LogBudgetTest, GroupsShareTheBudgetWhileAMemberIsAbsent) {
  cluster.stop_node(kNode3);
  // The groups' reserves and the minimum retention come on top of the capacity.
  EXPECT_LT(flood_leaders({kNode1, kNode2}), kCapacityBytes * 3 / 2);
  ASSERT_TRUE(cluster.start_node(kNode3).ok());
  EXPECT_TRUE(cluster.wait_until_converged());
}

TEST_F(LogBudgetTest, RestartReadsABoundedLog) {
  flood_leaders({kNode1, kNode2, kNode3});
  cluster.stop_node(kNode1);
  ASSERT_TRUE(cluster.start_node(kNode1).ok());
  EXPECT_FALSE(cluster.run_until(
      [&] { return cluster.get_host(kNode1).get_log_memory_bytes() > 3 * kCapacityBytes; }, 2s));
  EXPECT_TRUE(cluster.wait_until_converged());
}

TEST(LogBudgetRuleTest, HotGroupIsCheckpointedWhileItCanStillProposeFourTimesAsMuch) {
  LogBudget budget{ReplicationOptions()};
  budget.set_group_count(18);
  LogUsage group;
  while (!budget.may_need_early_checkpoint() ||
         !budget.needs_early_checkpoint(group.committed_bytes))
    budget.update_usage(group, {.committed_bytes = group.committed_bytes + 100'000});
  budget.update_usage(group, {.committed_bytes = 5 * group.committed_bytes,
                              .checkpointing_bytes = group.committed_bytes});
  EXPECT_TRUE(budget.can_propose(group, 1000, 1000));
}

TEST(LogBudgetRuleTest, PreferredMemoryPostponesOnlyEarlyCheckpoints) {
  const ReplicationOptions options{.log_memory_bytes = 160 << 20,
                                   .preferred_log_memory_bytes = 1000 << 20};
  LogBudget budget(options);
  budget.set_group_count(24);
  EXPECT_EQ(budget.get_max_used_bytes(), 3 * options.log_memory_bytes);
  LogUsage total;
  budget.update_usage(total, {.committed_bytes = 140 << 20});
  EXPECT_FALSE(budget.needs_early_checkpoint(12 << 20));
  budget.update_usage(total, {.committed_bytes = 160 << 20});
  EXPECT_TRUE(budget.needs_early_checkpoint(12 << 20));

  budget.update_usage(total, {.committed_bytes = 20 << 20, .checkpointing_bytes = 11 << 20});
  EXPECT_FALSE(budget.can_propose(total, 1 << 20, 1 << 20));
  EXPECT_FALSE(budget.record_checkpoint(80 << 20));
  EXPECT_TRUE(budget.record_checkpoint(1));
}

}  // namespace
}  // namespace subspace
