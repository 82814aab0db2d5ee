#include <gmock/gmock.h>

#include "common/path_counter.h"
#include "unit/replication/test_cluster.h"

namespace subspace {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::StartsWith;

std::vector<std::string> list_files(SimulatedMachine& machine) {
  std::vector<std::string> names = machine.get_file_system().list_files().value();
  std::ranges::sort(names);
  return names;
}

void corrupt_first_log_record(SimulatedMachine& machine) {
  machine.get_disk().corrupt_file(list_files(machine).front(), kDiskBlockBytes + 8);
}

void corrupt_first_command(SimulatedMachine& machine) {
  ASSERT_TRUE(machine.get_disk().corrupt_record(TestStateMachine::get_table(0),
                                                TestStateMachine::make_key(kShard, 0)));
}

class DiskFaultTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster.set_load_enabled(true);
    cluster.run_for(3s);
  }

  ReplicationTestCluster cluster;
};

TEST_F(DiskFaultTest, EmptyDiskIsRebuiltFromSnapshots) {
  cluster.stop_node(kNode1);
  cluster.get_machine(kNode1).get_disk().wipe();
  ASSERT_TRUE(cluster.start_node(kNode1).ok());
  EXPECT_TRUE(cluster.wait_until_converged());
  EXPECT_EQ(cluster.get_host(kNode1).get_counters().snapshots_installed, 3);
}

TEST_F(DiskFaultTest, FailedSyncIsNeverAcknowledged) {
  ASSERT_TRUE(cluster.wait_until_converged());
  cluster.set_load_enabled(false);
  cluster.stop_node(kNode3);
  cluster.run_for(1s);
  cluster.get_machine(kNode2).get_disk().fail_next_sync();
  ASSERT_TRUE(cluster.find_state_machine(kNode1)->propose_command());
  EXPECT_FALSE(cluster.wait_for_commit(kShard, NodeId(), 5s));
  EXPECT_FALSE(cluster.get_fatal_error(kNode2).ok());
}

TEST_F(DiskFaultTest, EntryThatFailsStopsTheNodeAndIsAppliedAfterARestart) {
  cluster.find_state_machine(kNode1)->set_apply_error(absl::FailedPreconditionError("version 2"));
  ASSERT_TRUE(cluster.run_until([&] { return !cluster.is_healthy(kNode1); }));
  EXPECT_THAT(cluster.get_fatal_error(kNode1).ToString(),
              testing::ContainsRegex("shard 0 cannot apply log entry [0-9]+: version 2"));
  cluster.stop_node(kNode1);
  ASSERT_TRUE(cluster.start_node(kNode1).ok());
  EXPECT_TRUE(cluster.wait_until_converged());
}

TEST_F(DiskFaultTest, FullDiskStopsTheNodeAndOthersTakeOver) {
  cluster.get_machine(kNode1).get_disk().set_full(true);
  ASSERT_TRUE(cluster.run_until([&] { return !cluster.is_healthy(kNode1); }));
  EXPECT_TRUE(absl::IsResourceExhausted(cluster.get_fatal_error(kNode1)));
  EXPECT_TRUE(cluster.wait_for_commit(kShard, kNode1, 2s));
  EXPECT_EQ(cluster.get_router(kNode4).get_serving_nodes(kShard).size(), 2);

  cluster.stop_node(kNode1);
  cluster.get_machine(kNode1).get_disk().set_full(false);
  ASSERT_TRUE(cluster.start_node(kNode1).ok());
  EXPECT_TRUE(cluster.wait_until_converged());
}

TEST(SlowDiskTest, LeaderResigns) {
  ReplicationOptions options = make_small_options();
  options.slow_disk_timeout = 20ms;
  ReplicationTestCluster cluster(1, 1, options);
  cluster.set_load_enabled(true);
  cluster.run_for(1s);
  ASSERT_EQ(cluster.get_status(kNode1).role, ReplicaRole::kLeader);
  cluster.get_machine(kNode1).set_disk_slow(true);
  EXPECT_TRUE(cluster.wait_for_commit(kShard, kNode1, 5s));
}

