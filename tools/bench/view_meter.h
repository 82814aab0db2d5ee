#pragma once

#include <boost/container/flat_map.hpp>

#include "bench/cluster_time_estimator.h"
#include "bench/meter.h"
#include "common/hash_map.h"
#include "orbit/motion.h"
#include "subspace/v1/view.pb.h"

namespace subspace::bench {

struct ViewerState {
  MonotonicTime now;
  UniverseTime time;
  SubspaceId subspace;
  VesselId own_ship;
  const Motion& focus_motion;
  size_t near_set_size;
  Milliseconds exact_retention;
  // From the grant of a warp until its end. `subspace` is then the one after it.
  bool is_warping = false;
};

// Measures the contents of one bot's view: its size, entries, and the delivery, replay and
// correction waits.
class ViewMeter {
 public:
  ViewMeter(Meter& meter, const ClusterTimeEstimator& cluster_time)
      : meter_(meter), cluster_time_(cluster_time) {}

  void measure_update(const v1::ViewUpdate& update, const ViewerState& viewer);
  void prefetch_vessels() const;
  size_t get_view_size() const { return vessel_ids_.size(); }

 private:
  struct MovingVessel {
    uint64_t sequence = 0;
    UniverseTime stamp;
    MonotonicTime receive_time;
    float distance_m = 0;
    bool is_near = false;
    uint8_t repeated_stamp_count = 0;
  };

  void measure_entry(const v1::VesselVersion& version, const ViewerState& viewer);
  void measure_delivery(const v1::VesselVersion& version, const ViewerState& viewer);
  void rank_moving_vessels(const ViewerState& viewer);

  Meter& meter_;
  const ClusterTimeEstimator& cluster_time_;
  HashSet<uint64_t> vessel_ids_;
  // Contiguous, so that it can be prefetched.
  boost::container::flat_map<uint64_t, MovingVessel> moving_vessels_;
  // Applies only while there are more moving vessels than the near set holds.
  float near_distance_m_ = 0;
  MonotonicTime next_ranking_time_;
};

}  // namespace subspace::bench
