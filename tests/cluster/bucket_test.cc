#include "harness/simulated_backup.h"
#include "simulated_fixture.h"
#include "tiering/cold_tier.h"
#include "tiering/object_names.h"
#include "tiering/segment_catalog.h"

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

  DataServices& get_data_services(NodeId node) {
    return *get_cluster().find_node(node)->find_data_services();
  }

  void restart_with_bucket(NodeId node, SimulatedBucket& bucket) {
    get_cluster().set_bucket(node, bucket);
    SUBSPACE_ASSERT_OK(get_cluster().restart_node(node));
    SUBSPACE_ASSERT_OK(get_cluster().wait_until_ready());
  }

  void wait_for_leadership(NodeId node) {
    const auto is_leader = [&](uint32_t shard) {
      return get_cluster().find_node(node)->get_context().router.find_leader(ShardId(shard)) ==
             node;
    };
    ASSERT_TRUE(
        simulation_.run_until([&] { return is_leader(0) || is_leader(1) || is_leader(2); }, 5min));
  }

  void send_chat_to_all_shards(BlockingClient& player) {
    for (int index = 0; index < 20; ++index) send_chat(player, std::to_string(index));
  }

  // The objects that the catalogs of node 1 name.
  std::set<std::string> list_committed_objects() {
    Node& node = *get_cluster().find_node(NodeId(1));
    std::set<std::string> names;
    for (const ShardId shard : {ShardId(0), ShardId(1), ShardId(2)}) {
      const auto segments =
          SegmentCatalog(shard, node.get_context().store).list_segments(0, SIZE_MAX);
      for (const ColdSegment& segment : segments.value()) {
        names.insert(make_cluster_prefix(node.find_topology()->cluster_id()) +
                     make_segment_name(shard, segment));
      }
    }
    return names;
  }

  std::vector<Term> list_terms() {
    const ReplicaHost& replicas = *get_data_services(NodeId(1)).replicas;
    std::vector<Term> terms;
    for (const ShardId group : replicas.list_groups())
      terms.push_back(replicas.get_group_status(group)->term);
    return terms;
  }

  // Returns the name of the one object with five messages of the channel "all".
  std::string upload_chat_segment() {
    BlockingClient& player = create_player(1);
    SimulatedBucket& bucket = get_cluster().get_bucket();
    // The outage puts all messages into one segment.
    bucket.faults.failure_probability = 1;
    for (int index = 0; index < 5; ++index) send_chat(player, "all");
    run_for(5s);
    bucket.faults = {};
    run_for(15s);
    EXPECT_EQ(count_objects(bucket, "/shard-"), 1);
    return bucket.objects.rbegin()->first;
  }

  void restart_without_store_access(NodeId node) {
    copied_bucket.faults.failure_probability = 1;
    restart_with_bucket(node, copied_bucket);
  }

  void expect_complete_bucket(const SimulatedBucket& bucket) {
    for (const std::string& name : list_committed_objects()) {
      EXPECT_TRUE(bucket.objects.contains(name)) << name;
    }
  }
};

TEST_F(BucketTest, NothingMovesToACopyThatWasMadeWhileTheNodesRan) {
  BlockingClient& player = create_player(1);
  run_for(10s);
  copied_bucket = get_cluster().get_bucket();
  restart_with_bucket(NodeId(3), copied_bucket);
  wait_for_leadership(NodeId(3));
  send_chat_to_all_shards(player);
  run_for(20s);
  EXPECT_FALSE(get_data_services(NodeId(3)).history.get_cold_tier().can_upload());
  EXPECT_EQ(count_objects(copied_bucket, "/shard-"), 0);

  restart_with_bucket(NodeId(3), get_cluster().get_bucket());
  run_for(20s);
  EXPECT_GE(list_committed_objects().size(), 3);
  expect_complete_bucket(get_cluster().get_bucket());
}

