// What must not depend on the length of history. A corrupt record proves that it is not read.
#include <gmock/gmock.h>

#include "common/path_counter.h"
#include "index/saved_index.h"
#include "unit/history/history_node.h"
#include "unit/history/version_generator.h"

namespace subspace {
namespace {

// Vessel n exists for the first hour of day n.
class LongHistoryTest : public testing::Test {
 protected:
  void SetUp() override {
    add_vessels(1, 300);
    node.simulation.run_for(1s);
    node.set_log_time(ClusterTime() + 1h);
    node.checkpoint_all();
  }

  static UniverseTime get_launch_time(int64_t number) { return UniverseTime() + number * kDay; }

  void add_vessel(int64_t number) {
    const Version launch = generator.make_launch(
        VesselId(number), generator.generate_orbit(kEarth, get_launch_time(number)), {});
    orbits[number] = launch.motion;
    node.shards[0]->append(std::make_shared<Version>(launch));
    node.shards[0]->append(std::make_shared<Version>(
        VersionGenerator::make_event(launch, v1::WRITE_KIND_REMOVE, launch.stamp + 1h, {}, {})));
  }

  void add_vessels(int64_t first_number, int64_t last_number) {
    for (int64_t number = first_number; number <= last_number; ++number) {
      add_vessel(number);
      if (number % 10 == 0) node.checkpoint_all();
    }
  }

  void expect_scenes_to_find_all_vessels() {
    for (const auto& [number, orbit] : orbits) {
      const auto contacts =
          node.find_vessels({orbit, 1000, {orbit.epoch, orbit.epoch + 1s}}, node.shard_ids);
      ASSERT_EQ(contacts.value().size(), 1) << "vessel " << number;
      ASSERT_EQ(contacts->front().vessel, VesselId(number));
    }
  }

  std::vector<std::string> list_index_keys(IndexKind kind) {
    std::vector<std::string> keys = node.list_keys(Table::kTubes);
    const std::string prefix = make_index_prefix(ShardId(), kind);
    std::erase_if(keys, [&](const std::string& key) { return !key.starts_with(prefix); });
    return keys;
  }

  void corrupt_middle_record(IndexKind kind) {
    const std::vector<std::string> keys = list_index_keys(kind);
    ASSERT_TRUE(node.machine.get_disk().corrupt_record(Table::kTubes, keys.at(keys.size() / 3)));
  }

  HistoryNode node{1, {.shard_count = 1, .tube_page_size = 16}};
  VersionGenerator generator{1};
  std::map<int64_t, Motion> orbits;
};

TEST_F(LongHistoryTest, RestartReadsNoOldTubeAndNoTombstone) {
  EXPECT_EQ(node.list_keys(Table::kHeads).size(), 1);
  EXPECT_THAT(node.list_keys(Table::kQueues).size(),
              testing::AllOf(testing::Gt(0), testing::Lt(8)));
  corrupt_middle_record(IndexKind::kTombstone);
  corrupt_middle_record(IndexKind::kClosedTube);
  node.restart_process();
  EXPECT_FALSE(node.shards[0]->are_reads_delayed());
  expect_scenes_to_find_all_vessels();
  EXPECT_EQ(node.read_versions({VesselId(300)}).value().versions.size(), 2);
}

TEST_F(LongHistoryTest, ListingSkipsVesselsThatWereRemovedAtOtherTimes) {
  corrupt_middle_record(IndexKind::kEndedMembership);
  for (const int64_t number : {1, 300}) {
    const ListingPage page = node.list_vessels({kEarth, get_launch_time(number)}).value();
    ASSERT_EQ(page.versions.size(), 1);
    EXPECT_EQ(page.versions[0]->vessel, VesselId(number));
    EXPECT_EQ(page.next_after_vessel, VesselId());
  }
}

// As after a snapshot from a replica that has written as many checkpoints.
TEST_F(LongHistoryTest, IndexOfADivergedStoreIsLoadedAgain) {
  SimulatedDisk& disk = node.machine.get_disk();
  const DiskImage common_image = disk.save_image();
  add_vessels(301, 400);
  node.simulation.run_for(10min);
  const DiskImage other_image = disk.save_image();

  node.machine.kill_process();
  disk.restore_image(common_image);
  node.restart_process();
  add_vessels(301, 400);
  node.machine.kill_process();
  disk.restore_image({other_image.directory, disk.get_store()});
  node.restart_process();
  expect_scenes_to_find_all_vessels();
}

TEST_F(LongHistoryTest, DamagedIndexIsRebuiltWithTheTubesThatAreNotStoredYet) {
  const PathCounter& rebuilds = path_counter<"orbit_index_rebuilt">;
  const uint64_t initial_count = rebuilds.get_count();
  node.simulation.run_for(10min);
  const SavedIndex saved = read_saved_index(node.machine.get_file_system()).value();
  node.machine.get_disk().corrupt_file(saved.segments.at(0).file->get_name(), /*offset=*/0);
  node.restart_process();
  add_vessel(301);
  expect_scenes_to_find_all_vessels();
  EXPECT_EQ(rebuilds.get_count(), initial_count + 1);
}

TEST_F(LongHistoryTest, IndexFilesStayUntilTheReplicaIsErased) {
  node.shards.clear();
  node.simulation.run_for(10min);
  EXPECT_GT(measure_index_files(node.machine.get_file_system()), 0);
  WriteBatch batch;
  batch.erase(Table::kHeads, make_shard_prefix(ShardId()));
  ASSERT_EQ(node.machine.get_store().write(batch), absl::OkStatus());
  node.simulation.run_for(10min);
  EXPECT_EQ(measure_index_files(node.machine.get_file_system()), 0);
}

TEST_F(LongHistoryTest, TombstonesOfTheFirstReleaseLeaveTheHeadsTable) {
  KeyValueStore& store = node.machine.get_store();
  WriteBatch batch;
  for (const std::string& key : list_index_keys(IndexKind::kTombstone)) {
    batch.put(Table::kHeads, make_vessel_key(ShardId(), parse_trailing_vessel(key)),
              store.get(Table::kTubes, key).value().value_or(""));
    batch.erase(Table::kTubes, key);
  }
  ASSERT_TRUE(store.write(batch).ok() && store.flush().ok());
  node.restart_process();
  node.set_log_time(ClusterTime() + 2h);
  node.checkpoint_all();
  EXPECT_EQ(node.list_keys(Table::kHeads).size(), 1);
  node.restart_process();
  EXPECT_EQ(node.read_versions({VesselId(7)}).value().versions.size(), 2);
}

}  // namespace
}  // namespace subspace
