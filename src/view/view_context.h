#pragma once

#include "subspace/v1/settings.pb.h"
#include "view/feeds/barrier_batcher.h"
#include "view/output/delivery_waits.h"
#include "view/player/landing_queue.h"
#include "view/player/wake_queue.h"
#include "view/table/quality_controller.h"
#include "view/view_options.h"

namespace subspace {

// What the viewers of one ViewService share.
struct ViewContext {
  ViewContext(EventLoop& loop, PeerNetwork& network, Router& router, const ClusterClock& clock,
              const v1::Settings& settings, const SolarSystem& system,
              const ViewOptions& view_options, FeedSet::Observer& observer)
      : loop(loop),
        clock(clock),
        settings(settings),
        system(system),
        options(view_options),
        feeds(loop, network, router, clock, settings.shard_count(), options.max_feed_window_bytes,
              observer),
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
  // Logins, syncs and large scenes queue apart, so that none delays the landings of other players.
  LandingQueue landings{loop, options.max_active_landing_count};
  LandingQueue login_landings{loop, options.max_active_landing_count};
  LandingQueue sync_landings{loop, options.max_active_landing_count,
                             LandingQueue::kSyncPermitTimeout};
  LandingQueue large_landings{loop, options.max_active_landing_count};
  // Notified when FeedSet::is_complete() changes.
  Signal completeness_signal;
  DeliveryWaits delivery_waits;
  // Reused by every frame, to keep its memory.
  std::string difference_buffer;
};

}  // namespace subspace
