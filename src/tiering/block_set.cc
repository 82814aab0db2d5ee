#include "tiering/block_set.h"

#include "tiering/local_blocks.h"
#include "tiering/object_names.h"
#include "tiering/segment_catalog.h"

namespace subspace {
namespace {

// A larger read takes several rounds, so that it cannot occupy all of a node's requests.
constexpr size_t kMaxMissingBlockCount = 64;

}  // namespace

StatusOr<SharedBytes> BlockSet::find_block(const KeyValueReader& store, ShardId shard,
                                           BlockReference reference) {
  if (const auto found = fetched_blocks_.find({shard, reference}); found != fetched_blocks_.end()) {
    return found->second;
  }
  SUBSPACE_ASSIGN_OR_RETURN(const ColdSegment segment,
                            SegmentCatalog(shard, store).read_segment(reference.segment_id));
  const size_t index = reference.block_index;
  if (!segment.has_block(index)) return std::make_shared<const std::string>();
  ObjectRange range{make_segment_name(shard, segment), segment.get_block_offset(index),
                    segment.blocks[index].size};
  SharedBytes payload = cache_->find_block(range);
  if (!payload && segment.kind == ColdKind::kKeyframes) {
    SUBSPACE_ASSIGN_OR_RETURN(auto copy, LocalBlocks(shard, store).find_payload(reference));
    if (copy) return std::make_shared<const std::string>(*std::move(copy));
  }
  if (!payload && missing_blocks_.size() < kMaxMissingBlockCount) {
    missing_blocks_.insert({shard, reference, segment.kind, std::move(range)});
  }
  return payload;
}

}  // namespace subspace
