#include "tiering/cold_tier.h"

namespace subspace {

ColdTier::ColdTier(EventLoop& loop, ColdTierDependencies dependencies,
                   const TieringOptions& options)
    : options_(options),
      bucket_(loop, dependencies.object_store, dependencies.cluster_id),
      registry_(loop, bucket_, dependencies, options.upload_interval),
      read_remote_range_(std::move(dependencies.read_remote_range)),
      cache_(std::make_shared<BlockCache>(options.cache_bytes)),
      keyframe_fetcher_(loop, bucket_, read_remote_range_, *cache_),
      bulk_fetcher_(loop, bucket_, read_remote_range_, *cache_),
      reader_(loop, *this),
      scope_(loop) {}

TieringStatistics ColdTier::get_statistics() const {
  return {.requests = bucket_.get_counters(),
          .block_fetch_count =
              keyframe_fetcher_.get_request_count() + bulk_fetcher_.get_request_count(),
          .keyframe_fetch_count = keyframe_fetcher_.get_request_count(),
          .cache_bytes = cache_->get_byte_count(),
          .can_upload = can_upload(),
          .branched_shard_count = static_cast<size_t>(branch_report_.use_count() - 1)};
}

std::shared_ptr<void> ColdTier::acquire_upload_permit() {
  if (!upload_permit_.expired()) return nullptr;
  std::shared_ptr<void> permit = std::make_shared<bool>();
  upload_permit_ = permit;
  return permit;
}

void ColdTier::fetch_missing_blocks(const std::shared_ptr<BlockSet>& blocks,
                                    Callback<void(Status)> on_done) {
  struct Progress {
    size_t remaining_count = 0;
    Callback<void(Status)> on_done;
    Status status;
  };
  const std::set<BlockLocation> locations = blocks->take_missing_blocks();
  if (locations.empty()) return on_done(absl::OkStatus());
  const auto progress = std::make_shared<Progress>(Progress{locations.size(), std::move(on_done)});
  for (const BlockLocation& location : locations) {
    BlockFetcher& fetcher =
        location.kind == ColdKind::kKeyframes ? keyframe_fetcher_ : bulk_fetcher_;
    fetcher.fetch_block(location, [blocks, progress, location](const StatusOr<SharedBytes>& block) {
      if (block.ok()) blocks->add_block(location, *block);
      progress->status.Update(block.status());
      if (--progress->remaining_count == 0) progress->on_done(progress->status);
    });
  }
}

}  // namespace subspace
