#pragma once

#include <cstdint>

namespace subspace {

struct ViewStatistics {
  // Current values.
  uint64_t viewer_count = 0;
  uint64_t degraded_viewer_count = 0;
  uint64_t queued_landing_count = 0;
  uint64_t table_count = 0;
  uint64_t feed_count = 0;
  uint64_t scene_count = 0;
  uint64_t watch_count = 0;
  uint64_t held_vessel_count = 0;
  uint64_t held_version_count = 0;

  // Totals since the node started.
  uint64_t opened_feed_count = 0;
  uint64_t opened_scene_count = 0;
  uint64_t received_version_count = 0;
  // Versions written to players, in views and by tracking.
  uint64_t delivery_count = 0;
  uint64_t landing_count = 0;
  uint64_t relevancy_pass_count = 0;
  uint64_t propagation_count = 0;
  uint64_t read_count = 0;
  // Definitions that were read from a replica.
  uint64_t definition_read_count = 0;
};

}  // namespace subspace
