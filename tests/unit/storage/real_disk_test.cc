#include <fcntl.h>
#include <unistd.h>

#include <filesystem>
#include <future>
#include <set>

#include <gmock/gmock.h>

#include "storage/damaged_files.h"
#include "storage/posix_file_system.h"
#include "storage/rocksdb_store.h"

namespace subspace {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class PosixFileSystemTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_NE(mkdtemp(root_directory.data()), nullptr);
    directory = root_directory + "/data/store";
    files = open_posix_file_system(directory).value();
  }
  ~PosixFileSystemTest() override { std::filesystem::remove_all(root_directory); }

  std::string root_directory = testing::TempDir() + "subspace-storage-XXXXXX";
  std::string directory;
  std::unique_ptr<FileSystem> files;
};

TEST_F(PosixFileSystemTest, WriteThatSpansSeveralWritebacksIsComplete) {
  std::string bytes;
  for (uint64_t value = 0; bytes.size() < 3 * kWritebackBytes + 1; ++value)
    append_varint(bytes, value);
  const auto file = files->open_file("large").value();
  ASSERT_TRUE(file->write(1, bytes).ok());
  EXPECT_TRUE(file->read(1, 4 * kWritebackBytes).value() == bytes);
}

TEST_F(PosixFileSystemTest, WritesReadsMapsRenamesAndRemoves) {
  const auto file = files->open_file("first").value();
  EXPECT_EQ(file->map().value()->get_bytes(), "");
  ASSERT_TRUE(file->write(0, "hello world").ok());
  ASSERT_TRUE(file->write(6, "there").ok());
  ASSERT_TRUE(file->sync().ok());
  EXPECT_EQ(file->get_size().value(), 11);
  EXPECT_EQ(file->read(6, 100).value(), "there");

  const auto mapping = file->map().value();
  ASSERT_TRUE(files->rename_file("first", "second").ok());
  EXPECT_THAT(files->list_files().value(), ElementsAre("second"));
  ASSERT_TRUE(files->remove_file("second").ok());
  ASSERT_TRUE(files->sync_directory().ok());
  EXPECT_THAT(files->list_files().value(), IsEmpty());
  EXPECT_EQ(mapping->get_bytes(), "hello there");
}

TEST_F(PosixFileSystemTest, ErrorsNameThePath) {
  EXPECT_THAT(files->remove_file("absent").ToString(), HasSubstr(directory + "/absent"));
  ASSERT_TRUE(files->open_file("file").ok());
  EXPECT_THAT(open_posix_file_system(directory + "/file/log").status().ToString(),
              HasSubstr("cannot create directory " + directory + "/file"));
}

class RocksDbStoreTest : public PosixFileSystemTest {
 protected:
  void SetUp() override {
    PosixFileSystemTest::SetUp();
    reopen_store();
  }

  // Closing flushes nothing, so it loses what a crash would.
  void reopen_store(const RocksDbOptions& options = {}) {
    store.reset();
    store = open_rocksdb_store(directory, options).value();
  }

  void put_and_flush(Table table, std::string key, std::string value) {
    WriteBatch batch;
    batch.put(table, std::move(key), std::move(value));
    ASSERT_TRUE(store->write(batch).ok());
    ASSERT_TRUE(store->flush().ok());
  }

  static std::vector<std::string> list_keys(const KeyValueReader& reader, Table table) {
    std::vector<std::string> keys;
    const auto cursor = reader.create_cursor(table);
    for (cursor->seek_at_or_after(""); cursor->is_valid(); cursor->move_next()) {
      keys.emplace_back(cursor->get_key());
    }
    EXPECT_TRUE(cursor->get_status().ok());
    return keys;
  }

  static std::string make_detail(uint64_t time) {
    std::string value;
    append_big_endian(value, time);
    return value + "chunk";
  }

  std::set<std::string> find_files(std::string_view name_part) {
    std::vector<std::string> names = files->list_files().value();
    std::erase_if(names,
                  [&](const auto& name) { return name.find(name_part) == std::string::npos; });
    return {names.begin(), names.end()};
  }

  // Changes `bytes` in the first file that holds them. Returns false if none does.
  bool corrupt_bytes(std::string_view bytes) {
    const std::vector<std::string> names = files->list_files().value();
    return std::ranges::any_of(names, [&](const std::string& name) {
      const auto file = files->open_file(name).value();
      const size_t offset = file->map().value()->get_bytes().find(bytes);
      return offset != std::string::npos && file->write(offset, "#").ok();
    });
  }

  std::unique_ptr<KeyValueStore> store;
};

