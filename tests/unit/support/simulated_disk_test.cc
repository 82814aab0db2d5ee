#include <map>
#include <set>

#include <gtest/gtest.h>

#include "support/simulated_machine.h"

namespace subspace {
namespace {

using Outcomes = std::set<std::string>;
constexpr size_t kSectorBytes = FileContents::kSectorBytes;

struct DiskFixture : testing::Test {
  // The distinct results of running `scenario` many times, each on an empty disk. Runs that
  // scramble a block share one result.
  Outcomes collect_outcomes(Callback<std::string()> scenario) {
    Outcomes outcomes;
    for (int index = 0; index < 500; ++index) {
      machine.kill_process();
      machine.get_disk().wipe();
      machine.start_process();
      const uint64_t scrambled_count = simulation.get_fault_count("written_block_scrambled");
      const std::string outcome = scenario();
      const bool is_scrambled =
          simulation.get_fault_count("written_block_scrambled") > scrambled_count;
      outcomes.insert(is_scrambled ? "scrambled" : outcome);
    }
    return outcomes;
  }

  void cycle_power() {
    machine.cut_power();
    machine.start_process();
  }

  std::unique_ptr<File> open_file(std::string_view name) {
    return machine.get_file_system().open_file(name).value();
  }
  std::string read_file(std::string_view name) { return open_file(name)->read(0, 1 << 20).value(); }
  std::unique_ptr<File> create_durable_file(std::string_view name, std::string_view bytes) {
    std::unique_ptr<File> file = open_file(name);
    EXPECT_TRUE(file->write(0, bytes).ok());
    EXPECT_TRUE(file->sync().ok());
    EXPECT_TRUE(machine.get_file_system().sync_directory().ok());
    return file;
  }

  Status put_record(Table table, std::string key, std::string value = "value") {
    WriteBatch batch;
    batch.put(table, std::move(key), std::move(value));
    return machine.get_store().write(batch);
  }
  std::string join_keys(Table table) {
    std::string keys;
    const auto cursor = machine.get_store().create_cursor(table);
    for (cursor->seek_at_or_after(""); cursor->is_valid(); cursor->move_next()) {
      keys += cursor->get_key();
    }
    return keys;
  }

