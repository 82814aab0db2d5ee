#pragma once

#include "subspace/v1/settings.pb.h"
#include "view/barrier_batcher.h"

namespace subspace {

// Runs the refreshes of all viewers in slices, so that acknowledgements pass a burst of them.
class RefreshQueue {
 public:
  explicit RefreshQueue(EventLoop& loop) : timer_(loop, [this] { run_slice(); }) {}

  // A waiter that is already queued keeps its position.
  void add_waiter(Waiter& waiter) {
    if (waiter.is_linked()) return;
    queue_.add_waiter(waiter);
    if (!timer_.is_running()) timer_.start(0ms);
  }

 private:
  static constexpr int kSliceSize = 8;

  void run_slice() {
    for (int count = 0; count < kSliceSize && queue_.has_waiters(); ++count) queue_.notify_first();
    if (queue_.has_waiters()) timer_.start(0ms);
  }

  Signal queue_;
  Timer timer_;
};

// What the viewers of one ViewService share.
struct ViewContext {
  ViewContext(EventLoop& loop, PeerNetwork& network, Router& router, const ClusterClock& clock,
              const v1::Settings& settings, const SolarSystem& system, FeedSet::Observer& observer)
      : loop(loop),
        clock(clock),
        settings(settings),
        system(system),
        feeds(loop, network, router, clock, settings.shard_count(), observer),
        cache(loop, feeds, system, statistics),
        subscriptions(feeds, cache, system, settings.shard_count(), statistics),
        barriers(loop, feeds, subscriptions),
        refresh_queue(loop) {}

  EventLoop& loop;
  const ClusterClock& clock;
  const v1::Settings& settings;
  const SolarSystem& system;
  ViewStatistics statistics;
  FeedSet feeds;
  VesselCache cache;
  Subscriptions subscriptions;
  BarrierBatcher barriers;
  RefreshQueue refresh_queue;
  // Notified when FeedSet::is_complete() changes.
  Signal completeness_signal;
};

}  // namespace subspace
