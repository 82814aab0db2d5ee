#pragma once

#include <map>

#include "common/timer.h"
#include "tiering/cold_tier.h"

namespace subspace {

// Fetches the blocks that the LocalBlocks of a node's replicas have requested. It visits all shards
// once per upload_interval, and leaves a shard for the next pass at any failure.
class BlockCopier {
 public:
  // `store` outlives the loop's background work.
  BlockCopier(EventLoop& loop, KeyValueStore& store, ColdTier& tier, uint32_t shard_count);

 private:
  using Payloads = std::map<BlockReference, SharedBytes>;

  void fetch_blocks(ShardId shard);
  void store_blocks(ShardId shard, Payloads payloads);
  void finish_shard(ShardId shard, const Status& status);

  KeyValueStore& store_;
  ColdTier& tier_;
  const uint32_t shard_count_;
  Timer pass_timer_;
  TaskScope scope_;
};

}  // namespace subspace
