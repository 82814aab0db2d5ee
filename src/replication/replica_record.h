#pragma once

#include <map>
#include <vector>

#include "raft/entry.h"
#include "storage/key_value_store.h"

// The functions that take a store block.

namespace subspace {

// A replica's only record in Table::kReplica. It is written in the same batch as each checkpoint.
struct ReplicaRecord {
  // Random. It tells this replica's log records from those of an earlier replica of the shard.
  uint64_t replica_id = 0;
  // The shard's other records are incomplete until the staged snapshot has been installed.
  bool is_installing = false;
  // The last entry that the shard's other records reflect.
  SnapshotMetadata checkpoint;
  std::vector<NodeId> member_hint;
};

void put_replica_record(WriteBatch& batch, ShardId shard, const ReplicaRecord& record);
// Fails with kNotFound if the store holds no replica of `shard`.
StatusOr<ReplicaRecord> read_replica_record(const KeyValueReader& store, ShardId shard);
StatusOr<std::map<ShardId, ReplicaRecord>> read_replica_records(const KeyValueReader& store);

// Adds the erasure of everything that `store` holds of `shard` to `batch`.
void erase_shard_records(WriteBatch& batch, const KeyValueReader& store, ShardId shard);

}  // namespace subspace
