#include "client/view_mirror.h"

#include <algorithm>
#include <limits>

#include "model/version.h"
#include "model/welcome.h"
#include "orbit/frames.h"

namespace subspace {
namespace {

const v1::VesselVersion* find_version(const ViewMirror::Versions& versions, VesselId vessel) {
  const auto position = versions.find(vessel);
  return position == versions.end() ? nullptr : &position->second;
}

}  // namespace

const v1::VesselVersion* ViewMirror::find_vessel(VesselId vessel) const {
  return find_version(vessels_, vessel);
}

const v1::VesselVersion* ViewMirror::find_tracked_vessel(VesselId vessel) const {
  return find_version(tracked_vessels_, vessel);
}

const v1::VesselVersion* ViewMirror::find_newest_version(VesselId vessel) const {
  const v1::VesselVersion* visible = find_vessel(vessel);
  const v1::VesselVersion* tracked = find_tracked_vessel(vessel);
  return !visible || (tracked && tracked->sequence() > visible->sequence()) ? tracked : visible;
}

std::optional<Location> ViewMirror::locate_vessel(VesselId vessel, UniverseTime time) const {
  const v1::VesselVersion* version = find_newest_version(vessel);
  if (version != nullptr && version->attributes().host_id() != 0) {
    version = find_newest_version(VesselId(version->attributes().host_id()));
  }
  if (version == nullptr || version->write_kind() == v1::WRITE_KIND_REMOVE) return std::nullopt;
  return locate_version(*version, time);
}

std::optional<Location> ViewMirror::locate_version(const v1::VesselVersion& version,
                                                   UniverseTime time) const {
  return locate_motion(decode_motion_at(version, time), time);
}

std::optional<Location> ViewMirror::locate_motion(const Motion& motion, UniverseTime time) const {
  if (!solar_system_ || !solar_system_->find_body(motion.body)) return std::nullopt;
  return locate(*solar_system_, motion, time);
}

std::optional<Location> ViewMirror::locate_focus(UniverseTime time) const {
  if (!focus_.has_surface_point()) return locate_vessel(VesselId(focus_.vessel_id()), time);
  const v1::SurfacePoint& point = focus_.surface_point();
  return locate_motion({.epoch = time,
                        .position_mm = {point.x_mm(), point.y_mm(), point.z_mm()},
                        .body = BodyId(point.body_id()),
                        .is_landed = true},
                       time);
}

std::vector<VesselId> ViewMirror::list_nearest_first(UniverseTime time) const {
  const std::optional<Location> centre = locate_focus(time);
  std::vector<std::pair<double, VesselId>> distances;
  for (const auto& [vessel, version] : vessels_) {
    const std::optional<Location> location = locate_vessel(vessel, time);
    double distance_m = std::numeric_limits<double>::infinity();
    if (centre && location) {
      const StateVector state =
          convert_to_frame(*find_solar_system(), *location, centre->body, time);
      distance_m = norm(state.position - centre->state.position);
    }
    distances.emplace_back(distance_m, vessel);
  }
  std::ranges::sort(distances);
  std::vector<VesselId> vessels;
  vessels.reserve(distances.size());
  for (const auto& [distance, vessel] : distances) vessels.push_back(vessel);
  return vessels;
}

void ViewMirror::apply_frame(const v1::ServerFrame& frame) {
  if (frame.has_welcome()) apply_welcome(frame.welcome());
  if (frame.has_view()) apply_update(frame.view());
  for (const v1::VesselVersion& version : frame.tracked_versions()) {
    tracked_vessels_[VesselId(version.vessel_id())] = version;
  }
}

void ViewMirror::retain_tracked_vessels(const v1::Track& tracking) {
  std::erase_if(tracked_vessels_, [&](const auto& entry) {
    const auto& vessel_ids = tracking.vessel_ids();
    return std::find(vessel_ids.begin(), vessel_ids.end(), entry.first.value) == vessel_ids.end();
  });
}

void ViewMirror::apply_welcome(const v1::Welcome& welcome) {
  mark_incomplete();
  if (std::exchange(epoch_, welcome.epoch()) == welcome.epoch()) return;
  vessels_.clear();
  tracked_vessels_.clear();
  solar_system_ = decode_bodies(welcome);
}

void ViewMirror::apply_update(const v1::ViewUpdate& update) {
  status_ = update.status();
  cut_distance_m_.reset();
  if (update.has_cut_distance_m()) cut_distance_m_ = update.cut_distance_m();
  degradation_.reset();
  if (update.has_degradation()) degradation_ = update.degradation();

  // A vessel that stays in view through a landing may keep its attributes too.
  Versions replaced;
  if (clears_view(update)) replaced.swap(vessels_);
  if (update.is_landing()) {
    ++landing_count_;
    focus_ = update.focus();
  }
  for (const v1::VesselVersion& version : update.versions()) {
    const VesselId vessel(version.vessel_id());
    vessels_.insert(replaced.extract(vessel));
    v1::VesselVersion& stored = vessels_[vessel];
    v1::VesselAttributes* kept = version.has_attributes() ? nullptr : stored.release_attributes();
    stored = version;
    if (kept != nullptr) stored.set_allocated_attributes(kept);
  }
  for (const uint64_t vessel_id : update.left_vessel_ids()) vessels_.erase(VesselId(vessel_id));
}

}  // namespace subspace