TEST_F(RocksDbStoreTest, PrefixCursorSeesEveryFileAndErasureOfItsPrefix) {
  const auto make_key = [](char vessel, char suffix) {
    return std::string(kVesselPrefixBytes, vessel) + suffix;
  };
  put_and_flush(Table::kKeyframes, make_key('b', '1'), "erased");
  put_and_flush(Table::kKeyframes, make_key('d', '1'), "old");
  ASSERT_TRUE(store->compact_range(Table::kKeyframes, "a", "z").ok());
  WriteBatch batch;
  batch.erase_range(Table::kKeyframes, "a", "c");
  ASSERT_TRUE(store->write(batch).ok());
  put_and_flush(Table::kKeyframes, make_key('d', '2'), "new");

  const auto snapshot = store->create_snapshot();
  EXPECT_THAT(list_keys(*snapshot, Table::kKeyframes),
              ElementsAre(make_key('d', '1'), make_key('d', '2')));
  const auto cursor = snapshot->create_prefix_cursor(Table::kKeyframes);
  cursor->seek_at_or_before(make_key('b', '9'));
  EXPECT_FALSE(cursor->is_valid());
  cursor->seek_at_or_before(make_key('d', '9'));
  EXPECT_EQ(cursor->get_value(), "new");
  cursor->move_previous();
  EXPECT_EQ(cursor->get_value(), "old");

  const auto ordered_cursor = snapshot->create_cursor(Table::kKeyframes);
  ordered_cursor->seek_at_or_after(make_key('c', '1'));
  EXPECT_EQ(ordered_cursor->get_value(), "old");
}

TEST_F(RocksDbStoreTest, SnapshotsAndCursorsKeepTheirView) {
  for (const char* key : {"a", "c", "e", "g"}) put_and_flush(Table::kState, key, key);
  const auto snapshot = store->create_snapshot();
  const auto cursor = store->create_cursor(Table::kState);
  WriteBatch batch;
  batch.erase(Table::kState, "a");
  batch.erase_range(Table::kState, "c", "g");
  ASSERT_TRUE(store->write(batch).ok());
  EXPECT_THAT(list_keys(*store, Table::kState), ElementsAre("g"));
  EXPECT_EQ(store->get(Table::kChat, "g").value(), std::nullopt);

  store.reset();
  EXPECT_THAT(list_keys(*snapshot, Table::kState), ElementsAre("a", "c", "e", "g"));
  EXPECT_EQ(snapshot->get(Table::kState, "a").value(), "a");
  cursor->seek_at_or_before("f");
  EXPECT_EQ(cursor->get_value(), "e");
  cursor->move_previous();
  EXPECT_EQ(cursor->get_value(), "c");
}

TEST_F(RocksDbStoreTest, MemoryPressureFlushesAllTablesAtTheSameBatch) {
  reopen_store({.memory_bytes = 8 << 20});
  for (int number = 1000; number < 1400; ++number) {
    WriteBatch batch;
    batch.put(Table::kKeyframes, std::to_string(number), std::string(50000, 'x'));
    batch.put(Table::kReplica, "last", std::to_string(number));
    ASSERT_TRUE(store->write(batch).ok());
  }
  reopen_store();
  const std::vector<std::string> keys = list_keys(*store, Table::kKeyframes);
  ASSERT_FALSE(keys.empty());
  EXPECT_EQ(store->get(Table::kReplica, "last").value(), keys.back());
  EXPECT_EQ(keys.back(), std::to_string(999 + keys.size()));
}

TEST_F(RocksDbStoreTest, DetailFilesExpireByTheirHighestTime) {
  put_and_flush(Table::kDetail, "a", make_detail(100));
  WriteBatch batch;
  batch.put(Table::kDetail, "b", make_detail(300));
  ASSERT_TRUE(store->write(batch).ok());
  put_and_flush(Table::kDetail, "c", make_detail(200));
  put_and_flush(Table::kDetail, "d", make_detail(400));
  put_and_flush(Table::kKeyframes, "e", make_detail(100));
  ASSERT_TRUE(store->compact_range(Table::kDetail, "a", "z").ok());
  reopen_store();

  const uint64_t initial_bytes = store->get_disk_bytes(Table::kDetail);
  ASSERT_EQ(store->expire_detail(ClusterTime(300)), absl::OkStatus());
  EXPECT_THAT(list_keys(*store, Table::kDetail), ElementsAre("b", "c", "d"));
  EXPECT_LT(store->get_disk_bytes(Table::kDetail), initial_bytes);
  ASSERT_EQ(store->expire_detail(ClusterTime(401)), absl::OkStatus());
  EXPECT_THAT(list_keys(*store, Table::kDetail), IsEmpty());
  EXPECT_THAT(list_keys(*store, Table::kKeyframes), ElementsAre("e"));
}

