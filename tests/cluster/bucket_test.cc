#include "harness/simulated_backup.h"
#include "simulated_fixture.h"

namespace subspace {
namespace {

// A base class, so that it outlives the cluster.
struct SecondBucket {
  SimulatedBucket copied_bucket;
};

class BucketTest : protected SecondBucket, public SimulatedClusterTest {
 protected:
  BucketTest() {
    options_.has_object_store = true;
    options_.settings.set_shard_count(3);
    options_.node.replication.checkpoint_interval = 1s;
    options_.node.history.tiering = {
        .upload_interval = 2s, .sweep_interval = 2s, .min_chat_age = 1s};
  }

  static size_t count_objects(const SimulatedBucket& bucket, std::string_view kind) {
    return std::ranges::count_if(bucket.objects, [&](const auto& object) {
      return object.first.find(kind) != std::string::npos;
    });
  }

  void send_chat(BlockingClient& player, const std::string& name) {
    v1::Channel channel;
    channel.set_name(name);
    EXPECT_GRANTED(player.send_chat(channel, "text"));
  }

  void change_bucket_except_on_last_node() {
    copied_bucket = get_cluster().get_bucket();
    const std::vector<NodeId> nodes = get_cluster().list_nodes();
    for (const NodeId node : nodes) {
      if (node != nodes.back()) get_cluster().set_bucket(node, copied_bucket);
      SUBSPACE_ASSERT_OK(get_cluster().restart_node(node));
      SUBSPACE_ASSERT_OK(get_cluster().wait_until_ready());
    }
  }
};

TEST_F(BucketTest, NothingMovesWhileANodeUsesACopyOfTheBucket) {
  BlockingClient& player = create_player(1);
  run_for(10s);
  const std::vector<NodeId> nodes = get_cluster().list_nodes();
  change_bucket_except_on_last_node();
  for (int index = 0; index < 20; ++index) send_chat(player, std::to_string(index));
  run_for(30s);
  EXPECT_EQ(count_objects(get_cluster().get_bucket(), "/shard-"), 0);
  EXPECT_EQ(count_objects(copied_bucket, "/shard-"), 0);

  get_cluster().set_bucket(nodes.back(), copied_bucket);
  SUBSPACE_ASSERT_OK(get_cluster().restart_node(nodes.back()));
  run_for(30s);
  EXPECT_GT(count_objects(copied_bucket, "/shard-"), 0);
  EXPECT_EQ(count_objects(copied_bucket, "/nodes/"), nodes.size());
}

TEST_F(BucketTest, NoSegmentIsRewrittenWhileANodeUsesACopyOfTheBucket) {
  BlockingClient& player = create_player(1);
  for (int index = 0; index < 5; ++index) send_chat(player, "all");
  run_for(10s);
  change_bucket_except_on_last_node();
  const auto list_segments = [](const SimulatedBucket& bucket) {
    auto segments = bucket.objects;
    std::erase_if(segments, [](const auto& object) {
      return object.first.find("/shard-") == std::string::npos;
    });
    return segments;
  };
  const auto original_segments = list_segments(copied_bucket);
  ASSERT_FALSE(original_segments.empty());
  EXPECT_GRANTED(call_operator("redact_chat <channel <name: 'all'> sequence: 3>"));
  run_for(30s);
  EXPECT_TRUE(list_segments(get_cluster().get_bucket()) == original_segments);
  EXPECT_TRUE(list_segments(copied_bucket) == original_segments);

  get_cluster().set_bucket(get_cluster().list_nodes().back(), copied_bucket);
  SUBSPACE_ASSERT_OK(get_cluster().restart_node(get_cluster().list_nodes().back()));
  run_for(30s);
  EXPECT_FALSE(list_segments(copied_bucket) == original_segments);
}

TEST_F(BucketTest, RestoredClusterWithAnEmptiedSegmentCanBeBackedUp) {
  send_chat(create_player(1), "all");
  run_for(10s);
  ASSERT_EQ(count_objects(get_cluster().get_bucket(), "/shard-"), 1);
  // A registration is lost and cannot be stored again, so no rewrite commits before the backup.
  get_cluster().get_bucket().faults.bad_put_probability = 1;
  get_cluster().get_bucket().objects.erase(get_cluster().get_bucket().objects.begin());
  run_for(3s);
  EXPECT_GRANTED(call_operator("erase_account <player_id: 1>"));
  const BackupBlocks backup =
      download_backup(simulation_, get_cluster(), start_backup(get_cluster()).value()).value();
  Simulation other_simulation;
  options_.node.history.tiering.upload_interval = 1h;
  SimulatedCluster restored(other_simulation, options_);
  SUBSPACE_ASSERT_OK(restore_backup(other_simulation, restored, backup));
  SUBSPACE_ASSERT_OK(restored.wait_until_ready());
  SUBSPACE_ASSERT_OK(
      download_backup(other_simulation, restored, start_backup(restored).value()).status());
}

TEST_F(BucketTest, NodeRefusesTheRecordsOfASecondRestore) {
  const BackupBlocks backup =
      download_backup(simulation_, get_cluster(), start_backup(get_cluster()).value()).value();
  Simulation other_simulation;
  SimulatedCluster empty(other_simulation, options_);
  const auto write_block = [&](uint64_t cluster_id) {
    internal::RestoreBlock request;
    request.set_cluster_id(cluster_id);
    request.set_block(backup.blocks_by_shard.at(0).at(1));
    std::optional<Status> result;
    empty.find_node(NodeId(1))->get_context().restore_target.write_block(
        request, [&](const Status& status) { result = status; });
    EXPECT_TRUE(other_simulation.run_until([&] { return result.has_value(); }));
    return result.value_or(absl::UnknownError(""));
  };
  SUBSPACE_EXPECT_OK(write_block(7));
  EXPECT_TRUE(absl::IsFailedPrecondition(write_block(8)));
  SUBSPACE_EXPECT_OK(write_block(7));
}

}  // namespace
}  // namespace subspace
