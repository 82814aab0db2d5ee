#pragma once

#include <map>
#include <optional>
#include <vector>

#include "orbit/trajectory.h"
#include "subspace/v1/frame.pb.h"

namespace subspace {

// Whether only the vessels of `update` are in view after it.
inline bool clears_view(const v1::ViewUpdate& update) {
  return update.is_landing() || update.status() == v1::VIEW_STATUS_SUSPENDED ||
         update.status() == v1::VIEW_STATUS_NO_FOCUS;
}

// The player's view and tracked vessels, rebuilt from server frames. Every version in it has its
// attributes. Pointers into it are valid until the next frame.
class ViewMirror {
 public:
  using Versions = std::map<VesselId, v1::VesselVersion>;

  // Across a reconnection the view is incomplete, and keeps its vessels until the next landing.
  v1::ViewStatus get_status() const { return status_; }
  bool is_complete() const { return status_ == v1::VIEW_STATUS_COMPLETE; }
  std::optional<uint32_t> get_cut_distance_m() const { return cut_distance_m_; }
  // Set while the view is coarser because of overload; see ClientOptions::accepts_degraded_views.
  const std::optional<v1::ViewDegradation>& get_degradation() const { return degradation_; }
  uint64_t get_landing_count() const { return landing_count_; }
  // Of the newest landing.
  const v1::Focus& get_focus() const { return focus_; }

  const Versions& get_vessels() const { return vessels_; }
  // The newest version of each tracked vessel, which may be its removal.
  const Versions& get_tracked_vessels() const { return tracked_vessels_; }
  // These return null if there is no such vessel.
  const v1::VesselVersion* find_vessel(VesselId vessel) const;
  const v1::VesselVersion* find_tracked_vessel(VesselId vessel) const;
  // The newer of the two.
  const v1::VesselVersion* find_newest_version(VesselId vessel) const;

  // Null before the first Welcome.
  const SolarSystem* find_solar_system() const { return solar_system_ ? &*solar_system_ : nullptr; }
  // Where a visible or tracked vessel is at `time`. Empty if it is unknown, removed, or docked to
  // an unknown host.
  std::optional<Location> locate_vessel(VesselId vessel, UniverseTime time) const;
  // The same for a valid version that is not docked, whether it is in view or not.
  std::optional<Location> locate_version(const v1::VesselVersion& version, UniverseTime time) const;
  // The vessels in view, by their distance from the focus at `time`.
  std::vector<VesselId> list_nearest_first(UniverseTime time) const;

  void apply_frame(const v1::ServerFrame& frame);
  void mark_incomplete() { status_ = v1::VIEW_STATUS_INCOMPLETE; }
  void retain_tracked_vessels(const v1::Track& tracking);

 private:
  void apply_welcome(const v1::Welcome& welcome);
  void apply_update(const v1::ViewUpdate& update);
  std::optional<Location> locate_motion(const Motion& motion, UniverseTime time) const;
  std::optional<Location> locate_focus(UniverseTime time) const;

  std::optional<uint64_t> epoch_;
  std::optional<SolarSystem> solar_system_;
  v1::ViewStatus status_ = v1::VIEW_STATUS_INCOMPLETE;
  std::optional<uint32_t> cut_distance_m_;
  std::optional<v1::ViewDegradation> degradation_;
  uint64_t landing_count_ = 0;
  v1::Focus focus_;
  Versions vessels_;
  Versions tracked_vessels_;
};

}  // namespace subspace