  Simulation simulation;
  SimulatedMachine machine{simulation, "node"};
  SeededRandom random{2};
};
using SimulatedFileSystemTest = DiskFixture;
using SimulatedStoreTest = DiskFixture;

TEST_F(SimulatedFileSystemTest, ReadsMatchAStringModel) {
  const auto file = open_file("data");
  std::string expected;
  for (int index = 0; index < 500; ++index) {
    const size_t offset = random.generate_below(5000);
    const std::string bytes(1 + random.generate_below(1500), static_cast<char>(index % 3));
    ASSERT_TRUE(file->write(offset, bytes).ok());
    expected.resize(std::max(expected.size(), offset + bytes.size()));
    expected.replace(offset, bytes.size(), bytes);
    const size_t read_offset = random.generate_below(expected.size() + 1);
    ASSERT_EQ(*file->read(read_offset, 2000), expected.substr(read_offset, 2000));
  }
  const auto mapping = file->map().value();
  ASSERT_TRUE(machine.get_file_system().remove_file("data").ok());
  EXPECT_TRUE(absl::IsNotFound(machine.get_file_system().remove_file("data")));
  EXPECT_EQ(mapping->get_bytes(), expected);
  EXPECT_EQ(reinterpret_cast<uintptr_t>(mapping->get_bytes().data()) % 64, 0);
}

TEST_F(SimulatedFileSystemTest, PowerLossTearsUnsyncedWritesBySector) {
  const Outcomes outcomes = collect_outcomes([&] {
    const auto file = create_durable_file("log", std::string(3 * kSectorBytes, 'o'));
    EXPECT_TRUE(file->write(kSectorBytes, std::string(2 * kSectorBytes, 'n')).ok());
    cycle_power();
    const std::string bytes = read_file("log");
    return std::string{bytes.at(0), bytes.at(kSectorBytes), bytes.at(2 * kSectorBytes)};
  });
  EXPECT_EQ(outcomes, (Outcomes{"ooo", "ono", "oon", "onn", "scrambled"}));
  EXPECT_GT(simulation.get_fault_count("unsynced_write_lost"), 0);
}

TEST_F(SimulatedFileSystemTest, PowerLossMayScrambleExactlyTheWrittenBlocks) {
  const std::string block(kDiskBlockBytes, 'o');
  int scrambled_count = 0;
  for (int index = 0; index < 50; ++index) {
    EXPECT_TRUE(create_durable_file("log", block + block)->write(kDiskBlockBytes + 4000, "o").ok());
    cycle_power();
    EXPECT_TRUE(read_file("log").starts_with(block));
    if (!read_file("log").starts_with(block + "oooo")) ++scrambled_count;
  }
  EXPECT_GT(scrambled_count, 0);
  EXPECT_EQ(simulation.get_fault_count("written_block_scrambled"), scrambled_count);
}

TEST_F(SimulatedFileSystemTest, UnsyncedAppendSurvivesKillButNotAlwaysPowerLoss) {
  const Outcomes outcomes = collect_outcomes([&] {
    EXPECT_TRUE(create_durable_file("log", "a")->write(1, "b").ok());
    machine.kill_process();
    machine.start_process();
    EXPECT_EQ(read_file("log"), "ab");
    cycle_power();
    return read_file("log");
  });
  EXPECT_EQ(outcomes, (Outcomes{"a", "ab", std::string("a\0", 2), "scrambled"}));
}

TEST_F(SimulatedFileSystemTest, PowerLossReordersUnsyncedDirectoryOperations) {
  const Outcomes outcomes = collect_outcomes([&] {
    create_durable_file("a", "");
    open_file("b");
    EXPECT_TRUE(machine.get_file_system().remove_file("a").ok());
    cycle_power();
    std::string joined_names;
    const auto names = machine.get_file_system().list_files();
    for (const std::string& name : *names) joined_names += name;
    return joined_names;
  });
  EXPECT_EQ(outcomes, (Outcomes{"", "a", "ab", "b"}));
}

TEST_F(SimulatedFileSystemTest, RenameIsAtomic) {
  const Outcomes outcomes = collect_outcomes([&] {
    create_durable_file("state", "old");
    create_durable_file("temporary", "new");
    EXPECT_TRUE(machine.get_file_system().rename_file("temporary", "state").ok());
    cycle_power();
    return read_file("state") + "," + read_file("temporary");
  });
  EXPECT_EQ(outcomes, (Outcomes{"old,new", "new,"}));
}

TEST_F(SimulatedFileSystemTest, RetryingFailedSyncDoesNotSaveTheData) {
  const Outcomes outcomes = collect_outcomes([&] {
    const auto file = create_durable_file("log", "old");
    EXPECT_TRUE(file->write(0, "new").ok());
    machine.get_disk().fail_next_sync();
    EXPECT_FALSE(file->sync().ok());
    EXPECT_TRUE(file->sync().ok());
    const std::string cached = read_file("log");
    cycle_power();
    return cached + "," + read_file("log");
  });
  EXPECT_EQ(outcomes, (Outcomes{"new,old", "old,old"}));
}

TEST_F(SimulatedFileSystemTest, RewritingAfterFailedSyncSavesTheData) {
  const Outcomes outcomes = collect_outcomes([&] {
    const auto file = create_durable_file("log", "old");
    EXPECT_TRUE(file->write(0, "new").ok());
    machine.get_disk().fail_next_sync();
    EXPECT_FALSE(file->sync().ok());
    create_durable_file("log", "new");
    cycle_power();
    return read_file("log");
  });
  EXPECT_EQ(outcomes, Outcomes{"new"});
}

TEST_F(SimulatedFileSystemTest, CrashWithinTaskVoidsItsRemainingOperations) {
  const auto file = create_durable_file("log", "...");
  machine.kill_process_after_disk_operations(1);
  machine.get_loop().run_in_background(
      BackgroundQueue::kLog,
      [&] {
        EXPECT_TRUE(file->write(0, "a").ok());
        EXPECT_FALSE(file->write(1, "b").ok());
      },
      [] { FAIL() << "on_done ran after the crash"; });
  simulation.run_for(1s);
  machine.start_process();
  EXPECT_FALSE(file->write(2, "c").ok());
  EXPECT_EQ(read_file("log"), "a..");
}

TEST_F(SimulatedFileSystemTest, FullDiskRefusesOnlyNewSpace) {
  const auto file = create_durable_file("log", "ab");
  machine.get_disk().set_full(true);
  EXPECT_TRUE(file->write(0, "xy").ok());
  EXPECT_TRUE(absl::IsResourceExhausted(file->write(2, "z")));
  EXPECT_TRUE(absl::IsResourceExhausted(machine.get_file_system().open_file("other").status()));
  EXPECT_TRUE(absl::IsResourceExhausted(put_record(Table::kState, "a")));
  machine.get_disk().set_full(false);
  EXPECT_TRUE(file->write(2, "z").ok());
}

TEST_F(SimulatedFileSystemTest, ImageIsUnaffectedByLaterWritesAndCorruption) {
  create_durable_file("log", "old");
  ASSERT_TRUE(put_record(Table::kState, "a").ok());
  ASSERT_TRUE(machine.get_store().flush().ok());
  const DiskImage image = machine.get_disk().save_image();
  for (int index = 0; index < 2; ++index) {
    ASSERT_TRUE(machine.get_disk().corrupt_random_file());
    EXPECT_NE(read_file("log"), "old");
    ASSERT_TRUE(put_record(Table::kState, "b").ok());
    machine.kill_process();
    machine.get_disk().restore_image(image);
    machine.start_process();
    EXPECT_EQ(read_file("log"), "old");
    EXPECT_EQ(join_keys(Table::kState), "a");
  }
}

using Model = std::map<std::string, std::string>;

void expect_contents(const KeyValueReader& reader, const Model& expected) {
  Model forward;
  Model backward;
  const auto cursor = reader.create_cursor(Table::kState);
  for (cursor->seek_at_or_after(""); cursor->is_valid(); cursor->move_next()) {
    forward.emplace(cursor->get_key(), cursor->get_value());
  }
  for (cursor->seek_at_or_before("\xff"); cursor->is_valid(); cursor->move_previous()) {
    backward.emplace(cursor->get_key(), reader.get(Table::kState, cursor->get_key())->value());
  }
  EXPECT_EQ(forward, expected);
  EXPECT_EQ(backward, expected);
}

TEST_F(SimulatedStoreTest, StoreAndSnapshotsMatchAMapModel) {
  Model model;
  std::vector<std::pair<std::unique_ptr<KeyValueReader>, Model>> snapshots;
  for (int index = 0; index < 3000; ++index) {
    const uint64_t key_byte = random.generate_below(250);
    const std::string key(1, static_cast<char>(key_byte));
    const std::string end_key(1, static_cast<char>(key_byte + random.generate_below(6)));
    WriteBatch batch;
    if (random.generate_bool(0.7)) {
      batch.put(Table::kState, key, model[key] = std::to_string(index));
    } else if (random.generate_bool(0.5)) {
      batch.erase(Table::kState, key);
      model.erase(key);
    } else {
      batch.erase_range(Table::kState, key, end_key);
      model.erase(model.lower_bound(key), model.lower_bound(end_key));
    }
    ASSERT_TRUE(machine.get_store().write(batch).ok());
    if (index % 100 == 0) snapshots.emplace_back(machine.get_store().create_snapshot(), model);
  }
  expect_contents(machine.get_store(), model);
  for (const auto& [snapshot, expected] : snapshots) expect_contents(*snapshot, expected);
}

TEST_F(SimulatedStoreTest, CrashKeepsAPrefixOfUnflushedBatches) {
  const Outcomes outcomes = collect_outcomes([&] {
    EXPECT_TRUE(put_record(Table::kState, "a").ok());
    EXPECT_TRUE(machine.get_store().flush().ok());
    EXPECT_TRUE(put_record(Table::kState, "b").ok());
    EXPECT_TRUE(put_record(Table::kChat, "c").ok());
    machine.kill_process();
    machine.start_process();
    return join_keys(Table::kState) + join_keys(Table::kChat);
  });
  EXPECT_EQ(outcomes, (Outcomes{"a", "ab", "abc"}));
}

TEST_F(SimulatedStoreTest, DetailExpiresByFlushGeneration) {
  const auto put_detail = [&](std::string key, uint64_t cluster_time) {
    std::string value;
    append_big_endian(value, cluster_time);
    ASSERT_TRUE(put_record(Table::kDetail, std::move(key), value).ok());
  };
  put_detail("a", 10);
  ASSERT_TRUE(machine.get_store().flush().ok());
  put_detail("b", 20);
  put_detail("c", 30);
  ASSERT_TRUE(machine.get_store().flush().ok());
  put_detail("d", 10);
  ASSERT_TRUE(machine.get_store().expire_detail(ClusterTime(30)).ok());
  EXPECT_EQ(join_keys(Table::kDetail), "bcd");
  ASSERT_TRUE(machine.get_store().expire_detail(ClusterTime(31)).ok());
  EXPECT_EQ(join_keys(Table::kDetail), "d");
  EXPECT_EQ(machine.get_store().get_disk_bytes(Table::kDetail), 9);
}

TEST_F(SimulatedStoreTest, CorruptRecordIsDataLossUntilOverwritten) {
  ASSERT_TRUE(put_record(Table::kState, "a").ok());
  ASSERT_TRUE(machine.get_disk().corrupt_random_record());
  cycle_power();
  EXPECT_TRUE(absl::IsDataLoss(machine.get_store().get(Table::kState, "a").status()));
  const auto cursor = machine.get_store().create_cursor(Table::kState);
  cursor->seek_at_or_after("");
  EXPECT_FALSE(cursor->is_valid());
  EXPECT_TRUE(absl::IsDataLoss(cursor->get_status()));
  ASSERT_TRUE(put_record(Table::kState, "a").ok());
  EXPECT_EQ(join_keys(Table::kState), "a");
}

}  // namespace
}  // namespace subspace
