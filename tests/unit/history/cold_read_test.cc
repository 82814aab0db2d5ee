#include <filesystem>

#include <rocksdb/perf_context.h>

#include "common/slot.h"
#include "storage/rocksdb_store.h"
#include "unit/history/history_node.h"
#include "unit/history/version_generator.h"

namespace subspace {
namespace {

constexpr uint64_t kViewSize = 20;
// Below the number of files that starts a compaction, so that the counts are deterministic.
constexpr uint64_t kOtherFileCount = 6;

struct ColdHistory {
  uint32_t shard_count;
  int keyframes_per_vessel;
};

// The simulated loop runs background jobs on the test's thread, whose RocksDB counters see them.
class ColdReadTest : public testing::TestWithParam<ColdHistory> {
 protected:
  void SetUp() override {
    ASSERT_NE(mkdtemp(directory.data()), nullptr);
    restart_node();
  }

  ~ColdReadTest() override {
    node.reset();
    store.reset();
    std::filesystem::remove_all(directory);
  }

  void restart_node() {
    node.reset();
    store.reset();
    store = open_rocksdb_store(directory).value();
    node.emplace(1, HistoryOptions{GetParam().shard_count, /*exact_retention=*/-1ms}, store.get());
  }

  // Spreads a view over the shards.
  static VesselId make_vessel(uint64_t index, uint64_t serial) {
    return make_vessel_id(Slot((index << kSlotBits) / kViewSize), serial);
  }

  // Adds one file of keyframes.
  void store_flights(uint64_t serial, int keyframe_count) {
    for (uint64_t index = 0; index < kViewSize; ++index) {
      const VesselId vessel = make_vessel(index, serial);
      ShardHistory& shard = *node->shards[get_shard(get_slot(vessel), node->shards.size()).value];
      shard.append(std::make_shared<Version>(
          generator.make_launch(vessel, generator.generate_orbit(kEarth, {}), {})));
      for (int count = 0; count < keyframe_count; ++count) {
        const VersionPtr head = shard.find_head(vessel);
        const Motion motion =
            generator.continue_motion(head->motion, head->stamp + 1s, generator.generate_vector(1));
        shard.append(std::make_shared<Version>(generator.make_update(*head, motion)));
      }
    }
    node->checkpoint_all();
  }

  std::string directory = testing::TempDir() + "subspace-history-XXXXXX";
  std::unique_ptr<KeyValueStore> store;
  std::optional<HistoryNode> node;
  VersionGenerator generator{1};
};

TEST_P(ColdReadTest, ReadsDependNeitherOnShardsNorOnLifetimesNorOnOtherFiles) {
  store_flights(1, GetParam().keyframes_per_vessel);
  for (uint64_t serial = 2; serial < 2 + kOtherFileCount; ++serial) store_flights(serial, 300);
  restart_node();

  const UniverseTime time = UniverseTime() + GetParam().keyframes_per_vessel / 2 * 1s;
  std::vector<VersionQuery> queries;
  for (uint64_t index = 0; index < kViewSize; ++index) {
    queries.push_back({make_vessel(index, 1), {time, time + 1s}});
  }
  rocksdb::get_perf_context()->Reset();
  const auto ranges = node->wait_for_result<std::vector<VersionRange>>(
      [&](auto on_done) { node->get_reader().read_versions(queries, on_done); });
  const uint64_t block_read_count = rocksdb::get_perf_context()->block_read_count;
  for (const VersionRange& range : ranges.value()) EXPECT_EQ(range.versions.at(0)->stamp, time);

  const ReadCounters reads = node->get_reader().get_read_counters();
  RecordProperty("lookup_count", std::to_string(reads.lookup_count));
  RecordProperty("block_read_count", std::to_string(block_read_count));
  EXPECT_EQ(reads.job_count, 1);
  EXPECT_EQ(reads.vessel_count, kViewSize);
  // A query at the end of a chunk also needs the next one.
  EXPECT_LE(reads.lookup_count, kViewSize + 2);
  EXPECT_GT(block_read_count, 0);
  EXPECT_LE(block_read_count, kViewSize * 5 / 2);
}

INSTANTIATE_TEST_SUITE_P(Sizes, ColdReadTest,
                         testing::Values(ColdHistory{1, 100}, ColdHistory{32, 100},
                                         ColdHistory{32, 1000}, ColdHistory{32, 10'000}));

}  // namespace
}  // namespace subspace
