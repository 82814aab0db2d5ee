#pragma once

#include "tiering/cold_source.h"
#include "tiering/cold_tier.h"

namespace subspace {

// A shard that this node leads, as the uploader and the sweeper see it. Neither relies on being the
// only leader.
class TieredShard {
 public:
  virtual ~TieredShard() = default;

  virtual ShardId get_id() const = 0;
  virtual ClusterTime get_log_time() const = 0;
  // The log time of the newest checkpoint that the store holds.
  virtual ClusterTime get_checkpoint_time() const = 0;
  // Of the applied log, which the store may not hold yet.
  virtual uint64_t get_catalog_revision() const = 0;
  virtual ColdSources create_sources() const = 0;
  // If this returns true, the change is applied unless the term ends first.
  virtual bool propose_change(const SegmentChange& change) = 0;
};

// `store` outlives the loop's background work.
struct TieringContext {
  EventLoop& loop;
  KeyValueStore& store;
  ColdTier& tier;
  TieredShard& shard;
};

}  // namespace subspace
