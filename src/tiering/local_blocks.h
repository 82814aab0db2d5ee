#pragma once

#include "tiering/segment_catalog.h"

namespace subspace {

// One replica's copies of blocks that must be readable without the object store, and its queue of
// blocks to copy. Calls block.
class LocalBlocks {
 public:
  LocalBlocks(ShardId shard, const KeyValueReader& store) : shard_(shard), store_(store) {}

  // `block` has keyframes of `vessel`.
  void request_copy(BlockReference block, VesselId vessel, WriteBatch& batch) const;
  // Zero if no request for `block` names a vessel.
  StatusOr<VesselId> find_requested_vessel(BlockReference block) const;
  StatusOr<std::vector<BlockReference>> list_requests(size_t limit) const;
  // Does nothing if the request has been erased. An empty `payload` only erases it.
  Status complete_request(BlockReference block, const std::string& payload,
                          WriteBatch& batch) const;

  StatusOr<std::optional<std::string>> find_payload(BlockReference block) const;
  // Erases the copies of, and the requests for, the blocks that a rewrite of `segment` has dropped.
  Status erase_deleted_blocks(const ColdSegment& segment, WriteBatch& batch) const;

 private:
  std::string make_key(TieringRecordKind kind, BlockReference block) const;
  StatusOr<std::vector<BlockReference>> list_blocks(const std::string& prefix, size_t limit) const;

  ShardId shard_;
  const KeyValueReader& store_;
};

}  // namespace subspace
