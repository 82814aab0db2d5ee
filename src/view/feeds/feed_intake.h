#pragma once

#include <memory>
#include <vector>

#include "view/feeds/barrier_batcher.h"

namespace subspace {

// Applies the updates of a gateway's feeds in slices, taking the feeds in turn.
class FeedIntake {
 public:
  FeedIntake(EventLoop& loop, FeedSet& feeds, VesselCache& cache, Subscriptions& subscriptions,
             BarrierBatcher& barriers);

  // Takes the contents of `update`. Returns false if it is malformed.
  bool accept_update(NodeId sender, internal::FeedUpdate& update);

 private:
  void run_slice();
  // It may destroy `feed`.
  void serve_feed(Feed& feed);
  Feed* find_next_feed();
  // Applies a few runs, or the end of an update. Returns false if a run is malformed.
  bool run_step(Feed& feed);
  void finish_update(Feed& feed, MonotonicTime now);

  EventLoop& loop_;
  FeedSet& feeds_;
  VesselCache& cache_;
  Subscriptions& subscriptions_;
  BarrierBatcher& barriers_;
  uint64_t last_feed_id_ = 0;
  // These two are kept for their memory.
  std::vector<FeedRun> runs_;
  std::vector<std::unique_ptr<internal::FeedUpdate>> spare_updates_;
  Timer slice_timer_;
};

}  // namespace subspace