TEST_F(BucketTest, NothingMovesToACopyWhenTheLastNodeWithTheOriginalStops) {
  BlockingClient& player = create_player(1);
  run_for(10s);
  copied_bucket = get_cluster().get_bucket();
  for (const NodeId node : {NodeId(1), NodeId(2)}) restart_with_bucket(node, copied_bucket);
  run_for(10s);
  send_chat_to_all_shards(player);
  get_cluster().kill_node(NodeId(3));
  run_for(20s);
  EXPECT_EQ(count_objects(copied_bucket, "/shard-"), 0);
}

TEST_F(BucketTest, NothingMovesToARunningMirror) {
  BlockingClient& player = create_player(1);
  restart_with_bucket(NodeId(3), copied_bucket);
  wait_for_leadership(NodeId(3));
  send_chat_to_all_shards(player);
  const auto& objects = get_cluster().get_bucket().objects;
  for (int index = 0; index < 2000; ++index) {
    copied_bucket.objects.insert(objects.begin(), objects.end());
    run_for(10ms);
  }
  EXPECT_EQ(count_objects(copied_bucket, "/shard-"), 0);
}

TEST_F(BucketTest, NothingCommitsAfterTheUrlOfARunningNodeLeadsToACopy) {
  BlockingClient& player = create_player(1);
  restart_with_bucket(NodeId(3), copied_bucket);
  wait_for_leadership(NodeId(3));
  // The two buckets act as one, until all nodes are confirmed.
  auto& objects = get_cluster().get_bucket().objects;
  for (int index = 0; index < 1000; ++index) {
    copied_bucket.objects.insert(objects.begin(), objects.end());
    objects = copied_bucket.objects;
    run_for(10ms);
  }
  ASSERT_TRUE(get_data_services(NodeId(3)).history.get_cold_tier().can_upload());
  send_chat_to_all_shards(player);
  run_for(20s);
  EXPECT_TRUE(list_committed_objects().empty());
}

TEST_F(BucketTest, NodeThatStopsWithAWrongKeyBlocksNoPurge) {
  const std::string original_name = upload_chat_segment();
  const SimulatedBucket& bucket = get_cluster().get_bucket();
  restart_without_store_access(NodeId(3));
  run_for(5s);
  get_cluster().kill_node(NodeId(3));
  run_for(1min);
  EXPECT_GRANTED(call_operator("redact_chat <channel <name: 'all'> sequence: 3>"));
  run_for(20s);
  EXPECT_FALSE(bucket.objects.contains(original_name));
  EXPECT_EQ(count_objects(bucket, "/shard-"), 1);
}

TEST_F(BucketTest, NodeThatRunsWithAWrongKeyBlocksNoPurge) {
  std::string object_name = upload_chat_segment();
  SimulatedBucket& bucket = get_cluster().get_bucket();
  // One of the nodes is the preferred leader of the channel's shard.
  for (const NodeId node : get_cluster().list_nodes()) {
    restart_without_store_access(node);
    EXPECT_GRANTED(call_operator("redact_chat <channel <name: 'all'> sequence: {}>", node.value));
    run_for(1min);
    EXPECT_FALSE(bucket.objects.contains(object_name)) << "node " << node.value;
    EXPECT_EQ(count_objects(bucket, "/shard-"), 1);
    expect_complete_bucket(bucket);
    object_name = bucket.objects.rbegin()->first;
    const std::vector<Term> terms = list_terms();
    run_for(90s);
    EXPECT_EQ(list_terms(), terms);
    restart_with_bucket(node, bucket);
    wait_for_leadership(node);
  }
}

TEST_F(BucketTest, NodeWithAWrongKeyBlocksNoPurgeAfterTheOthersRestart) {
  const std::string object_name = upload_chat_segment();
  SimulatedBucket& bucket = get_cluster().get_bucket();
  restart_without_store_access(NodeId(3));
  for (const NodeId node : {NodeId(1), NodeId(2)}) restart_with_bucket(node, bucket);
  EXPECT_GRANTED(call_operator("redact_chat <channel <name: 'all'> sequence: 3>"));
  run_for(2min);
  EXPECT_FALSE(bucket.objects.contains(object_name));
}

