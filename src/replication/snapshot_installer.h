#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "replication/replica_record.h"
#include "storage/file_system.h"

namespace subspace {

inline constexpr std::string_view kStagedSnapshotPrefix = "snapshot-";

std::string make_staged_snapshot_name(ShardId shard);

// Replaces the records of `shard` by `record` and its staged snapshot, which must be synced, and
// removes the file. The store keeps a prefix of its batches, so after a crash the shard has its old
// records, its new ones, or is_installing set. In the last case, install it again.
class SnapshotInstaller {
 public:
  SnapshotInstaller(FileSystem& files, KeyValueStore& store, ShardId shard, ReplicaRecord record)
      : files_(files), store_(store), shard_(shard), record_(std::move(record)) {}

  // Returns whether the installation is complete. Exceeds `max_bytes` by at most one block. Blocks.
  StatusOr<bool> install_slice(uint64_t max_bytes);

 private:
  Status begin_installation();
  Status finish_installation();
  // Returns its payload.
  StatusOr<std::string> read_next_block();

  FileSystem& files_;
  KeyValueStore& store_;
  const ShardId shard_;
  ReplicaRecord record_;
  std::unique_ptr<File> file_;
  uint64_t offset_ = 0;
};

}  // namespace subspace
