#include "bench/view_meter.h"

#include "orbit/propagation.h"

namespace subspace::bench {
namespace {

// Above the relative speed of two ships that manoeuvre around one site.
constexpr double kMinCrossingSpeedMS = 150;
constexpr Duration kRankingInterval = 500ms;
constexpr size_t kPrefetchDistance = 6;
constexpr Milliseconds kMovingTimeout = 10s;
constexpr Milliseconds kUsualFarLag = 1s;
// A vessel may have become far since it was last ranked, so an update is certainly overdue only
// this long after the far lag.
constexpr Milliseconds kOverdueMargin = 500ms;

template <typename Integer>
Vector3 scale_components(const std::array<Integer, 3>& values, double factor) {
  return Vector3{static_cast<double>(values[0]), static_cast<double>(values[1]),
                 static_cast<double>(values[2])} *
         factor;
}

// A young state is extrapolated at constant acceleration, which in low orbit errs by under 1 m.
StateVector estimate_state(const Motion& motion, UniverseTime time) {
  const SolarSystem& system = SolarSystem::get_built_in();
  if (motion.is_landed || std::chrono::abs(time - motion.epoch) > kThrustDuration) {
    return propagate(system, motion, time);
  }
  const Vector3 position = scale_components(motion.position_mm, 1e-3);
  const Vector3 velocity = scale_components(motion.velocity_um_s, 1e-6);
  const double radius = norm(position);
  const Vector3 acceleration =
      scale_components(motion.thrust_um_s2, 1e-6) -
      position * (system.get_body(motion.body).mu / (radius * radius * radius));
  const double age_s = to_seconds(time - motion.epoch);
  return {position + (velocity + acceleration * (age_s / 2)) * age_s,
          velocity + acceleration * age_s};
}

}  // namespace

// Locates the versions of one frame relative to the focus.
class ViewMeter::RelativeLocator {
 public:
  explicit RelativeLocator(const ViewerState& viewer) : viewer_(viewer) {}

  StateVector locate_motion(const Motion& motion) {
    if (!focus_) focus_ = estimate_state(viewer_.focus_motion, viewer_.time);
    const StateVector state = estimate_state(motion, viewer_.time);
    return {state.position - focus_->position, state.velocity - focus_->velocity};
  }