TEST_F(RocksDbStoreTest, SnapshotKeepsTheDetailThatHadNotExpiredAtItsCreation) {
  put_and_flush(Table::kDetail, "a", make_detail(100));
  put_and_flush(Table::kDetail, "b", make_detail(200));
  auto snapshot = store->create_snapshot();
  ASSERT_EQ(store->expire_detail(ClusterTime(150)), absl::OkStatus());
  EXPECT_THAT(list_keys(*snapshot, Table::kDetail), ElementsAre("a", "b"));

  // Snapshots that overlap do not prevent expiry.
  snapshot = store->create_snapshot();
  ASSERT_EQ(store->expire_detail(ClusterTime(250)), absl::OkStatus());
  EXPECT_THAT(list_keys(*snapshot, Table::kDetail), ElementsAre("b"));
  snapshot.reset();
  ASSERT_EQ(store->expire_detail(ClusterTime(250)), absl::OkStatus());
  EXPECT_THAT(list_keys(*store, Table::kDetail), IsEmpty());
}

TEST_F(RocksDbStoreTest, FlushAppendsToNoManifest) {
  put_and_flush(Table::kHeads, "first", "value");
  const auto manifest = files->open_file(*find_files("MANIFEST").rbegin()).value();
  const uint64_t size = manifest->get_size().value();
  put_and_flush(Table::kHeads, "second", "value");
  EXPECT_EQ(manifest->get_size().value(), size);
}

TEST_F(RocksDbStoreTest, MissingFileIsNamedAndDeletesNothing) {
  put_and_flush(Table::kHeads, "vessel", "value");
  for (const char* name_part : {"CURRENT", "MANIFEST", ".sst"}) {
    store.reset();
    const std::string name = *find_files(name_part).rbegin();
    std::filesystem::rename(directory + "/" + name, root_directory + "/saved");
    for (int attempt = 0; attempt < 2; ++attempt) {
      const Status status = open_rocksdb_store(directory).status();
      EXPECT_TRUE(absl::IsDataLoss(status)) << status;
      EXPECT_THAT(status.ToString(), HasSubstr(name));
    }
    std::filesystem::rename(root_directory + "/saved", directory + "/" + name);
    reopen_store();
    EXPECT_THAT(list_keys(*store, Table::kHeads), ElementsAre("vessel"));
  }
}

TEST_F(RocksDbStoreTest, TruncatedManifestHidesAndDeletesNoTableFile) {
  for (const char* key : {"a", "b"}) put_and_flush(Table::kHeads, key, "value");
  store.reset();
  const std::filesystem::path copy = root_directory + "/copy";
  const std::string manifest = *find_files("MANIFEST").rbegin();
  for (size_t size = 0; size < std::filesystem::file_size(directory + "/" + manifest); size += 23) {
    SCOPED_TRACE(size);
    std::filesystem::remove_all(copy);
    std::filesystem::copy(directory, copy);
    std::filesystem::resize_file(copy / manifest, size);
    const auto damaged_store = open_rocksdb_store(copy);
    if (!absl::IsDataLoss(damaged_store.status())) {
      EXPECT_THAT(list_keys(*damaged_store.value(), Table::kHeads), ElementsAre("a", "b"));
    }
    for (const auto& name : find_files(".sst")) EXPECT_TRUE(std::filesystem::exists(copy / name));
  }
}

TEST_F(RocksDbStoreTest, CompactionRemovesAnOverwrittenValueFromTheDisk) {
  // These tables have different compaction styles.
  for (const Table table : {Table::kChat, Table::kState}) {
    put_and_flush(table, "message", "original text");
    auto snapshot = store->create_snapshot();
    put_and_flush(table, "message", "original text, edited");
    ASSERT_TRUE(store->compact_range(table, "a", "z").ok());
    snapshot.reset();
    put_and_flush(table, "message", "redacted");
    ASSERT_TRUE(store->compact_range(table, "a", "z").ok());
  }
  store.reset();
  EXPECT_FALSE(corrupt_bytes("original text"));
  EXPECT_TRUE(corrupt_bytes("redacted"));
}

TEST_F(RocksDbStoreTest, BatchesStayAtomicDuringAManualCompaction) {
  for (int round = 0; round < 5; ++round) {
    WriteBatch first;
    first.put(Table::kChat, "0", "");
    ASSERT_TRUE(store->write(first).ok());
    auto compaction = std::async(std::launch::async,
                                 [&] { return store->compact_range(Table::kChat, "0", "z"); });
    for (int index = 0; index < 10'000; ++index) {
      WriteBatch batch;
      for (const Table table : {Table::kChat, Table::kState})
        batch.put(table, fmt::format("key {} {}", round, index), "");
      ASSERT_TRUE(store->write(batch).ok());
    }
    ASSERT_TRUE(compaction.get().ok());
    reopen_store();
    EXPECT_EQ(list_keys(*store, Table::kChat).size(), list_keys(*store, Table::kState).size() + 1);
  }
}