TEST_F(DiskFaultTest, CorruptLogIsQuarantinedAndRefilledByPeers) {
  corrupt_first_log_record(cluster.get_machine(kNode1));
  cluster.stop_node(kNode1);
  ASSERT_TRUE(cluster.start_node(kNode1).ok());
  EXPECT_TRUE(cluster.wait_until_converged());
  EXPECT_THAT(list_files(cluster.get_machine(kNode1)), Contains(StartsWith("damaged-")));
}

TEST_F(DiskFaultTest, SoleVoterRefusesToOpenACorruptLog) {
  cluster.set_placement(kShard, {kNode1});
  cluster.run_for(3s);
  corrupt_first_log_record(cluster.get_machine(kNode1));
  const std::vector<std::string> names = list_files(cluster.get_machine(kNode1));
  cluster.stop_node(kNode1);
  EXPECT_THAT(cluster.start_node(kNode1).ToString(), HasSubstr("shard 0 has no other voter"));
  EXPECT_EQ(list_files(cluster.get_machine(kNode1)), names);
}

TEST_F(DiskFaultTest, CorruptionFoundByTheLeadersCheckpointIsRepairedBySnapshot) {
  corrupt_first_command(cluster.get_machine(kNode1));
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_status(kNode1).is_damaged; }));
  EXPECT_TRUE(cluster.wait_until_converged());
  EXPECT_FALSE(cluster.get_status(kNode1).is_damaged);
}

TEST_F(DiskFaultTest, CorruptionFoundByLoadingIsRepairedBySnapshot) {
  cluster.stop_node(kNode2);
  corrupt_first_command(cluster.get_machine(kNode2));
  ASSERT_TRUE(cluster.start_node(kNode2).ok());
  EXPECT_TRUE(cluster.wait_until_converged());
  EXPECT_EQ(cluster.get_host(kNode2).get_counters().replicas_damaged, 1);
}

TEST_F(DiskFaultTest, RebuildNeedsNoThirdReplica) {
  cluster.stop_node(kNode3);
  cluster.get_host(kNode1).rebuild_group(kShard);
  EXPECT_TRUE(cluster.run_until([&] { return !cluster.get_status(kNode1).is_damaged; }));
  EXPECT_EQ(cluster.get_host(kNode1).get_counters().snapshots_installed, 1);
  EXPECT_TRUE(cluster.wait_for_commit(kShard, NodeId(), 2s));
}

TEST_F(DiskFaultTest, RebuildNeverErasesTheLastCopy) {
  cluster.set_placement(kShard, {kNode1});
  ASSERT_TRUE(cluster.wait_until_converged());
  cluster.get_host(kNode1).rebuild_group(kShard);
  cluster.run_for(5s);
  EXPECT_TRUE(cluster.get_status(kNode1).is_damaged);
  EXPECT_TRUE(cluster.wait_until_converged());
}

TEST(SnapshotCorruptionTest, SenderThatCannotReadItsSnapshotDoesNotBlockAnother) {
  ReplicationOptions options = make_small_options();
  options.snapshot_timeout = 10min;
  ReplicationTestCluster cluster(1, 1, options);
  cluster.set_load_enabled(true);
  cluster.run_for(5s);
  cluster.set_load_enabled(false);
  cluster.stop_node(kNode3);
  cluster.get_machine(kNode3).get_disk().wipe();
  cluster.run_for(15s);
  corrupt_first_command(cluster.get_machine(kNode1));
  ASSERT_TRUE(cluster.start_node(kNode3).ok());
  EXPECT_TRUE(cluster.wait_until_converged());
  EXPECT_EQ(cluster.get_host(kNode1).get_counters().replicas_damaged, 1);
}

TEST(SnapshotCrashTest, ReceiverSurvivesAPowerLossAtEveryDiskOperation) {
  const PathCounter& resumptions = path_counter<"snapshot_installation_resumed">;
  const uint64_t initial_resumption_count = resumptions.get_count();
  bool has_crashed = true;
  for (uint64_t operation_count = 0; has_crashed; ++operation_count) {
    SCOPED_TRACE(operation_count);
    ReplicationTestCluster cluster(operation_count, 1);
    cluster.set_load_enabled(true);
    cluster.run_for(1s);
    cluster.stop_node(kNode3);
    cluster.run_for(8s);
    cluster.set_load_enabled(false);
    ASSERT_TRUE(cluster.start_node(kNode3).ok());
    cluster.get_machine(kNode3).cut_power_after_disk_operations(operation_count);
    has_crashed = cluster.run_until([&] { return !cluster.is_healthy(kNode3); }, 2s);
    if (has_crashed) {
      cluster.stop_node(kNode3);
      ASSERT_TRUE(cluster.start_node(kNode3).ok());
    }
    ASSERT_TRUE(cluster.wait_until_converged());
  }
  EXPECT_GT(resumptions.get_count(), initial_resumption_count);
}