 private:
  const ViewerState& viewer_;
  std::optional<StateVector> focus_;
};

void ViewMeter::measure_update(const v1::ViewUpdate& update,
                               std::span<const VersionPointer> versions,
                               const ViewerState& viewer) {
  // A landing in the same subspace, as after a reconnection, delivers what the old view was owed.
  if ((update.is_landing() && viewer.subspace != subspace_) ||
      update.status() == v1::VIEW_STATUS_SUSPENDED || update.status() == v1::VIEW_STATUS_NO_FOCUS) {
    abandon_deliveries(viewer.now);
  }
  // Between the grant of a sync and its landing, the view is still the old subspace's.
  if (update.is_landing() || update.status() != v1::VIEW_STATUS_INCOMPLETE ||
      viewer.subspace == subspace_) {
    update_time_ = viewer.now;
    universe_time_ = viewer.time;
    subspace_ = viewer.subspace;
  }
  exact_retention_ = viewer.exact_retention;
  apply_degradation(update, viewer);

  for (const uint64_t id : update.left_vessel_ids()) vessels_.prefetch(VesselId(id));
  meter_.add_count(Counter::kDeliveries, versions.size());
  measure_versions(versions, viewer);
  if (update.is_landing()) {
    next_ranking_time_ = viewer.now;
    std::vector<VesselId> omitted_ids;
    vessels_.visit_entries([&](VesselId id, const ViewedVessel& vessel) {
      if (vessel.receive_time != viewer.now) omitted_ids.push_back(id);
    });
    for (const VesselId id : omitted_ids) remove_vessel(id, viewer.now);
  }
  for (const uint64_t id : update.left_vessel_ids()) remove_vessel(VesselId(id), viewer.now);
  if (has_far_vessels() && viewer.now >= next_ranking_time_) rank_moving_vessels(viewer.now);
}

float ViewMeter::get_distance_of_rank(size_t rank) const {
  if (vessels_.get_size() <= rank) return std::numeric_limits<float>::infinity();
  std::vector<float> distances_m;
  vessels_.visit_entries(
      [&](VesselId, const ViewedVessel& vessel) { distances_m.push_back(vessel.distance_m); });
  const auto position = distances_m.begin() + static_cast<ptrdiff_t>(rank - 1);
  std::ranges::nth_element(distances_m, position);
  return *position;
}

void ViewMeter::expire_deliveries(MonotonicTime now) {
  visit_vessels([&](VesselId id, ViewedVessel& vessel) {
    count_missing_updates(id, vessel, now - kDeliveryTimeout);
  });
}

void ViewMeter::abandon_deliveries(MonotonicTime now) {
  visit_vessels([&](VesselId id, ViewedVessel& vessel) {
    count_missing_updates(id, vessel, now - far_lag_ - kOverdueMargin);
  });
  vessels_ = {};
  moving_count_ = 0;
}

void ViewMeter::apply_degradation(const v1::ViewUpdate& update, const ViewerState& viewer) {
  const bool was_degraded = std::exchange(is_degraded_, update.has_degradation());
  if (was_degraded && !is_degraded_) return;
  const size_t size = is_degraded_ ? update.degradation().near_set_size() : viewer.near_set_size;
  far_lag_ = std::max(Milliseconds(update.degradation().far_lag_ms()), kUsualFarLag);
  if (size < std::exchange(near_set_size_, size)) rank_moving_vessels(viewer.now);
}

void ViewMeter::measure_versions(std::span<const VersionPointer> versions,
                                 const ViewerState& viewer) {
  RelativeLocator locator(viewer);
  size_t prefetched_count = 0;
  for (size_t index = 0; index < versions.size(); ++index) {
    while (prefetched_count < std::min(index + kPrefetchDistance, versions.size()))
      vessels_.prefetch(versions[prefetched_count++]->get_fields().vessel);
    measure_version(*versions[index], viewer, locator);
  }
}

void ViewMeter::measure_version(const DecodedVersion& version, const ViewerState& viewer,
                                RelativeLocator& locator) {
  const VersionFields& fields = version.get_fields();
  ViewedVessel& vessel = vessels_[fields.vessel];
  vessel.receive_time = viewer.now;
  if (fields.sequence <= vessel.sequence) return;
  const ViewedVessel previous = vessel;
  const std::optional<UpdateTag> tag = UpdateTag::read_from(version.get_payload());
  const bool is_own_ship = fields.vessel == viewer.own_ship;
  vessel.sequence = fields.sequence;
  vessel.stamp = fields.stamp;
  vessel.writer_index = is_own_ship ? kNoWriterIndex : read_writer_index(version.get_payload());
  vessel.repeated_stamp_count = tag ? tag->get_repeated_stamp_count() : 0;
  const bool is_entry = previous.sequence == 0;
  set_moving(vessel, !is_own_ship && version.is_update &&
                         (!is_entry || viewer.time - vessel.stamp <= kMovingTimeout));
  const StateVector relative_state = locator.locate_motion(fields.motion);
  vessel.distance_m = static_cast<float>(norm(relative_state.position));
  vessel.is_near =
      vessel.is_moving && (!has_far_vessels() || vessel.distance_m <= near_distance_m_);
  if (is_entry) {
    meter_.add_count(Counter::kViewEntries);
    if (!fields.motion.is_landed && norm(relative_state.velocity) > kMinCrossingSpeedMS) {
      meter_.add_count(Counter::kCrossingEntries);
    }
  } else if (tag && vessel.is_moving) {
    measure_delivery(*tag, previous, vessel, viewer);
  }
}

void ViewMeter::measure_delivery(const UpdateTag& tag, const ViewedVessel& previous,
                                 const ViewedVessel& vessel, const ViewerState& viewer) {
  uint64_t coalesced_count = vessel.sequence - previous.sequence - 1;
  Wait wait = Wait::kUpdateDelivery;
  const Duration age = tag.get_age(viewer.now + viewer.clock_offset);
  Duration delay = age;
  if (tag.is_from_subspace(viewer.subspace)) {
    meter_.add_count(Counter::kLiveDeliveries);
    meter_.add_count(Counter::kCoalescedLiveDeliveries, coalesced_count);
  } else {
    const ClusterTime due_time(vessel.stamp.value - viewer.subspace.value);
    const Duration time_since_due =
        viewer.is_warping ? Duration(std::min<Milliseconds>(viewer.time - vessel.stamp, 1h))
                          : viewer.now - cluster_time_.to_monotonic_time(due_time);
    wait = time_since_due < delay ? Wait::kReplay : Wait::kCorrection;
    delay = std::min(delay, time_since_due);
  }
  const bool is_near = !has_far_vessels() || (vessel.is_near && previous.is_near);
  if (!is_near && (wait != Wait::kCorrection || far_lag_ > kUsualFarLag)) return;
  meter_.record_wait(wait, delay);
  // A disconnected pilot's stamps stand still. No time selects a version whose successor has the
  // same stamp, so no replay is due for it.
  const uint8_t hidden_count = vessel.repeated_stamp_count - previous.repeated_stamp_count;
  if (wait == Wait::kReplay && hidden_count <= coalesced_count) coalesced_count -= hidden_count;
  if (coalesced_count == 0) return;
  // Past the retention, cleanup has dropped the skipped updates, and nothing is waited for.
  if (exact_retention_ > 0ms && age > exact_retention_) return;
  // An update that the server coalesced has waited for this newer one. All of them followed the
  // previous version, which bounds their spacing if the writer has just slowed down.
  const Milliseconds interval = std::min(
      tag.get_interval(), (vessel.stamp - previous.stamp) / static_cast<int64_t>(coalesced_count));
  for (uint64_t index = 0; index < coalesced_count; ++index) {
    meter_.record_wait(wait, delay += interval);
  }
}

// Counts the updates that were acknowledged by `due_time`, and not in the viewer's future then.
void ViewMeter::count_missing_updates(VesselId id, ViewedVessel& vessel, MonotonicTime due_time) {
  if (has_far_vessels() && !vessel.is_near) return;
  const AcknowledgedUpdates* updates = meter_.find_acknowledged_updates(vessel.writer_index);
  if (updates == nullptr) return;
  const UniverseTime max_stamp =
      universe_time_ + std::chrono::floor<Milliseconds>(due_time - update_time_);
  // The stamps of a vessel never decrease.
  if (vessel.stamp > max_stamp) return;
  const auto due = updates->find_newest(id, vessel.sequence, max_stamp, due_time);
  if (!due) return;
  Wait wait = due->subspace < subspace_ ? Wait::kCorrection : Wait::kUpdateDelivery;
  if (due->subspace > subspace_) {
    if (exact_retention_ > 0ms && due_time - due->acknowledgement_time > exact_retention_) return;
    wait = Wait::kReplay;
  }
  meter_.add_count(Counter::kMissingDeliveries, due->sequence - vessel.sequence);
  for (; vessel.sequence < due->sequence; ++vessel.sequence) meter_.record_infinite_wait(wait);
  vessel.stamp = due->stamp;
}

void ViewMeter::remove_vessel(VesselId id, MonotonicTime now) {
  ViewedVessel* vessel = vessels_.find(id);
  if (vessel == nullptr) return;
  count_missing_updates(id, *vessel, now - far_lag_ - kOverdueMargin);
  set_moving(*vessel, false);
  vessels_.erase(id);
}

void ViewMeter::set_moving(ViewedVessel& vessel, bool is_moving) {
  if (std::exchange(vessel.is_moving, is_moving) == is_moving) return;
  moving_count_ = is_moving ? moving_count_ + 1 : moving_count_ - 1;
}

// Only the nearer half of the near set is timed, since the server ranks at other moments.
void ViewMeter::rank_moving_vessels(MonotonicTime now) {
  next_ranking_time_ = now + kRankingInterval;
  std::vector<ViewedVessel*> moving_vessels;
  moving_vessels.reserve(moving_count_);
  visit_vessels([&](VesselId, ViewedVessel& vessel) {
    if (now - vessel.receive_time > kMovingTimeout) set_moving(vessel, false);
    if (vessel.is_moving) moving_vessels.push_back(&vessel);
  });
  const auto rank = static_cast<ptrdiff_t>(near_set_size_ / 2);
  if (rank >= std::ssize(moving_vessels) || !has_far_vessels()) return;
  std::ranges::nth_element(moving_vessels, moving_vessels.begin() + rank, {},
                           &ViewedVessel::distance_m);
  near_distance_m_ = moving_vessels[rank]->distance_m;
  for (ViewedVessel* vessel : moving_vessels)
    vessel->is_near &= vessel->distance_m <= near_distance_m_;
}

}  // namespace subspace::bench
