#pragma once

#include <memory>
#include <utility>

#include "tiering/block_fetcher.h"
#include "tiering/cold_reader.h"
#include "tiering/node_registry.h"
#include "tiering/tiering_options.h"

namespace subspace {

struct TieringStatistics {
  ObjectStoreCounters requests;
  // The reads among those that served a query, rather than a verification, rewrite or backup.
  uint64_t block_fetch_count = 0;
  // The fetches of keyframes, which only players in the past cause.
  uint64_t keyframe_fetch_count = 0;
  size_t cache_bytes = 0;
  bool can_upload = false;
  // The shards that delete nothing, because a copy of the cluster has used the bucket.
  size_t branched_shard_count = 0;
};

// What the replicas of one node share of the object store. It belongs to the event loop.
class ColdTier {
 public:
  explicit ColdTier(EventLoop& loop, ColdTierDependencies dependencies = {},
                    const TieringOptions& options = {});

  const TieringOptions& get_options() const { return options_; }
  ClusterBucket& get_bucket() { return bucket_; }
  bool has_object_store() const { return bucket_.is_configured(); }
  bool can_upload() const { return registry_.has_all_nodes(); }
  NodeRegistry& get_registry() { return registry_; }
  TieringStatistics get_statistics() const;

  // A shard counts in `branched_shard_count` while it holds the result.
  std::shared_ptr<void> report_branched_shard() const { return branch_report_; }

  // One shard at a time holds a segment in memory. Null while another holds the permit.
  std::shared_ptr<void> acquire_upload_permit();

  // Any thread may call this one.
  std::shared_ptr<BlockSet> create_block_set() const { return std::make_shared<BlockSet>(cache_); }
  // Adds the missing blocks to `blocks`. `on_done` may run before this returns.
  void fetch_missing_blocks(const std::shared_ptr<BlockSet>& blocks,
                            Callback<void(Status)> on_done);

  // For reads on the tier's own loop.
  ColdReader& get_reader() { return reader_; }

 private:
  friend class ColdReader;

  const TieringOptions options_;
  ClusterBucket bucket_;
  NodeRegistry registry_;
  RemoteRangeReader read_remote_range_;
  // Shared with background work, which may outlive the tier.
  const std::shared_ptr<BlockCache> cache_;
  // Views wait for keyframes, which must not queue behind definitions or chat.
  BlockFetcher keyframe_fetcher_;
  BlockFetcher bulk_fetcher_;
  std::weak_ptr<void> upload_permit_;
  ColdReader reader_;
  const std::shared_ptr<void> branch_report_ = std::make_shared<bool>();
  TaskScope scope_;
};

}  // namespace subspace
