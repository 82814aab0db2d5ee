#include "replication/snapshot_format.h"

#include <xxhash.h>

namespace subspace {
namespace {

constexpr uint8_t kSnapshotFormatVersion = 1;

// Returns the payload of the block at `offset`, and advances `offset` past it.
StatusOr<std::string> read_staged_block(File& file, uint64_t& offset) {
  SUBSPACE_ASSIGN_OR_RETURN(const uint64_t file_size, file.get_size());
  SUBSPACE_ASSIGN_OR_RETURN(const std::string header, file.read(offset, kSnapshotBlockHeaderBytes));
  const uint64_t block_size =
      kSnapshotBlockHeaderBytes + ByteReader(header).read_big_endian<uint32_t>();
  SUBSPACE_ASSIGN_OR_RETURN(const auto block, file.read(offset, std::min(block_size, file_size)));
  offset += block_size;
  ByteReader reader(block);
  SUBSPACE_ASSIGN_OR_RETURN(const std::string_view payload, decode_snapshot_block(reader));
  return std::string(payload);
}

}  // namespace

std::string encode_snapshot_block(std::string_view payload) {
  std::string block;
  append_big_endian(block, static_cast<uint32_t>(payload.size()));
  append_big_endian<uint64_t>(block, XXH3_64bits(payload.data(), payload.size()));
  block.append(payload);
  return block;
}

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

std::string make_staged_snapshot_name(ShardId shard) {
  return fmt::format("{}{}", kStagedSnapshotPrefix, shard);
}

StatusOr<std::string_view> decode_snapshot_block(ByteReader& reader) {
  const auto size = reader.read_big_endian<uint32_t>();
  const auto checksum = reader.read_big_endian<uint64_t>();
  const std::string_view payload = reader.read_bytes(size);
  if (reader.has_failed() || XXH3_64bits(payload.data(), payload.size()) != checksum) {
    return absl::DataLossError("snapshot block is truncated or fails its checksum");
  }
  return payload;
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
  return encode_snapshot_block(payload);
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

// The store keeps a prefix of its batches, so after a crash the shard has its old records, its new
// ones, or is_installing set.
Status install_staged_snapshot(FileSystem& files, KeyValueStore& store, ShardId shard,
                               ReplicaRecord record) {
  const std::string name = make_staged_snapshot_name(shard);
  SUBSPACE_ASSIGN_OR_RETURN(const auto file, files.open_file(name));
  uint64_t offset = 0;
  SUBSPACE_ASSIGN_OR_RETURN(const std::string header, read_staged_block(*file, offset));
  SUBSPACE_ASSIGN_OR_RETURN(const SnapshotMetadata metadata, decode_snapshot_header(header));
  if (metadata.position != record.checkpoint.position) {
    return absl::DataLossError(fmt::format("{} ends at index {}, expected {}", name,
                                           metadata.position.index,
                                           record.checkpoint.position.index));
  }

  WriteBatch first_batch;
  erase_shard_records(first_batch, store, shard);
  record.is_installing = true;
  put_replica_record(first_batch, shard, record);
  SUBSPACE_RETURN_IF_ERROR(store.write(first_batch));
  while (true) {
    SUBSPACE_ASSIGN_OR_RETURN(const std::string payload, read_staged_block(*file, offset));
    if (payload.empty()) break;
    SUBSPACE_ASSIGN_OR_RETURN(const WriteBatch batch, decode_snapshot_records(shard, payload));
    SUBSPACE_RETURN_IF_ERROR(store.write(batch));
  }
  WriteBatch last_batch;
  record.is_installing = false;
  put_replica_record(last_batch, shard, record);
  SUBSPACE_RETURN_IF_ERROR(store.write(last_batch));
  SUBSPACE_RETURN_IF_ERROR(store.flush());
  return files.remove_file(name);
}

}  // namespace subspace
