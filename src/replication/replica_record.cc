#include "replication/replica_record.h"

namespace subspace {
namespace {

constexpr uint8_t kRecordFormatVersion = 1;

StatusOr<ReplicaRecord> decode_replica_record(ShardId shard, std::string_view value) {
  ByteReader reader(value);
  if (const auto version = reader.read_big_endian<uint8_t>(); version != kRecordFormatVersion) {
    return absl::FailedPreconditionError(fmt::format(
        "shard {}: replica format version {} is not supported; this build reads version {}", shard,
        version, kRecordFormatVersion));
  }
  ReplicaRecord record{.replica_id = reader.read_big_endian<uint64_t>(),
                       .is_installing = reader.read_varint() != 0};
  auto checkpoint = decode_snapshot_metadata(reader);
  while (!reader.is_empty()) record.member_hint.emplace_back(reader.read_big_endian<uint32_t>());
  if (!checkpoint || reader.has_failed()) {
    return absl::DataLossError(fmt::format("shard {}: the replica record is malformed", shard));
  }
  record.checkpoint = *std::move(checkpoint);
  return record;
}

}  // namespace

void put_replica_record(WriteBatch& batch, ShardId shard, const ReplicaRecord& record) {
  std::string value;
  append_big_endian(value, kRecordFormatVersion);
  append_big_endian(value, record.replica_id);
  append_varint(value, record.is_installing);
  encode_snapshot_metadata(record.checkpoint, value);
  for (const NodeId node : record.member_hint) append_big_endian(value, node.value);
  batch.put(Table::kReplica, make_shard_prefix(shard), std::move(value));
}

StatusOr<ReplicaRecord> read_replica_record(const KeyValueReader& store, ShardId shard) {
  SUBSPACE_ASSIGN_OR_RETURN(const auto value, store.get(Table::kReplica, make_shard_prefix(shard)));
  if (!value) return absl::NotFoundError(fmt::format("shard {} has no replica record", shard));
  return decode_replica_record(shard, *value);
}

StatusOr<std::map<ShardId, ReplicaRecord>> read_replica_records(const KeyValueReader& store) {
  std::map<ShardId, ReplicaRecord> records;
  const auto cursor = store.create_cursor(Table::kReplica);
  for (cursor->seek_at_or_after(""); cursor->is_valid(); cursor->move_next()) {
    const ShardId shard(ByteReader(cursor->get_key()).read_big_endian<uint16_t>());
    SUBSPACE_ASSIGN_OR_RETURN(records[shard], decode_replica_record(shard, cursor->get_value()));
  }
  SUBSPACE_RETURN_IF_ERROR(cursor->get_status());
  return records;
}

void erase_shard_records(WriteBatch& batch, const KeyValueReader& store, ShardId shard) {
  const std::string prefix = make_shard_prefix(shard);
  for (size_t index = 0; index < kTableCount; ++index) {
    const auto table = static_cast<Table>(index);
    // Range tombstones slow every read until they are compacted, so empty ranges get none.
    const auto cursor = store.create_cursor(table);
    cursor->seek_at_or_after(prefix);
    const bool may_have_records =
        cursor->is_valid() ? cursor->get_key().starts_with(prefix) : !cursor->get_status().ok();
    if (may_have_records) {
      batch.erase_range(table, prefix, make_shard_prefix(ShardId(shard.value + 1)));
    }
  }
}

}  // namespace subspace
