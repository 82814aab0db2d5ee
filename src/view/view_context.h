#pragma once

#include "subspace/v1/settings.pb.h"
#include "view/delivery_waits.h"
#include "view/feeds/barrier_batcher.h"
#include "view/player/wake_queue.h"
#include "view/table/quality_controller.h"
#include "view/view_options.h"

namespace subspace {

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
        quality(loop, options),
        wake_queue(loop, clock, quality) {}

  EventLoop& loop;
  const ClusterClock& clock;
  const v1::Settings& settings;
  const SolarSystem& system;
  ViewOptions options;
  ViewStatistics statistics;
  WaitSampler frame_sampler;
  FeedSet feeds;
  VesselCache cache;
  Subscriptions subscriptions;
  BarrierBatcher barriers;
  QualityController quality;
  WakeQueue wake_queue;
  // Notified when FeedSet::is_complete() changes.
  Signal completeness_signal;
  DeliveryWaits delivery_waits;
  // Reused by every frame, to keep its memory.
  std::string difference_buffer;
};

}  // namespace subspace