// Makes `node` lose data, which is safe only while the other replicas are complete.
void replace_disk(ReplicationTestCluster& cluster, NodeId node, bool is_empty) {
  SimulatedDisk& disk = cluster.get_machine(node).get_disk();
  const DiskImage image = disk.save_image();
  cluster.run_for(1s);
  ASSERT_TRUE(cluster.wait_until_converged());
  cluster.stop_node(node);
  disk.restore_image(image);
  if (is_empty) disk.wipe();
}

void inject_fault(ReplicationTestCluster& cluster, NodeId node, uint64_t random) {
  SimulatedMachine& machine = cluster.get_machine(node);
  if (!cluster.is_healthy(node) || machine.get_loop().is_paused()) return;
  const uint64_t argument = random / 6;
  const ShardId shard(argument % 3);
  switch (random % 6) {
    case 0:
      return machine.kill_process();
    case 1:
      machine.cut_power_after_disk_operations(argument % 40);
      ASSERT_TRUE(cluster.run_until([&] { return !machine.is_running(); }));
      return;
    case 2:
      return machine.pause_process();
    case 3:
      return cluster.simulation.get_network().isolate_host(machine.get_host_name());
    case 4:
      machine.get_disk().fail_next_sync();
      ASSERT_TRUE(cluster.run_until([&] { return !cluster.is_healthy(node); }));
      return;
    default:
      std::vector nodes = {kNode1, kNode2, kNode3, kNode4};
      std::erase(nodes, node);
      if (!cluster.is_moving(shard)) cluster.set_placement(shard, nodes);
  }
}

void end_faults(ReplicationTestCluster& cluster) {
  cluster.simulation.get_network().heal(0.5);
  for (const NodeId node : {kNode1, kNode2, kNode3, kNode4}) {
    if (cluster.is_healthy(node)) {
      cluster.get_machine(node).resume_process();
    } else {
      cluster.stop_node(node);
      ASSERT_EQ(cluster.start_node(node), absl::OkStatus());
    }
  }
}

constexpr int kFirstSpillingSeed = 8;

class RandomFaultTest : public testing::TestWithParam<int> {};

TEST_P(RandomFaultTest, NoAppliedCommandIsLost) {
  const PathCounter& corruptions = path_counter<"log_corruption_detected">;
  const uint64_t initial_corruption_count = corruptions.get_count();
  ReplicationOptions options = make_small_options();
  if (GetParam() >= kFirstSpillingSeed) options.max_spilled_log_bytes = 1 << 20;
  ReplicationTestCluster cluster(GetParam(), /*shard_count=*/3, options);
  const auto generate_random = [&] { return cluster.simulation.get_random().generate_bits(); };
  const auto choose_node = [&] { return NodeId(generate_random() % 4 + 1); };
  cluster.set_load_enabled(true);
  ASSERT_TRUE(cluster.wait_until_converged());
  for (int round = 0; round < 12 && !HasFailure(); ++round) {
    if (round % 4 == 3) replace_disk(cluster, choose_node(), generate_random() % 2 == 0);
    for (int fault_count = 0; fault_count < 3; ++fault_count) {
      const NodeId node = choose_node();
      inject_fault(cluster, node, generate_random());
      cluster.run_for(Milliseconds(generate_random() % 1000));
    }
    end_faults(cluster);
    cluster.run_for(Milliseconds(generate_random() % 2000));
  }
  EXPECT_TRUE(cluster.wait_until_converged());
  EXPECT_GT(cluster.histories[kShard].commands.size(), 100);
  EXPECT_GT(cluster.passed_barrier_count, 100);
  EXPECT_EQ(corruptions.get_count(), initial_corruption_count) << "a torn write is no corruption";
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaultTest, testing::Range(0, 2 * kFirstSpillingSeed));

}  // namespace
}  // namespace subspace
