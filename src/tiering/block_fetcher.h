#pragma once

#include <deque>
#include <map>
#include <vector>

#include "common/timer.h"
#include "tiering/block_set.h"
#include "tiering/cluster_bucket.h"
#include "tiering/cold_tier_dependencies.h"

namespace subspace {

// Reads blocks into the cache, with one request for all who wait for the same block. What runs and
// what waits are both bounded, in number and in time. If the node's own read fails or is slow, a
// peer reads the block too, and the first valid result counts.
//
// An outage lasts from a few seconds after a fetch has started until any fetch succeeds, or none
// has run for 4 s. Failures then are is_store_outage(), and nothing waits for fetches that hang.
class BlockFetcher {
 public:
  using BlockCallback = Callback<void(const StatusOr<SharedBytes>&)>;

  BlockFetcher(EventLoop& loop, ClusterBucket& bucket, RemoteRangeReader& read_remote_range,
               BlockCache& cache)
      : loop_(loop),
        bucket_(bucket),
        read_remote_range_(read_remote_range),
        cache_(cache),
        outage_timer_(loop, [this] { fail_waiters_if_hanging(); }),
        scope_(loop) {}

  // `on_done` gets the verified payload or kUnavailable, possibly before this returns.
  void fetch_block(const BlockLocation& location, BlockCallback on_done);
  uint64_t get_request_count() const { return request_count_; }

 private:
  struct QueuedFetch {
    BlockLocation location;
    MonotonicTime deadline;
  };

  struct RunningFetch {
    BlockLocation location;
    bool is_peer_first = false;
    int started_read_count = 0;
    int failed_read_count = 0;
    bool is_finished = false;
  };

  bool is_busy() const;
  // From then on, no waiter is kept unless a fetch succeeds or all have ended.
  MonotonicTime get_wait_deadline() const;
  void fail_waiters_if_hanging();
  void start_queued_fetches();
  // Does nothing if `fetch` has finished, or has tried both the bucket and a peer.
  void start_next_read(const std::shared_ptr<RunningFetch>& fetch);
  void finish_read(const std::shared_ptr<RunningFetch>& fetch, bool is_from_peer,
                   const StatusOr<std::string>& block);
  StatusOr<SharedBytes> accept_block(const BlockLocation& location,
                                     const StatusOr<std::string>& block);
  void finish_fetch(const BlockLocation& location, const StatusOr<SharedBytes>& payload);

  EventLoop& loop_;
  ClusterBucket& bucket_;
  RemoteRangeReader& read_remote_range_;
  BlockCache& cache_;
  // Until then, fetches ask a peer first.
  MonotonicTime peer_preference_end_time_ = MonotonicTime::min();
  // When the outage begins, unless a fetch succeeds first.
  MonotonicTime outage_time_ = MonotonicTime::max();
  // Since then, some fetch has always been running.
  MonotonicTime idle_end_time_;
  // Has an entry, which may be empty, for each queued or running fetch.
  std::map<ObjectRange, std::vector<BlockCallback>> waiters_;
  size_t waiter_count_ = 0;
  std::deque<QueuedFetch> queue_;
  size_t running_count_ = 0;
  size_t running_bytes_ = 0;
  uint64_t request_count_ = 0;
  Timer outage_timer_;
  TaskScope scope_;
};

}  // namespace subspace
