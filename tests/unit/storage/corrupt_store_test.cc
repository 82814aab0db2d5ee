// A store with a corrupt block, or on a disk that refuses writes.
#include <sys/resource.h>

#include <csignal>

#include <gmock/gmock.h>

#include "storage/posix_file_system.h"
#include "storage/rocksdb_store.h"
#include "support/status_matchers.h"
#include "support/temporary_directory.h"

namespace subspace {
namespace {

constexpr int kKeyCount = 40;

class CorruptStoreTest : public testing::Test {
 protected:
  static std::string make_key(int index) { return fmt::format("key{:02}", index); }

  void reopen_store() {
    store_.reset();
    store_ = open_rocksdb_store(directory_.get_path()).value();
  }

  // Each value fills a block of its own.
  void write_values() {
    reopen_store();
    WriteBatch batch;
    for (int index = 0; index < kKeyCount; ++index) {
      batch.put(Table::kState, make_key(index), fmt::format("value{:02}{:10000}", index, ""));
    }
    SUBSPACE_ASSERT_OK(store_->write(batch));
    SUBSPACE_ASSERT_OK(store_->flush());
  }

  void corrupt_value(int index) {
    const auto files = open_posix_file_system(directory_.get_path()).value();
    const std::vector<std::string> names = files->list_files().value();
    for (const std::string& name : names) {
      const auto file = files->open_file(name).value();
      const size_t offset = file->map().value()->get_bytes().find(fmt::format("value{:02}", index));
      if (offset != std::string::npos) {
        SUBSPACE_ASSERT_OK(file->write(offset, "#"));
      }
    }
  }

  // The status of a scan that has ended, which must not have missed a key if it is OK.
  Status scan_table(bool is_forward, size_t expected_count) {
    const auto cursor = store_->create_cursor(Table::kState);
    size_t key_count = 0;
    is_forward ? cursor->seek_at_or_after("") : cursor->seek_at_or_before("z");
    for (; cursor->is_valid(); is_forward ? cursor->move_next() : cursor->move_previous()) {
      ++key_count;
    }
    if (cursor->get_status().ok()) {
      EXPECT_EQ(key_count, expected_count) << "is_forward " << is_forward;
    }
    return cursor->get_status();
  }

  TemporaryDirectory directory_;
  std::unique_ptr<KeyValueStore> store_;
};

TEST_F(CorruptStoreTest, IsInvalidatedOnlyAfterAFailedRead) {
  write_values();
  store_.reset();
  corrupt_value(5);
  reopen_store();
  EXPECT_FALSE(store_->invalidate_if_corrupt());
  EXPECT_FALSE(scan_table(/*is_forward=*/true, kKeyCount).ok());
  EXPECT_TRUE(store_->invalidate_if_corrupt());
  store_.reset();
  EXPECT_THAT(open_rocksdb_store(directory_.get_path()).status(), FailsWith("CORRUPT"));
}

// A limit on the size of files fails writes as a full disk does.
TEST_F(CorruptStoreTest, FailedWritesAreErrorsAndLoseNothing) {
  write_values();
  store_.reset();
  rlimit original_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &original_limit), 0);
  const auto original_handler = std::signal(SIGXFSZ, SIG_IGN);
  for (const rlim_t max_file_bytes : {0, 100, 2'000, 20'000, 200'000}) {
    const rlimit limit{max_file_bytes, original_limit.rlim_max};
    setrlimit(RLIMIT_FSIZE, &limit);
    auto store = open_rocksdb_store(directory_.get_path());
    Status status = store.status();
    if (store.ok()) {
      WriteBatch batch;
      batch.put(Table::kHeads, "key", std::string(1 << 20, 'x'));
      status = (*store)->write(batch);
      status.Update((*store)->flush());
      store->reset();
    }
    setrlimit(RLIMIT_FSIZE, &original_limit);
    EXPECT_THAT(status, FailsWith("File too large")) << max_file_bytes;
  }
  std::signal(SIGXFSZ, original_handler);
  reopen_store();
  SUBSPACE_EXPECT_OK(scan_table(/*is_forward=*/true, kKeyCount));
}

// The store opens most table files at their first read.
TEST_F(CorruptStoreTest, LackOfDescriptorsIsNoDataLoss) {
  reopen_store();
  for (int index = 0; index < 8; ++index) {
    const auto snapshot = store_->create_snapshot();
    const std::string key = make_key(index);
    WriteBatch batch;
    batch.put(Table::kTubes, key, "value");
    batch.erase_range(Table::kTubes, key + "a", key + "b");
    SUBSPACE_ASSERT_OK(store_->write(batch));
    SUBSPACE_ASSERT_OK(store_->compact_range(Table::kTubes, key, key + "c"));
  }
  store_.reset();
  store_ = open_rocksdb_store(directory_.get_path(), {.max_open_files = 20}).value();
  rlimit original_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &original_limit), 0);
  const rlimit limit{0, original_limit.rlim_max};
  const auto cursor = store_->create_cursor(Table::kTubes);
  cursor->seek_at_or_after("");
  setrlimit(RLIMIT_NOFILE, &limit);
  while (cursor->is_valid()) cursor->move_next();
  setrlimit(RLIMIT_NOFILE, &original_limit);
  EXPECT_THAT(cursor->get_status(), FailsWith("Too many open files"));
  EXPECT_FALSE(absl::IsDataLoss(cursor->get_status()));
  EXPECT_FALSE(store_->invalidate_if_corrupt());
}

class CorruptBlockTest : public CorruptStoreTest,
                         public testing::WithParamInterface<std::tuple<int, bool>> {};

TEST_P(CorruptBlockTest, ScanAcrossAnErasedRangeFailsOrMissesNoKey) {
  const auto [corrupt_index, has_one_file] = GetParam();
  write_values();
  // The snapshot keeps the erased values in the file that also holds the range's tombstone.
  auto snapshot = store_->create_snapshot();
  WriteBatch batch;
  batch.erase_range(Table::kState, make_key(10), make_key(20));
  SUBSPACE_ASSERT_OK(store_->write(batch));
  SUBSPACE_ASSERT_OK(store_->flush());
  if (has_one_file) {
    SUBSPACE_ASSERT_OK(store_->compact_range(Table::kState, "a", "z"));
  }
  snapshot.reset();
  store_.reset();
  corrupt_value(corrupt_index);
  reopen_store();
  for (const bool is_forward : {true, false}) {
    const Status status = scan_table(is_forward, kKeyCount - 10);
    EXPECT_TRUE(status.ok() || absl::IsDataLoss(status)) << status;
  }
}

INSTANTIATE_TEST_SUITE_P(Blocks, CorruptBlockTest,
                         testing::Combine(testing::Values(9, 10, 11, 15, 19, 20, 21),
                                          testing::Bool()));

}  // namespace
}  // namespace subspace
