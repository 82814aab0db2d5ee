#include "bench/view_meter.h"

#include "bench/update_tag.h"
#include "common/prefetch.h"
#include "model/version.h"
#include "orbit/propagation.h"

namespace subspace::bench {
namespace {

// Above the relative speed of two ships that manoeuvre around one site.
constexpr double kMinCrossingSpeedMS = 150;
constexpr Duration kRankingInterval = 500ms;
constexpr Duration kMovingTimeout = 10s;
constexpr size_t kMaxPrefetchedCount = 16;

StateVector get_relative_state(const v1::VesselVersion& version, const ViewerState& viewer) {
  const SolarSystem& system = SolarSystem::get_built_in();
  const UniverseTime epoch(version.stamp() - version.state_age_ms());
  const StateVector state =
      propagate(system, decode_motion(version.state().motion(), epoch), viewer.time);
  const StateVector focus = propagate(system, viewer.focus_motion, viewer.time);
  return {state.position - focus.position, state.velocity - focus.velocity};
}

}  // namespace

void ViewMeter::measure_update(const v1::ViewUpdate& update, const ViewerState& viewer) {
  if (update.is_landing() || update.status() == v1::VIEW_STATUS_SUSPENDED ||
      update.status() == v1::VIEW_STATUS_NO_FOCUS) {
    vessel_ids_.clear();
    moving_vessels_.clear();
  }
  meter_.add_count(Counter::kDeliveries, update.versions_size());
  for (const v1::VesselVersion& version : update.versions()) {
    if (version.has_attributes() && vessel_ids_.insert(version.vessel_id()).second) {
      measure_entry(version, viewer);
    } else if (version.write_kind() != v1::WRITE_KIND_UPDATE) {
      moving_vessels_.erase(version.vessel_id());
    } else if (version.vessel_id() != viewer.own_ship.value) {
      measure_delivery(version, viewer);
    }
  }
  for (const uint64_t id : update.left_vessel_ids()) {
    vessel_ids_.erase(id);
    moving_vessels_.erase(id);
  }
  if (moving_vessels_.size() >= viewer.near_set_size && viewer.now >= next_ranking_time_) {
    rank_moving_vessels(viewer);
  }
}

void ViewMeter::prefetch_vessels() const {
  if (moving_vessels_.empty()) return;
  const auto& first = *moving_vessels_.begin();
  prefetch_bytes(&first, std::min(moving_vessels_.size(), kMaxPrefetchedCount) * sizeof(first));
}

void ViewMeter::measure_entry(const v1::VesselVersion& version, const ViewerState& viewer) {
  meter_.add_count(Counter::kViewEntries);
  if (!version.state().motion().is_landed() &&
      norm(get_relative_state(version, viewer).velocity) > kMinCrossingSpeedMS) {
    meter_.add_count(Counter::kCrossingEntries);
  }
}

void ViewMeter::measure_delivery(const v1::VesselVersion& version, const ViewerState& viewer) {
  const std::optional<UpdateTag> tag = UpdateTag::read_from(version.state().payload());
  if (!tag) return;
  MovingVessel& vessel = moving_vessels_[version.vessel_id()];
  const MovingVessel previous =
      std::exchange(vessel, {version.sequence(), UniverseTime(version.stamp()), viewer.now, 0, true,
                             tag->get_repeated_stamp_count()});
  bool is_near = true;
  if (moving_vessels_.size() >= viewer.near_set_size) {
    vessel.distance_m = static_cast<float>(norm(get_relative_state(version, viewer).position));
    vessel.is_near = vessel.distance_m <= near_distance_m_;
    is_near = vessel.is_near && previous.is_near;
  }

  const bool has_previous = previous.sequence != 0 && previous.sequence < version.sequence();
  uint64_t coalesced_count = has_previous ? version.sequence() - previous.sequence - 1 : 0;
  Wait wait = Wait::kUpdateDelivery;
  Duration delay = tag->get_age(viewer.now);
  if (tag->is_from_subspace(viewer.subspace)) {
    meter_.add_count(Counter::kLiveDeliveries);
    meter_.add_count(Counter::kCoalescedLiveDeliveries, coalesced_count);
  } else {
    const ClusterTime due_time(version.stamp() - viewer.subspace.value);
    const Duration time_since_due =
        viewer.is_warping ? Duration(std::min<Milliseconds>(viewer.time - vessel.stamp, 1h))
                          : viewer.now - cluster_time_.to_monotonic_time(due_time);
    wait = time_since_due < delay ? Wait::kReplay : Wait::kCorrection;
    delay = std::min(delay, time_since_due);
  }
  if (!is_near && wait != Wait::kCorrection) return;
  meter_.record_wait(wait, delay);
  // A disconnected pilot's stamps stand still. No time selects a version whose successor has the
  // same stamp, so no replay is due for it.
  const uint8_t hidden_count = vessel.repeated_stamp_count - previous.repeated_stamp_count;
  if (wait == Wait::kReplay && hidden_count <= coalesced_count) coalesced_count -= hidden_count;
  if (coalesced_count == 0) return;
  // Past the retention, cleanup has dropped the skipped updates, and nothing is waited for.
  if (viewer.exact_retention > 0ms && tag->get_age(viewer.now) > viewer.exact_retention) return;
  // An update that the server coalesced has waited for this newer one. All of them followed the
  // previous version, which bounds their spacing if the writer has just slowed down.
  const Milliseconds interval = std::min(
      tag->get_interval(), (vessel.stamp - previous.stamp) / static_cast<int64_t>(coalesced_count));
  for (uint64_t index = 0; index < coalesced_count; ++index) {
    meter_.record_wait(wait, delay += interval);
  }
}

// Only the nearer half of the near set is timed, since the server ranks at other moments.
void ViewMeter::rank_moving_vessels(const ViewerState& viewer) {
  next_ranking_time_ = viewer.now + kRankingInterval;
  for (auto entry = moving_vessels_.begin(); entry != moving_vessels_.end();) {
    const bool has_stopped = viewer.now - entry->second.receive_time > kMovingTimeout;
    entry = has_stopped ? moving_vessels_.erase(entry) : entry + 1;
  }
  std::vector<float> distances;
  for (const auto& [id, vessel] : moving_vessels_) distances.push_back(vessel.distance_m);
  const auto rank = static_cast<ptrdiff_t>(viewer.near_set_size / 2);
  if (rank >= std::ssize(distances)) return;
  std::ranges::nth_element(distances, distances.begin() + rank);
  near_distance_m_ = distances[rank];
}

}  // namespace subspace::bench
