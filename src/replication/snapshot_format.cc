#include "replication/snapshot_format.h"

namespace subspace {
namespace {

constexpr uint8_t kSnapshotFormatVersion = 1;

}  // namespace

void append_snapshot_record(std::string& payload, Table table, std::string_view key,
                            std::string_view value) {
  append_big_endian(payload, static_cast<uint8_t>(table));
  append_length_prefixed(payload, key.substr(sizeof(ShardId)));
  append_length_prefixed(payload, value);
}

StatusOr<WriteBatch> decode_snapshot_records(ShardId shard, std::string_view payload) {
  WriteBatch batch;
  for (ByteReader reader(payload); !reader.is_empty();) {
    const auto table = reader.read_big_endian<uint8_t>();
    std::string key = make_shard_prefix(shard).append(reader.read_length_prefixed());
    const std::string_view value = reader.read_length_prefixed();
    if (reader.has_failed() || table >= kTableCount || Table{table} == Table::kReplica) {
      return absl::DataLossError(fmt::format("snapshot record of table {} is malformed", table));
    }
    batch.put(Table{table}, std::move(key), std::string(value));
  }
  return batch;
}

StatusOr<std::string_view> decode_snapshot_block(ByteReader& reader) {
  if (const auto payload = decode_checked_block(reader)) return *payload;
  return absl::DataLossError("snapshot block is truncated or fails its checksum");
}

StatusOr<SnapshotMetadata> decode_snapshot_header(std::string_view payload) {
  ByteReader reader(payload);
  if (const auto version = reader.read_big_endian<uint8_t>(); version != kSnapshotFormatVersion) {
    return absl::FailedPreconditionError(
        fmt::format("snapshot format version {} is not supported; this build reads version {}",
                    version, kSnapshotFormatVersion));
  }
  std::optional<SnapshotMetadata> metadata = decode_snapshot_metadata(reader);
  if (!metadata) return absl::DataLossError("snapshot metadata is malformed");
  return *std::move(metadata);
}

StatusOr<std::string> SnapshotReader::read_block(size_t max_bytes) {
  std::string payload;
  SUBSPACE_RETURN_IF_ERROR(has_read_header_ ? read_records(payload, max_bytes)
                                            : read_header(payload));
  is_finished_ = payload.empty();
  return encode_checked_block(payload);
}

Status SnapshotReader::read_header(std::string& payload) {
  if (!view_) view_ = store_.create_snapshot();
  has_read_header_ = true;
  SUBSPACE_ASSIGN_OR_RETURN(const ReplicaRecord record, read_replica_record(*view_, shard_));
  if (record.is_installing) return absl::UnavailableError("the replica is installing a snapshot");
  append_big_endian(payload, kSnapshotFormatVersion);
  encode_snapshot_metadata(record.checkpoint, payload);
  return absl::OkStatus();
}

Status SnapshotReader::read_records(std::string& payload, size_t max_bytes) {
  const std::string prefix = make_shard_prefix(shard_);
  for (; table_index_ < kTableCount; ++table_index_) {
    if (!cursor_) {
      cursor_ = view_->create_cursor(static_cast<Table>(table_index_));
      cursor_->seek_at_or_after(prefix);
    }
    for (; cursor_->is_valid() && cursor_->get_key().starts_with(prefix); cursor_->move_next()) {
      if (payload.size() > max_bytes) return absl::OkStatus();
      append_snapshot_record(payload, static_cast<Table>(table_index_), cursor_->get_key(),
                             cursor_->get_value());
    }
    SUBSPACE_RETURN_IF_ERROR(cursor_->get_status());
    cursor_.reset();
  }
  return absl::OkStatus();
}

}  // namespace subspace
