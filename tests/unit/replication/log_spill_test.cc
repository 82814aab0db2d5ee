#include <gtest/gtest.h>

#include "common/path_counter.h"
#include "unit/replication/test_cluster.h"

namespace subspace {
namespace {

ReplicationOptions make_spill_options() {
  ReplicationOptions options = make_small_options();
  options.max_spilled_log_bytes = ReplicationOptions().max_spilled_log_bytes;
  // Several blocks for each checkpoint.
  options.max_inflight_bytes = 1024;
  return options;
}

void stop_node_under_load(ReplicationTestCluster& cluster, Duration outage) {
  cluster.set_load_enabled(true);
  cluster.run_for(2s);
  cluster.stop_node(kNode3);
  cluster.run_for(outage);
}

// Returns the number of snapshots that node 3 installs.
uint64_t restart_and_converge(ReplicationTestCluster& cluster) {
  EXPECT_TRUE(cluster.start_node(kNode3).ok());
  cluster.run_for(5s);
  cluster.set_load_enabled(false);
  EXPECT_TRUE(cluster.wait_until_converged());
  return cluster.get_host(kNode3).get_counters().snapshots_installed;
}

TEST(LogSpillTest, ReturningMemberCatchesUpWithoutASnapshot) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    ReplicationTestCluster cluster(seed, /*shard_count=*/3, make_spill_options());
    stop_node_under_load(cluster, 10s);
    EXPECT_EQ(restart_and_converge(cluster), 0);
  }
}

TEST(LogSpillTest, EntriesBeyondTheNodeBudgetAreSpilled) {
  ReplicationOptions options = make_spill_options();
  options.retained_log_bytes = 16 << 20;
  options.log_memory_bytes = 128 << 10;
  ReplicationTestCluster cluster(/*seed=*/1, /*shard_count=*/3, options);
  stop_node_under_load(cluster, 10s);
  EXPECT_EQ(restart_and_converge(cluster), 0);
}

TEST(LogSpillTest, FormerFollowerSendsItsSpilledEntries) {
  ReplicationTestCluster cluster(/*seed=*/1, /*shard_count=*/1, make_spill_options());
  stop_node_under_load(cluster, 10s);
  ASSERT_TRUE(cluster.get_host(kNode1).transfer_leadership(kShard, kNode2).ok());
  ASSERT_TRUE(cluster.wait_for_commit(kShard, /*excluded_node=*/kNode1, 5s));
  EXPECT_EQ(restart_and_converge(cluster), 0);
}

TEST(LogSpillTest, AbsenceBeyondTheAgeLimitNeedsOneSnapshotPerShard) {
  ReplicationOptions options = make_spill_options();
  options.max_spilled_log_age = 5s;
  ReplicationTestCluster cluster(/*seed=*/1, /*shard_count=*/3, options);
  stop_node_under_load(cluster, 10s);
  EXPECT_EQ(restart_and_converge(cluster), 3);
}

// The file may hold redacted text.
TEST(LogSpillTest, SpillExpiresWithoutAQuorum) {
  const PathCounter& expiries = path_counter<"spilled_log_expired">;
  ReplicationOptions options = make_spill_options();
  options.max_spilled_log_age = 15s;
  ReplicationTestCluster cluster(/*seed=*/1, /*shard_count=*/1, options);
  stop_node_under_load(cluster, 10s);
  const uint64_t initial_count = expiries.get_count();
  cluster.stop_node(kNode2);
  cluster.run_for(10s);
  EXPECT_EQ(expiries.get_count(), initial_count + 1);
}

TEST(LogSpillTest, AbsenceBeyondTheSizeLimitNeedsOneSnapshotPerShard) {
  ReplicationOptions options = make_spill_options();
  options.max_spilled_log_bytes = 32 << 10;
  ReplicationTestCluster cluster(/*seed=*/1, /*shard_count=*/3, options);
  stop_node_under_load(cluster, 10s);
  EXPECT_EQ(restart_and_converge(cluster), 3);
}

}  // namespace
}  // namespace subspace
