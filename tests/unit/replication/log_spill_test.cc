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

constexpr size_t kSmallSpillBytes = 256 << 10;

// A snapshot of an imported shard takes about 10 s, whose entries exceed the retained log.
ReplicationOptions make_import_options() {
  ReplicationOptions options = make_small_options();
  options.max_spilled_log_bytes = kSmallSpillBytes;
  options.snapshot_retained_log_bytes = 32 << 10;
  options.snapshot_bytes_per_second = 32 << 10;
  return options;
}

// Proposes `byte_count` bytes to each of `shards`, interleaved.
void import_commands(ReplicationTestCluster& cluster, const std::vector<ShardId>& shards,
                     size_t byte_count) {
  constexpr size_t kCommandBytes = 1000;
  for (size_t offset = 0; offset < byte_count; offset += kCommandBytes) {
    for (const ShardId shard : shards) {
      TestStateMachine* leader = cluster.find_state_machine(NodeId(shard.value % 3 + 1), shard);
      EXPECT_TRUE(leader->propose_command(kCommandBytes));
    }
    cluster.run_for(10ms);
  }
}

// Returns the number of snapshots that node 3 installs until it serves all its shards.
uint64_t restart_under_load(ReplicationTestCluster& cluster) {
  EXPECT_TRUE(cluster.start_node(kNode3).ok());
  cluster.set_load_enabled(true);
  const ReplicaHost& host = cluster.get_host(kNode3);
  const auto is_serving = [&](ShardId shard) { return host.get_group_status(shard)->is_serving; };
  EXPECT_TRUE(
      cluster.run_until([&] { return std::ranges::all_of(host.list_groups(), is_serving); }, 90s));
  return host.get_counters().snapshots_installed;
}

// Nodes 1 and 2 each lead one shard and follow the other. The spill holds one shard's import, but
// not both, and the seed decides which group reaches the bound first.
TEST(LogSpillTest, FollowerSpillOfAnImportYieldsToTheLeader) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    ReplicationTestCluster cluster(seed, /*shard_count=*/2, make_import_options());
    ASSERT_TRUE(cluster.wait_until_converged());
    cluster.stop_node(kNode3);
    import_commands(cluster, {ShardId(0), ShardId(1)}, kSmallSpillBytes / 4 * 3);
    EXPECT_EQ(restart_under_load(cluster), 0) << "seed " << seed;
  }
}

TEST(LogSpillTest, ImportBeyondTheSizeLimitNeedsOneSnapshotPerShard) {
  const PathCounter& drops = path_counter<"snapshot_recipient_entries_dropped">;
  const uint64_t initial_count = drops.get_count();
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    ReplicationTestCluster cluster(seed, /*shard_count=*/2, make_import_options());
    ASSERT_TRUE(cluster.wait_until_converged());
    cluster.stop_node(kNode3);
    import_commands(cluster, {ShardId(0), ShardId(1)}, kSmallSpillBytes / 4 * (3 + seed));
    EXPECT_EQ(restart_under_load(cluster), 2) << "seed " << seed;
  }
  EXPECT_EQ(drops.get_count(), initial_count);
}

TEST(LogSpillTest, LinkResetDuringAnInstallationCostsNoSecondSnapshot) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    ReplicationTestCluster cluster(seed, /*shard_count=*/1, make_import_options());
    ASSERT_TRUE(cluster.wait_until_converged());
    cluster.stop_node(kNode3);
    import_commands(cluster, {kShard}, kSmallSpillBytes / 2 * 3);
    ASSERT_TRUE(cluster.start_node(kNode3).ok());
    cluster.set_load_enabled(true);
    const auto is_loaded = [&] { return cluster.find_state_machine(kNode3) != nullptr; };
    ASSERT_TRUE(cluster.run_until(is_loaded));
    // The installation unloads the state machine.
    ASSERT_TRUE(cluster.run_until(std::not_fn(is_loaded), 90s));
    cluster.get_machine(kNode3).set_disk_slow(true);
    cluster.run_for(50ms);
    cluster.simulation.get_network().reset_connections("node3");
    ASSERT_TRUE(cluster.run_until(is_loaded));
    cluster.get_machine(kNode3).set_disk_slow(false);
    EXPECT_TRUE(cluster.run_until([&] { return cluster.get_status(kNode3).is_serving; }, 90s));
    EXPECT_EQ(cluster.get_host(kNode3).get_counters().snapshots_installed, 1) << "seed " << seed;
  }
}

TEST(LogSpillTest, ImportBeyondTheSizeLimitDuringATransferIsReported) {
  const PathCounter& drops = path_counter<"snapshot_recipient_entries_dropped">;
  ReplicationTestCluster cluster(/*seed=*/1, /*shard_count=*/1, make_import_options());
  ASSERT_TRUE(cluster.wait_until_converged());
  cluster.stop_node(kNode3);
  import_commands(cluster, {kShard}, kSmallSpillBytes / 2 * 3);
  const uint64_t initial_count = drops.get_count();
  ASSERT_TRUE(cluster.start_node(kNode3).ok());
  cluster.run_for(2s);
  import_commands(cluster, {kShard}, kSmallSpillBytes / 2 * 3);
  EXPECT_EQ(drops.get_count(), initial_count + 1);
}

// Node 1 leads shards 0 and 3, and keeps the import of shard 3 for node 4, which stays down.
TEST(LogSpillTest, SpillOfAnImportYieldsToASnapshotRecipient) {
  constexpr ShardId kOtherShard{3};
  ReplicationTestCluster cluster(/*seed=*/1, /*shard_count=*/4, make_import_options());
  cluster.set_placement(kOtherShard, {kNode1, kNode2, kNode4});
  ASSERT_TRUE(cluster.wait_until_converged());
  cluster.stop_node(kNode3);
  cluster.stop_node(kNode4);
  import_commands(cluster, {kShard, ShardId(1)}, kSmallSpillBytes / 2 * 3);
  import_commands(cluster, {kOtherShard}, kSmallSpillBytes / 4 * 3);
  EXPECT_EQ(restart_under_load(cluster), 2);
}

}  // namespace
}  // namespace subspace
