#include "shard_link/store_purger.h"

#include <deque>
#include <filesystem>
#include <fstream>

#include <gtest/gtest.h>

#include "storage/rocksdb_store.h"
#include "support/simulated_machine.h"

namespace subspace {
namespace {

class StorePurgerTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_NE(mkdtemp(directory.data()), nullptr);
    store = open_rocksdb_store(directory).value();
  }
  ~StorePurgerTest() override { std::filesystem::remove_all(directory); }

  void store_message(std::string text) {
    WriteBatch batch;
    batch.put(Table::kChat, make_shard_prefix(ShardId()) + "message", std::move(text));
    ASSERT_TRUE(store->write(batch).ok() && store->flush().ok());
  }

  bool is_on_disk(std::string_view text) const {
    return std::ranges::any_of(std::filesystem::directory_iterator(directory), [&](auto& entry) {
      std::stringstream content;
      content << std::ifstream(entry.path()).rdbuf();
      return content.str().find(text) != std::string::npos;
    });
  }

  std::string directory = testing::TempDir() + "subspace-purger-XXXXXX";
  std::unique_ptr<KeyValueStore> store;
  Simulation simulation;
  SimulatedMachine machine{simulation, "node"};
};

TEST_F(StorePurgerTest, ErasedReplicaLeavesTheDiskOnlyWithThePurge) {
  store_message("original text");
  WriteBatch batch;
  batch.erase_range(Table::kChat, make_shard_prefix(ShardId()), make_shard_prefix(ShardId(1)));
  ASSERT_TRUE(store->write(batch).ok() && store->flush().ok());
  ASSERT_TRUE(is_on_disk("original text"));

  const StorePurger purger(machine.get_loop(), *store, ShardId(), 6h, /*stored_redaction_count=*/1);
  simulation.run_for(6h);
  store.reset();
  EXPECT_FALSE(is_on_disk("original text"));
}

TEST_F(StorePurgerTest, ExpiredChatLeavesTheDiskWithoutARedaction) {
  store_message("original text");
  WriteBatch batch;
  batch.erase(Table::kChat, make_shard_prefix(ShardId()) + "message");
  ASSERT_TRUE(store->write(batch).ok() && store->flush().ok());
  StorePurger purger(machine.get_loop(), *store, ShardId(), 6h, /*stored_redaction_count=*/0);
  purger.enable_chat_expiry();
  simulation.run_for(6h);
  store.reset();
  EXPECT_FALSE(is_on_disk("original text"));
}

// A vacated shard's chat is purged only once, and its erasure may still be queued at first.
TEST_F(StorePurgerTest, NoPurgeStartsInTheFirstMinutes) {
  store_message("original text");
  store_message("redacted");
  std::deque<StorePurger> purgers;
  for (int index = 0; index < 1000; ++index) {
    purgers.emplace_back(machine.get_loop(), *store, ShardId(), 6h, /*stored_redaction_count=*/1);
  }
  simulation.run_for(9min);
  store.reset();
  EXPECT_TRUE(is_on_disk("original text"));
}

TEST_F(StorePurgerTest, TextThatATransferKeptInTheFileOfItsRedactionLeavesTheDisk) {
  WriteBatch batch;
  batch.put(Table::kChat, make_shard_prefix(ShardId()) + "message", "original text");
  ASSERT_TRUE(store->write(batch).ok());
  auto snapshot = store->create_snapshot();
  store_message("redacted");
  snapshot.reset();
  const StorePurger purger(machine.get_loop(), *store, ShardId(), 6h, /*stored_redaction_count=*/1);
  simulation.run_for(6h);
  store.reset();
  EXPECT_FALSE(is_on_disk("original text"));
}

TEST_F(StorePurgerTest, PurgeWaitsForAnOlderSnapshotButNotForNewerOnes) {
  store_message("original text");
  auto snapshot = store->create_snapshot();
  store_message("redacted");
  const StorePurger purger(machine.get_loop(), *store, ShardId(), 6h, /*stored_redaction_count=*/1);
  simulation.run_for(6h);
  ASSERT_TRUE(is_on_disk("original text"));

  snapshot = store->create_snapshot();
  store_message("later write");
  simulation.run_for(2min);
  snapshot.reset();
  store.reset();  // waits for the deletion of obsolete files
  EXPECT_FALSE(is_on_disk("original text"));
  EXPECT_TRUE(is_on_disk("later write"));
}

}  // namespace
}  // namespace subspace
