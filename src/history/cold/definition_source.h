#pragma once

#include "history/archive/archive_context.h"
#include "tiering/cold_source.h"

namespace subspace {

// The upload queue has the hash of each definition that is stored locally.
Status backfill_definition_queue(ArchiveContext& context);

// A block is one definition's record. Its manifest is the hash, and its tag the hash prefix.
class DefinitionSource final : public ColdSource {
 public:
  explicit DefinitionSource(ShardId shard) : shard_(shard) {}

  Status collect_blocks(const KeyValueReader& store, ColdSegmentBuilder& builder) const override;
  StatusOr<bool> is_block_live(const KeyValueReader& store, BlockReference reference,
                               uint64_t tag) const override;

 private:
  ShardId shard_;
};

}  // namespace subspace
