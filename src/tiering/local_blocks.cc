#include "tiering/local_blocks.h"

#include "storage/key_prefix.h"

namespace subspace {

void LocalBlocks::request_copy(BlockReference block, VesselId vessel, WriteBatch& batch) const {
  std::string value;
  append_big_endian(value, vessel.value);
  batch.put(kTieringTable, make_key(TieringRecordKind::kCopyRequest, block), value);
}

StatusOr<VesselId> LocalBlocks::find_requested_vessel(BlockReference block) const {
  SUBSPACE_ASSIGN_OR_RETURN(
      const auto value,
      store_.get(kTieringTable, make_key(TieringRecordKind::kCopyRequest, block)));
  if (!value || value->empty()) return VesselId();
  return VesselId(ByteReader(*value).read_big_endian<uint64_t>());
}

StatusOr<std::vector<BlockReference>> LocalBlocks::list_requests(size_t limit) const {
  return list_blocks(make_tiering_prefix(shard_, TieringRecordKind::kCopyRequest), limit);
}

Status LocalBlocks::complete_request(BlockReference block, const std::string& payload,
                                     WriteBatch& batch) const {
  const std::string request_key = make_key(TieringRecordKind::kCopyRequest, block);
  SUBSPACE_ASSIGN_OR_RETURN(const auto request, store_.get(kTieringTable, request_key));
  if (!request) return absl::OkStatus();
  batch.erase(kTieringTable, request_key);
  if (!payload.empty()) {
    batch.put(kTieringTable, make_key(TieringRecordKind::kLocalBlock, block), payload);
  }
  return absl::OkStatus();
}

StatusOr<std::optional<std::string>> LocalBlocks::find_payload(BlockReference block) const {
  return store_.get(kTieringTable, make_key(TieringRecordKind::kLocalBlock, block));
}

Status LocalBlocks::erase_deleted_blocks(const ColdSegment& segment, WriteBatch& batch) const {
  for (const auto kind : {TieringRecordKind::kLocalBlock, TieringRecordKind::kCopyRequest}) {
    std::string prefix = make_tiering_prefix(shard_, kind);
    append_big_endian(prefix, segment.id);
    SUBSPACE_ASSIGN_OR_RETURN(const auto blocks, list_blocks(prefix, SIZE_MAX));
    for (const BlockReference block : blocks) {
      if (!segment.has_block(block.block_index)) batch.erase(kTieringTable, make_key(kind, block));
    }
  }
  return absl::OkStatus();
}

std::string LocalBlocks::make_key(TieringRecordKind kind, BlockReference block) const {
  std::string key = make_tiering_prefix(shard_, kind);
  append_big_endian(key, block.segment_id);
  append_big_endian(key, block.block_index);
  return key;
}

StatusOr<std::vector<BlockReference>> LocalBlocks::list_blocks(const std::string& prefix,
                                                               size_t limit) const {
  std::vector<BlockReference> blocks;
  const size_t offset = make_tiering_prefix(shard_, TieringRecordKind::kLocalBlock).size();
  const std::unique_ptr<Cursor> cursor = store_.create_cursor(kTieringTable);
  for (cursor->seek_at_or_after(prefix); blocks.size() < limit && is_at_prefix(*cursor, prefix);
       cursor->move_next()) {
    ByteReader key(cursor->get_key().substr(offset));
    blocks.push_back({key.read_big_endian<uint64_t>(), key.read_big_endian<uint64_t>()});
  }
  SUBSPACE_RETURN_IF_ERROR(cursor->get_status());
  return blocks;
}

}  // namespace subspace