TEST_F(BucketTest, StoppedNodeBlocksNoPurgeAfterTheOthersRestart) {
  options_.data_node_count = 4;
  const std::string object_name = upload_chat_segment();
  SimulatedBucket& bucket = get_cluster().get_bucket();
  // A restart waits for the other replicas, so node 4 is up again, but without access.
  restart_without_store_access(NodeId(4));
  for (const uint32_t id : {1, 2, 3}) restart_with_bucket(NodeId(id), bucket);
  get_cluster().kill_node(NodeId(4));
  run_for(5s);
  EXPECT_GRANTED(call_operator("redact_chat <channel <name: 'all'> sequence: 3>"));
  run_for(30s);
  EXPECT_FALSE(bucket.objects.contains(object_name));
}

TEST_F(BucketTest, NothingMovesToACopyWhenTheLastNodeWithTheOriginalLosesAccess) {
  upload_chat_segment();
  const std::set<std::string> object_names = list_committed_objects();
  copied_bucket = get_cluster().get_bucket();
  for (const NodeId node : {NodeId(1), NodeId(2)}) restart_with_bucket(node, copied_bucket);
  get_cluster().get_bucket().faults.failure_probability = 1;
  send_chat_to_all_shards(create_player(2));
  EXPECT_GRANTED(call_operator("redact_chat <channel <name: 'all'> sequence: 3>"));
  run_for(2min);
  EXPECT_EQ(list_committed_objects(), object_names);
  expect_complete_bucket(copied_bucket);
}

TEST_F(BucketTest, NothingCommitsWhileANodeHasAReadOnlyCopy) {
  BlockingClient& player = create_player(1);
  run_for(10s);
  copied_bucket = get_cluster().get_bucket();
  copied_bucket.faults.bad_put_probability = 1;
  restart_with_bucket(NodeId(3), copied_bucket);
  send_chat_to_all_shards(player);
  run_for(2min);
  EXPECT_TRUE(list_committed_objects().empty());
}

TEST_F(BucketTest, StoreThatFailsForAllNodesMovesNoLeadership) {
  BlockingClient& player = create_player(1);
  run_for(30s);
  const std::vector<Term> terms = list_terms();
  for (const ObjectStoreFaults& faults :
       {ObjectStoreFaults{.failure_probability = 1}, ObjectStoreFaults{.failure_probability = 0.1},
        ObjectStoreFaults{.bad_put_probability = 1}}) {
    get_cluster().get_bucket().faults = faults;
    send_chat(player, "all");
    run_for(2min);
    get_cluster().get_bucket().faults = {};
    run_for(20s);
    EXPECT_EQ(list_terms(), terms);
  }
  const auto& counters =
      get_data_services(NodeId(1)).history.get_cold_tier().get_bucket().get_counters();
  const uint64_t put_count = counters.put_count;
  run_for(20s);
  EXPECT_EQ(counters.put_count, put_count);
}

TEST_F(BucketTest, StoppedNodeThatNeverReachedTheStoreIsIgnoredAfterTheRebuild) {
  options_.data_node_count = 4;
  options_.has_object_store = false;
  options_.node.control.rebuild_delay = 10s;
  send_chat(create_player(1), "all");
  get_cluster().add_object_store();
  for (const uint32_t id : {1, 2, 3}) restart_with_bucket(NodeId(id), get_cluster().get_bucket());
  run_for(10s);
  EXPECT_EQ(count_objects(get_cluster().get_bucket(), "/shard-"), 0);
  get_cluster().kill_node(NodeId(4));
  run_for(1min);
  EXPECT_EQ(count_objects(get_cluster().get_bucket(), "/shard-"), 1);
}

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

TEST_F(BucketTest, OneSweepDeletesAllPagesOfExpiredLeases) {
  SimulatedBucket& bucket = get_cluster().get_bucket();
  bucket.page_size = 2;
  const std::string prefix =
      make_cluster_prefix(get_cluster().find_node(NodeId(1))->find_topology()->cluster_id());
  for (int64_t time = 1; time <= 100; ++time) {
    bucket.objects[prefix + make_lease_name({ClusterTime(1), ClusterTime(time)})] = "";
  }
  run_for(10s);
  EXPECT_EQ(count_objects(bucket, kLeasePrefix), 0);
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
