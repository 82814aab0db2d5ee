#pragma once

#include "bench/cluster_time_estimator.h"
#include "bench/meter.h"
#include "bench/update_tag.h"
#include "bench/version_cache.h"
#include "common/id_map.h"
#include "orbit/motion.h"
#include "subspace/v1/view.pb.h"

namespace subspace::bench {

// An update that a near viewer still lacks after this long counts as an infinite wait.
inline constexpr Milliseconds kDeliveryTimeout = 10s;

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
  // PartClock::offset.
  Duration clock_offset{};
};

// Measures the contents of one bot's view: its size, entries, and the delivery, replay and
// correction waits.
class ViewMeter {
 public:
  ViewMeter(Meter& meter, const ClusterTimeEstimator& cluster_time)
      : meter_(meter), cluster_time_(cluster_time) {}

  // `versions` are those that the ViewDecoder took out of `update`.
  void measure_update(const v1::ViewUpdate& update, std::span<const VersionPointer> versions,
                      const ViewerState& viewer);
  // Counts the updates that have been due for kDeliveryTimeout as infinite waits.
  void expire_deliveries(MonotonicTime now);
  // The same for all that are overdue, since they can no longer arrive. It empties the view.
  void abandon_deliveries(MonotonicTime now);
  size_t get_view_size() const { return vessels_.get_size(); }
  bool has_vessel(VesselId id) const { return vessels_.find(id) != nullptr; }
  // Distances are from the focus, as of each vessel's newest version. `id` is in the view.
  float get_distance(VesselId id) const { return vessels_.find(id)->distance_m; }
  // The nearest vessel has rank 1. Infinite if the view has no more than `rank` vessels.
  float get_distance_of_rank(size_t rank) const;

 private:
  class RelativeLocator;

  struct ViewedVessel {
    // Of the newest version that has arrived or was counted as missing.
    uint64_t sequence = 0;
    UniverseTime stamp;
    MonotonicTime receive_time;
    // The bot that the payload names.
    uint32_t writer_index = 0;
    float distance_m = 0;
    bool is_moving = false;
    // Applies only while has_far_vessels().
    bool is_near = false;
    uint8_t repeated_stamp_count = 0;
  };

  bool has_far_vessels() const { return moving_count_ >= near_set_size_; }
  void visit_vessels(auto visit) {
    vessels_.visit_entries([&](VesselId id, const ViewedVessel& vessel) {
      visit(id, const_cast<ViewedVessel&>(vessel));
    });
  }
  void apply_degradation(const v1::ViewUpdate& update, const ViewerState& viewer);
  void measure_versions(std::span<const VersionPointer> versions, const ViewerState& viewer);
  void measure_version(const DecodedVersion& version, const ViewerState& viewer,
                       RelativeLocator& locator);
  void measure_delivery(const UpdateTag& tag, const ViewedVessel& previous,
                        const ViewedVessel& vessel, const ViewerState& viewer);
  void count_missing_updates(VesselId id, ViewedVessel& vessel, MonotonicTime due_time);
  void remove_vessel(VesselId id, MonotonicTime now);
  void set_moving(ViewedVessel& vessel, bool is_moving);
  void rank_moving_vessels(MonotonicTime now);

  Meter& meter_;
  const ClusterTimeEstimator& cluster_time_;
  IdMap<VesselId, ViewedVessel> vessels_;
  size_t moving_count_ = 0;

  // As of the last update.
  MonotonicTime update_time_;
  UniverseTime universe_time_;
  SubspaceId subspace_;
  Milliseconds exact_retention_{};
  bool is_degraded_ = false;
  // What the view owes. The update that ends a degradation still has the degraded values.
  size_t near_set_size_ = 0;
  Milliseconds far_lag_{};

  float near_distance_m_ = 0;
  MonotonicTime next_ranking_time_;
};

}  // namespace subspace::bench
