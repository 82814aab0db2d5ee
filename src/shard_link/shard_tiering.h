#pragma once

#include "shard/shard.h"
#include "shard_link/proposal_queue.h"
#include "shard_link/shard_server_context.h"
#include "tiering/object_sweeper.h"
#include "tiering/segment_uploader.h"

namespace subspace {

// A leader's work on the object store, for one term.
class ShardTiering final : private TieredShard {
 public:
  ShardTiering(const ShardServerContext& context, const Shard& shard, ProposalQueue& proposals);

 private:
  ShardId get_id() const override { return shard_.get_context().shard; }
  ClusterTime get_log_time() const override { return shard_.get_context().now; }
  ClusterTime get_checkpoint_time() const override;
  uint64_t get_catalog_revision() const override;
  ColdSources create_sources() const override;
  bool propose_change(const SegmentChange& change) override;

  const Shard& shard_;
  ProposalQueue& proposals_;
  const TieringContext context_;
  SegmentUploader uploader_;
  BranchDetector branches_;
  ObjectSweeper sweeper_;
};

}  // namespace subspace
