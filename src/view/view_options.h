#pragma once

#include <cstddef>

#include "feed/flow_control.h"

namespace subspace {

struct ViewOptions {
  // This many viewers of one place share one large scene rather than open small ones.
  size_t min_crowd_viewer_count = 16;
  // A scene with more members is large. Its views and landings yield to all others.
  size_t max_small_scene_size = 1024;
  // Of each LandingQueue. A landing takes about 100 ms, most of it waiting for the feeds.
  size_t max_active_landing_count = 192;
  // Overload never degrades a view whose selection and deliveries take fewer cores than this. An
  // ordinary view takes a tenth as much.
  double min_degradable_cost = 30e-6;
  // The simulator lowers it, so that a few players exhaust the credit of a feed.
  size_t max_feed_window_bytes = kMaxFeedWindowBytes;
};

}  // namespace subspace
