#pragma once

#include <map>
#include <string>
#include <vector>

#include "raft/entry.h"
#include "replication/replica_record.h"
#include "storage/write_ahead_log.h"

// How the logs of all groups share the write-ahead log; see docs/storage-formats.md.

namespace subspace {

// Appends the items of one replica.
class GroupLogWriter {
 public:
  GroupLogWriter(WriteAheadLog& log, ShardId shard) : log_(log), shard_(shard) {}

  // States that the replica's log is the checkpoint at `index` plus the entries appended next. Once
  // that checkpoint is durable, recovery needs no earlier item of the replica.
  void append_base(uint64_t replica_id, LogIndex index);
  // Replaces the entries from the index of `entry` on.
  void append_entry(const RaftEntry& entry);
  void append_hard_state(const RaftHardState& hard_state);

 private:
  WriteAheadLog& log_;
  const ShardId shard_;
};

// What the disk holds of one replica.
struct StoredReplica {
  ReplicaRecord record;
  RaftHardState hard_state;
  // Consecutive, and starting no later than just after the checkpoint.
  std::vector<RaftEntry> entries;
  // The log's items for the shard continue `record`, so new ones may simply be appended.
  bool has_base = false;
  // No hard state has followed the last base yet, so entries before the checkpoint are retained
  // ones.
  bool is_at_base = false;
};

// Adds the items of one log record to `replicas`, ignoring those of other replicas.
Status replay_log_record(std::string_view record, std::map<ShardId, StoredReplica>& replicas);

}  // namespace subspace
