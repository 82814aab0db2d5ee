#pragma once

#include <deque>
#include <map>
#include <vector>

#include "tiering/block_set.h"
#include "tiering/cluster_bucket.h"

namespace subspace {

// Reads blocks into the cache, with one request for all who wait for the same block. What runs and
// what waits are both bounded, in number and in time.
class BlockFetcher {
 public:
  using BlockCallback = Callback<void(const StatusOr<SharedBytes>&)>;

  BlockFetcher(EventLoop& loop, ClusterBucket& bucket, BlockCache& cache)
      : loop_(loop), bucket_(bucket), cache_(cache), scope_(loop) {}

  // `on_done` gets the verified payload or kUnavailable, possibly before this returns.
  void fetch_block(const BlockLocation& location, BlockCallback on_done);
  uint64_t get_request_count() const { return request_count_; }

 private:
  struct QueuedFetch {
    BlockLocation location;
    MonotonicTime deadline;
  };

  void start_queued_fetches();
  StatusOr<SharedBytes> accept_block(const BlockLocation& location,
                                     const StatusOr<std::string>& block);
  void finish_fetch(const BlockLocation& location, const StatusOr<SharedBytes>& payload);

  EventLoop& loop_;
  ClusterBucket& bucket_;
  BlockCache& cache_;
  std::map<ObjectRange, std::vector<BlockCallback>> waiters_;
  size_t waiter_count_ = 0;
  std::deque<QueuedFetch> queue_;
  size_t running_count_ = 0;
  size_t running_bytes_ = 0;
  uint64_t request_count_ = 0;
  TaskScope scope_;
};

}  // namespace subspace