TEST_F(RocksDbStoreTest, CorruptValueIsDataLoss) {
  put_and_flush(Table::kHeads, "vessel", "stored value");
  ASSERT_TRUE(corrupt_bytes("stored value"));
  reopen_store();
  EXPECT_TRUE(absl::IsDataLoss(store->get(Table::kHeads, "vessel").status()));
}

TEST_F(RocksDbStoreTest, UnreadableFileIsDataLoss) {
  put_and_flush(Table::kHeads, "vessel", "stored value");
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    std::error_code error;
    const std::filesystem::path path = std::filesystem::read_symlink(entry.path(), error);
    if (path.extension() != ".sst") continue;
    const int write_only_descriptor = open(path.c_str(), O_WRONLY | O_CLOEXEC);
    ASSERT_NE(dup2(write_only_descriptor, std::stoi(entry.path().filename())), -1);
    close(write_only_descriptor);
  }
  EXPECT_TRUE(absl::IsDataLoss(store->get(Table::kHeads, "vessel").status()));
}

TEST_F(RocksDbStoreTest, UnsortedBatchIsAppliedInOrder) {
  WriteBatch batch;
  for (const Table table : {Table::kHeads, Table::kTubes}) {
    batch.put(table, "c", "erased");
    batch.erase(table, "b");
    batch.put(table, "b", "value");
    batch.erase(table, "c");
  }
  batch.erase_range(Table::kTubes, "a", "z");
  ASSERT_EQ(store->write(batch), absl::OkStatus());
  EXPECT_THAT(list_keys(*store, Table::kHeads), ElementsAre("b"));
  EXPECT_THAT(list_keys(*store, Table::kTubes), IsEmpty());
}

TEST_F(RocksDbStoreTest, CorruptStoreIsQuarantinedOnlyOnRequest) {
  put_and_flush(Table::kHeads, "vessel", "value");
  store.reset();
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (entry.path().extension() == ".sst") std::filesystem::resize_file(entry.path(), 10);
  }
  EXPECT_TRUE(absl::IsDataLoss(open_rocksdb_store(directory).status()));
  reopen_store({.replace_if_corrupt = true});
  EXPECT_THAT(list_keys(*store, Table::kHeads), IsEmpty());
  EXPECT_TRUE(std::filesystem::exists(directory + ".damaged-1/CURRENT"));
}

TEST_F(RocksDbStoreTest, DamagedFilesExpireByTheTimeOfTheirQuarantine) {
  put_and_flush(Table::kChat, "message", "original text");
  ASSERT_TRUE(files->open_file("CORRUPT").ok());
  reopen_store({.replace_if_corrupt = true});
  const std::string data_directory = root_directory + "/data";
  const auto data_files = open_posix_file_system(data_directory).value();
  ASSERT_TRUE(data_files->open_file("damaged-1-log-1").ok() && data_files->open_file("log-2").ok());
  std::filesystem::last_write_time(data_directory + "/damaged-1-log-1",
                                   std::chrono::file_clock::now() - 24h);

  const auto remove_and_list = [&](Duration cutoff_offset) {
    EXPECT_EQ(
        remove_damaged_files(data_directory, std::chrono::system_clock::now() + cutoff_offset),
        absl::OkStatus());
    std::set<std::string> names;
    for (const auto& entry : std::filesystem::directory_iterator(data_directory)) {
      names.insert(entry.path().filename());
    }
    return names;
  };
  EXPECT_THAT(remove_and_list(-1h),
              ElementsAre("damaged-1-log-1", "log-2", "store", "store.damaged-1"));
  EXPECT_THAT(remove_and_list(1h), ElementsAre("log-2", "store"));
}

TEST_F(RocksDbStoreTest, CorruptReplicaTableFailsTheOpen) {
  put_and_flush(Table::kReplica, "shard", "stored value");
  store.reset();
  ASSERT_TRUE(corrupt_bytes("stored value"));
  EXPECT_TRUE(absl::IsDataLoss(open_rocksdb_store(directory).status()));
}

TEST_F(RocksDbStoreTest, CorruptionFoundByACompactionFailsWritesAndTheNextOpen) {
  put_and_flush(Table::kHeads, "vessel", "stored value");
  put_and_flush(Table::kHeads, "vessel", "newer");
  ASSERT_TRUE(corrupt_bytes("stored value"));
  EXPECT_TRUE(absl::IsDataLoss(store->compact_range(Table::kHeads, "a", "z")));
  EXPECT_TRUE(absl::IsDataLoss(store->write({})));
  store.reset();
  EXPECT_THAT(open_rocksdb_store(directory).status().ToString(), HasSubstr("CORRUPT exists"));
}

TEST_F(RocksDbStoreTest, StoreCannotBeOpenedTwice) {
  EXPECT_THAT(open_rocksdb_store(directory, {.replace_if_corrupt = true}).status().ToString(),
              HasSubstr("LOCK"));
}

}  // namespace
}  // namespace subspace
