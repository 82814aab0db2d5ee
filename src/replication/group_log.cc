#include "replication/group_log.h"

namespace subspace {
namespace {

// The values are part of the disk format.
enum class ItemType : uint8_t { kBase = 1, kEntry = 2, kHardState = 3 };

std::string& begin_item(WriteAheadLog& log, ItemType type, ShardId shard) {
  std::string& output = log.get_append_buffer();
  append_big_endian(output, static_cast<uint8_t>(type));
  append_big_endian(output, shard.value);
  return output;
}

void truncate_entries_from(StoredReplica& replica, LogIndex index) {
  auto& entries = replica.entries;
  while (!entries.empty() && entries.back().index >= index) entries.pop_back();
}

void replay_base(StoredReplica& replica, uint64_t replica_id, LogIndex index) {
  if (replica_id != replica.record.replica_id) {
    replica.has_base = false;
  } else if (index <= replica.record.checkpoint.position.index) {
    replica.has_base = replica.is_at_base = true;
    replica.entries.clear();
  } else if (replica.has_base) {
    // That checkpoint was never flushed, so the entries that it covers are still needed.
    truncate_entries_from(replica, index + 1);
  }
}

void replay_entry(StoredReplica& replica, RaftEntry entry) {
  const LogIndex checkpoint_index = replica.record.checkpoint.position.index;
  truncate_entries_from(replica, entry.index);
  if (entry.index < checkpoint_index && !replica.is_at_base) return replica.entries.clear();
  const LogIndex last_index =
      replica.entries.empty() ? checkpoint_index : replica.entries.back().index;
  // A gap means that the store is older than the log. What precedes it is a valid older state.
  replica.has_base = entry.index <= last_index + 1;
  if (replica.has_base) replica.entries.push_back(std::move(entry));
}

// Returns false if the item is malformed.
bool replay_item(ItemType type, ByteReader& reader, StoredReplica& replica) {
  switch (type) {
    case ItemType::kBase: {
      const auto replica_id = reader.read_big_endian<uint64_t>();
      replay_base(replica, replica_id, LogIndex(reader.read_varint()));
      return true;
    }
    case ItemType::kEntry: {
      std::optional<RaftEntry> entry = decode_raft_entry(reader);
      if (!entry) return false;
      if (replica.has_base) replay_entry(replica, *std::move(entry));
      return true;
    }
    case ItemType::kHardState: {
      const RaftHardState hard_state{.term = Term(reader.read_varint()),
                                     .voted_for = NodeId(reader.read_varint()),
                                     .commit_index = LogIndex(reader.read_varint())};
      if (replica.has_base) replica.hard_state = hard_state;
      replica.is_at_base = false;
      return true;
    }
  }
  return false;
}

}  // namespace

void GroupLogWriter::append_base(uint64_t replica_id, LogIndex index) {
  std::string& output = begin_item(log_, ItemType::kBase, shard_);
  append_big_endian(output, replica_id);
  append_varint(output, index.value);
}

void GroupLogWriter::append_entry(const RaftEntry& entry) {
  encode_raft_entry(entry, begin_item(log_, ItemType::kEntry, shard_));
}

void GroupLogWriter::append_hard_state(const RaftHardState& hard_state) {
  std::string& output = begin_item(log_, ItemType::kHardState, shard_);
  append_varint(output, hard_state.term.value);
  append_varint(output, hard_state.voted_for.value);
  append_varint(output, hard_state.commit_index.value);
}

Status replay_log_record(std::string_view record, std::map<ShardId, StoredReplica>& replicas) {
  StoredReplica removed_replica;
  for (ByteReader reader(record); !reader.is_empty();) {
    const auto type = reader.read_big_endian<uint8_t>();
    const ShardId shard(reader.read_big_endian<uint16_t>());
    const auto found = replicas.find(shard);
    StoredReplica& replica = found == replicas.end() ? removed_replica : found->second;
    // The record has passed its checksum, so this is a newer format and not corruption.
    if (!replay_item(static_cast<ItemType>(type), reader, replica) || reader.has_failed()) {
      return absl::FailedPreconditionError(fmt::format(
          "shard {}: log item of type {} is not in a format that this build reads", shard, type));
    }
  }
  return absl::OkStatus();
}

}  // namespace subspace
