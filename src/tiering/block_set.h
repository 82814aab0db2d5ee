#pragma once

#include <map>
#include <memory>
#include <set>
#include <string_view>
#include <utility>

#include "storage/key_value_store.h"
#include "tiering/block_cache.h"
#include "tiering/cold_segment.h"

namespace subspace {

struct BlockLocation {
  friend auto operator<=>(const BlockLocation&, const BlockLocation&) = default;

  ShardId shard;
  BlockReference reference;
  ColdKind kind = ColdKind::kKeyframes;
  ObjectRange range;
};

// The blocks of one read. A read never waits for the object store on a background thread: it notes
// the blocks that it lacks, and runs again once ColdTier has fetched them. The set keeps those, so
// the read ends however small the cache is. One thread uses it at a time.
class BlockSet {
 public:
  explicit BlockSet(std::shared_ptr<BlockCache> cache) : cache_(std::move(cache)) {}

  // The payload: null if it must be fetched first, and empty if the block has been deleted. `store`
  // is no older than the record that holds `reference`. Blocks.
  StatusOr<SharedBytes> find_block(const KeyValueReader& store, ShardId shard,
                                   BlockReference reference);

  bool has_missing_blocks() const { return !missing_blocks_.empty(); }
  std::set<BlockLocation> take_missing_blocks() { return std::exchange(missing_blocks_, {}); }
  void add_block(const BlockLocation& location, SharedBytes payload) {
    fetched_blocks_[{location.shard, location.reference}] = std::move(payload);
  }

 private:
  std::shared_ptr<BlockCache> cache_;
  std::map<std::pair<ShardId, BlockReference>, SharedBytes> fetched_blocks_;
  std::set<BlockLocation> missing_blocks_;
};

}  // namespace subspace
