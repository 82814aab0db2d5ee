#include "replication/snapshot_installer.h"

#include <algorithm>

#include "replication/snapshot_format.h"

namespace subspace {

std::string make_staged_snapshot_name(ShardId shard) {
  return fmt::format("{}{}", kStagedSnapshotPrefix, shard);
}

StatusOr<bool> SnapshotInstaller::install_slice(uint64_t max_bytes) {
  if (!file_) SUBSPACE_RETURN_IF_ERROR(begin_installation());
  for (const uint64_t start_offset = offset_; offset_ - start_offset < max_bytes;) {
    SUBSPACE_ASSIGN_OR_RETURN(const std::string payload, read_next_block());
    if (payload.empty()) {
      SUBSPACE_RETURN_IF_ERROR(finish_installation());
      return true;
    }
    SUBSPACE_ASSIGN_OR_RETURN(const WriteBatch batch, decode_snapshot_records(shard_, payload));
    SUBSPACE_RETURN_IF_ERROR(store_.write(batch));
  }
  return false;
}

Status SnapshotInstaller::begin_installation() {
  const std::string name = make_staged_snapshot_name(shard_);
  SUBSPACE_ASSIGN_OR_RETURN(file_, files_.open_file(name));
  SUBSPACE_ASSIGN_OR_RETURN(const std::string header, read_next_block());
  SUBSPACE_ASSIGN_OR_RETURN(const SnapshotMetadata metadata, decode_snapshot_header(header));
  if (metadata.position != record_.checkpoint.position) {
    return absl::DataLossError(fmt::format("{} ends at index {}, expected {}", name,
                                           metadata.position.index,
                                           record_.checkpoint.position.index));
  }
  WriteBatch batch;
  erase_shard_records(batch, store_, shard_);
  record_.is_installing = true;
  put_replica_record(batch, shard_, record_);
  return store_.write(batch);
}

Status SnapshotInstaller::finish_installation() {
  WriteBatch batch;
  record_.is_installing = false;
  put_replica_record(batch, shard_, record_);
  SUBSPACE_RETURN_IF_ERROR(store_.write(batch));
  SUBSPACE_RETURN_IF_ERROR(store_.flush());
  file_.reset();
  return files_.remove_file(make_staged_snapshot_name(shard_));
}

StatusOr<std::string> SnapshotInstaller::read_next_block() {
  SUBSPACE_ASSIGN_OR_RETURN(const uint64_t file_size, file_->get_size());
  SUBSPACE_ASSIGN_OR_RETURN(const auto header, file_->read(offset_, kCheckedBlockHeaderBytes));
  const uint64_t block_size =
      kCheckedBlockHeaderBytes + ByteReader(header).read_big_endian<uint32_t>();
  SUBSPACE_ASSIGN_OR_RETURN(const auto block,
                            file_->read(offset_, std::min(block_size, file_size)));
  offset_ += block_size;
  ByteReader reader(block);
  SUBSPACE_ASSIGN_OR_RETURN(const std::string_view payload, decode_snapshot_block(reader));
  return std::string(payload);
}

}  // namespace subspace
