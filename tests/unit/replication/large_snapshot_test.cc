#include <gmock/gmock.h>

#include "replication/snapshot_installer.h"
#include "unit/replication/test_cluster.h"

namespace subspace {
namespace {

// Gives each shard 600 KB, and restarts node 3 with an empty disk under load.
void start_large_rebuild(ReplicationTestCluster& cluster, uint16_t shard_count) {
  ASSERT_TRUE(cluster.wait_until_converged());
  for (int count = 0; count < 150; ++count) {
    for (uint16_t index = 0; index < shard_count; ++index) {
      TestStateMachine* leader = cluster.find_state_machine(NodeId(index % 3 + 1), ShardId(index));
      for (int attempt = 0; !leader->propose_command(/*padding_bytes=*/4000); ++attempt) {
        ASSERT_LT(attempt, 100);
        cluster.run_for(10ms);
      }
    }
    cluster.run_for(10ms);
  }
  cluster.set_load_enabled(true);
  cluster.run_for(1s);
  cluster.stop_node(kNode3);
  cluster.get_machine(kNode3).get_disk().wipe();
  ASSERT_TRUE(cluster.start_node(kNode3).ok());
}

bool is_installing(ReplicationTestCluster& cluster) {
  const auto record = read_replica_record(cluster.get_machine(kNode3).get_store(), kShard);
  return record.ok() && record->is_installing;
}

TEST(LargeSnapshotTest, InstallationYieldsAndSurvivesAPowerLossBetweenSlices) {
  ReplicationTestCluster cluster(/*seed=*/1, /*shard_count=*/1);
  ASSERT_NO_FATAL_FAILURE(start_large_rebuild(cluster, 1));
  ASSERT_TRUE(cluster.simulation.run_until([&] { return is_installing(cluster); }));
  ASSERT_TRUE(cluster.get_machine(kNode3).get_store().flush().ok());
  cluster.get_machine(kNode3).cut_power();
  cluster.stop_node(kNode3);
  ASSERT_TRUE(cluster.start_node(kNode3).ok());
  EXPECT_TRUE(cluster.wait_until_converged());
}

TEST(LargeSnapshotTest, RemovalBetweenSlicesLeavesNoRecordAndNoFile) {
  ReplicationTestCluster cluster(/*seed=*/1, /*shard_count=*/1);
  ASSERT_NO_FATAL_FAILURE(start_large_rebuild(cluster, 1));
  ASSERT_TRUE(cluster.simulation.run_until([&] { return is_installing(cluster); }));
  cluster.get_host(kNode3).remove_group(kShard);
  cluster.simulation.get_network().isolate_host(cluster.get_machine(kNode3).get_host_name());
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_machine(kNode3).get_store().get_disk_bytes(Table::kState), 0);
  EXPECT_THAT(*cluster.get_machine(kNode3).get_file_system().list_files(),
              testing::Not(testing::Contains(make_staged_snapshot_name(kShard))));
}

TEST(LargeSnapshotTest, CarriesARecordThatExceedsAPeerMessage) {
  ReplicationOptions options = make_small_options();
  options.snapshot_bytes_per_second = ReplicationOptions().snapshot_bytes_per_second;
  ReplicationTestCluster cluster(/*seed=*/1, /*shard_count=*/1, options);
  ASSERT_TRUE(cluster.wait_until_converged());
  const std::string key = make_shard_prefix(kShard) + "large";
  std::string value;
  while (value.size() <= kMaxPeerMessageBytes + (size_t{1} << 20))
    append_big_endian(value, value.size());
  WriteBatch batch;
  batch.put(Table::kState, key, value);
  for (const NodeId node : {kNode1, kNode2}) {
    ASSERT_TRUE(cluster.get_machine(node).get_store().write(batch).ok());
  }
  ASSERT_NO_FATAL_FAILURE(start_large_rebuild(cluster, 1));
  ASSERT_TRUE(cluster.wait_until_converged());
  EXPECT_TRUE(cluster.get_machine(kNode3).get_store().get(Table::kState, key).value() == value);
}

TEST(LargeSnapshotTest, RestartOfAllNodesNeedsNoSnapshot) {
  ReplicationOptions options = make_small_options();
  options.retained_log_bytes = 1 << 20;
  ReplicationTestCluster cluster(/*seed=*/1, /*shard_count=*/3, options);
  cluster.set_load_enabled(true);
  cluster.run_for(2s);
  for (const NodeId node : {kNode1, kNode2, kNode3}) {
    bool is_done = false;
    cluster.get_host(node).checkpoint_groups([&] { is_done = true; });
    ASSERT_TRUE(cluster.run_until([&] { return is_done; }));
    cluster.stop_node(node);
    if (node == kNode1) cluster.run_for(15s);
  }
  for (const NodeId node : {kNode1, kNode2, kNode3}) ASSERT_TRUE(cluster.start_node(node).ok());
  EXPECT_TRUE(cluster.wait_until_converged());
  for (const NodeId node : {kNode1, kNode2, kNode3}) {
    EXPECT_EQ(cluster.get_host(node).get_counters().snapshots_installed, 0);
  }
}

// Returns the number of snapshots that node 3 needs after it was isolated under load.
uint64_t count_snapshots_after_outage(uint64_t seed, Duration outage) {
  ReplicationOptions options = make_small_options();
  options.retained_log_bytes = 1;
  options.checkpoint_interval = 40ms;
  ReplicationTestCluster cluster(seed, /*shard_count=*/1, options);
  cluster.set_load_enabled(true);
  cluster.run_for(2s);
  cluster.simulation.get_network().isolate_host(cluster.get_machine(kNode3).get_host_name());
  cluster.run_for(outage);
  cluster.simulation.get_network().heal();
  cluster.run_for(4s);
  EXPECT_TRUE(cluster.get_status(kNode3).is_serving);
  return cluster.get_host(kNode3).get_counters().snapshots_installed;
}

TEST(LargeSnapshotTest, CheckpointRightAfterATransferCausesNoSecondSnapshot) {
  for (uint64_t seed = 1; seed <= 5; ++seed) EXPECT_EQ(count_snapshots_after_outage(seed, 3s), 1);
}

TEST(LargeSnapshotTest, LinkFailoverNeedsNoSnapshot) {
  EXPECT_EQ(count_snapshots_after_outage(/*seed=*/1, 900ms), 0);
}

void expect_rebuild_with_one_snapshot_per_shard(ReplicationOptions options) {
  constexpr uint16_t kShardCount = 8;
  options.snapshot_bytes_per_second = 700 << 10;
  options.max_outgoing_snapshots = kShardCount;
  ReplicationTestCluster cluster(/*seed=*/1, kShardCount, options);
  ASSERT_NO_FATAL_FAILURE(start_large_rebuild(cluster, kShardCount));
  const ReplicaHost& host = cluster.get_host(kNode3);
  const auto is_serving = [&](ShardId shard) {
    return host.get_group_status(shard).value_or(GroupStatus()).is_serving;
  };
  EXPECT_TRUE(
      cluster.run_until([&] { return std::ranges::all_of(host.list_groups(), is_serving); }));
  EXPECT_EQ(host.get_counters().snapshots_installed, kShardCount);
}

TEST(LargeSnapshotTest, RebuildEndsAlthoughTheRetainedLogCoversOnlyOneTransfer) {
  ReplicationOptions options = make_small_options();
  options.snapshot_retained_log_bytes = 20 << 10;
  expect_rebuild_with_one_snapshot_per_shard(options);
}

TEST(LargeSnapshotTest, RebuildEndsAlthoughTheLogBudgetDoesNotCoverAllTransfers) {
  ReplicationOptions options = make_small_options();
  options.log_memory_bytes = 128 << 10;
  expect_rebuild_with_one_snapshot_per_shard(options);
}

TEST(LargeSnapshotTest, RebuildEndsAlthoughATransferOutlastsTheMemoryAndTheAgeLimit) {
  ReplicationOptions options = make_small_options();
  options.retained_log_bytes = options.snapshot_retained_log_bytes = 1;
  options.checkpoint_interval = 100ms;
  options.max_spilled_log_bytes = 1 << 20;
  options.max_spilled_log_age = 1ms;
  expect_rebuild_with_one_snapshot_per_shard(options);
}

}  // namespace
}  // namespace subspace
