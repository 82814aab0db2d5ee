#include <filesystem>

#include "replication/snapshot_format.h"
#include "storage/rocksdb_store.h"
#include "support/temporary_directory.h"
#include "unit/history/history_node.h"
#include "unit/history/version_generator.h"

namespace subspace {
namespace {

constexpr uint64_t kVesselCount = 40;

class DiskSpaceTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_NE(mkdtemp(directory.data()), nullptr);
    store = open_rocksdb_store(directory).value();
    node.emplace(1, HistoryOptions{.shard_count = 1}, store.get());
  }

  ~DiskSpaceTest() override {
    node.reset();
    store.reset();
    std::filesystem::remove_all(directory);
  }

  uint64_t measure_table_file_bytes() const {
    uint64_t bytes = 0;
    for (const auto& entry : std::filesystem::directory_iterator(directory)) {
      std::error_code error;
      const uint64_t size = entry.file_size(error);
      if (!error && entry.path().extension() == ".sst") bytes += size;
    }
    return bytes;
  }

  // A new definition, and a burn of 400 s.
  void append_flight(VesselId vessel) {
    ShardHistory& shard = *node->shards[0];
    v1::VesselAttributes attributes;
    attributes.set_definition_hash(generator.generate_bytes(32));
    shard.store_definition(attributes.definition_hash(), generator.generate_bytes(1000));
    VersionPtr head = shard.find_head(vessel);
    shard.append(std::make_shared<Version>(
        head ? VersionGenerator::make_event(*head, v1::WRITE_KIND_CHANGE_DEFINITION, head->stamp,
                                            {}, attributes)
             : generator.make_launch(vessel, generator.generate_orbit(kEarth, {}), attributes)));
    for (int count = 0; count < 200; ++count) {
      head = shard.find_head(vessel);
      shard.append(std::make_shared<Version>(generator.make_update(
          *head, generator.continue_motion(head->motion, head->stamp + 2s, {0, 0, 0.5}))));
    }
  }

  static size_t count_versions(HistoryNode& reader) {
    return reader.read_versions({VesselId(1), {UniverseTime(), kMaxUniverseTime}})
        .value()
        .versions.size();
  }

  std::string directory = testing::TempDir() + "subspace-history-XXXXXX";
  std::unique_ptr<KeyValueStore> store;
  std::optional<HistoryNode> node;
  VersionGenerator generator{1};
};

TEST_F(DiskSpaceTest, FilesShrinkOnceTheFloorHasPassedTheHistory) {
  for (int round = 0; round < 20; ++round) {
    for (uint64_t vessel = 1; vessel <= kVesselCount; ++vessel) append_flight(VesselId(vessel));
    node->checkpoint_all();
  }
  node->set_log_time(ClusterTime() + 1h);
  node->simulation.run_for(1min);
  ASSERT_EQ(store->get_disk_bytes(Table::kDetail), 0);
  ASSERT_GT(measure_table_file_bytes(), kVesselCount * 60'000);

  node->shards[0]->set_cleanup_floor(UniverseTime() + kDay);
  for (int round = 0; round < 3; ++round) {
    node->checkpoint_all();
    node->simulation.run_for(40s);
  }
  // Each vessel keeps its head and one definition.
  EXPECT_LT(measure_table_file_bytes(), kVesselCount * 2000);
  const VersionPtr head = node->shards[0]->find_head(VesselId(1));
  EXPECT_TRUE(
      node->read_definition(VesselId(1), head->attributes->decode().definition_hash()).ok());
}

// Backups and replica transfers both use SnapshotReader.
TEST_F(DiskSpaceTest, PausedSnapshotHoldsEveryExactVersion) {
  append_flight(VesselId(1));
  node->checkpoint_all();
  WriteBatch batch;
  put_replica_record(batch, ShardId(), {});
  ASSERT_EQ(store->write(batch), absl::OkStatus());
  SnapshotReader snapshot(*store, ShardId());
  ASSERT_EQ(snapshot.read_block(1).status(), absl::OkStatus());
  node->set_log_time(ClusterTime() + 1h);
  node->simulation.run_for(1min);

  const TemporaryDirectory copy_directory;
  const auto copy = open_rocksdb_store(copy_directory.get_path()).value();
  while (!snapshot.is_finished()) {
    const std::string payload = snapshot.read_block(4096)->substr(kCheckedBlockHeaderBytes);
    ASSERT_EQ(copy->write(decode_snapshot_records(ShardId(), payload).value()), absl::OkStatus());
  }
  HistoryNode restored_node(1, node->options, copy.get());
  EXPECT_EQ(count_versions(restored_node), 201);
}

TEST_F(DiskSpaceTest, LongerRetentionReadsKeyframesWhereDetailHasExpired) {
  append_flight(VesselId(1));
  node->checkpoint_all();
  node->set_log_time(ClusterTime() + 1h);
  node->simulation.run_for(1min);
  const size_t keyframe_count = count_versions(*node);
  ASSERT_LT(keyframe_count, 201);

  node->options.exact_retention = 2h;
  node->restart_process();
  node->set_log_time(ClusterTime() + 1h);
  EXPECT_EQ(count_versions(*node), keyframe_count);
}

}  // namespace
}  // namespace subspace
