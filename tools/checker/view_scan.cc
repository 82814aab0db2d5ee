#include "checker/view_scan.h"

#include <algorithm>
#include <limits>

#include <boost/container/small_vector.hpp>

namespace subspace::checker {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();
// The share of a distance limit within which a vessel may be in or out.
constexpr double kBoundaryShare = 0.01;
constexpr double kMaxFocusDistanceMetres = 1e15;

// Everywhere that a vessel may be for a read, given the writes in flight.
struct Presence {
  boost::container::small_vector<Location, 2> locations;
  bool can_be_absent = false;
  bool is_unknown = false;
};

// Bounds on a vessel's distance from the focus. An absent vessel is infinitely far away.
struct DistanceRange {
  double min = kInfinity;
  double max = 0;
};

class ViewScan {
 public:
  ViewScan(const Run& run, const ViewSample& view, Findings& findings)
      : run_(run), view_(view), findings_(findings) {}

  void check_view() {
    locate_focus();
    if (focus_.is_unknown) return;
    if (view_.status == v1::VIEW_STATUS_NO_FOCUS) {
      if (!focus_.can_be_absent) report("has no focus, but the focus exists");
    } else if (focus_.locations.empty()) {
      report("is complete, but the focus does not exist");
    } else if (view_.focus.has_vessel_id() && !view_.versions.contains(view_.focus.vessel_id())) {
      report("lacks its focus");
    } else {
      focus_spread_m_ = compute_focus_spread();
      findings_.add_count("scanned_views");
      check_members();
    }
  }

 private:
  void report(std::string_view problem) {
    findings_.report(kCompleteView, "{} {}; focus {{{}}}, {} vessels, cut distance {}",
                     describe(view_.read), problem, view_.focus.ShortDebugString(),
                     view_.versions.size(),
                     view_.cut_distance_m ? std::to_string(*view_.cut_distance_m) : "none");
  }

  void locate_focus() {
    if (view_.focus.has_surface_point()) {
      const v1::SurfacePoint& point = view_.focus.surface_point();
      const Motion motion{.position = {point.x_mm(), point.y_mm(), point.z_mm()},
                          .body_id = static_cast<uint16_t>(point.body_id()),
                          .is_landed = true};
      focus_.locations.push_back(run_.propagator.locate(motion, 0, view_.read.time));
    } else if (const Vessel* vessel = run_.find_vessel(view_.focus.vessel_id())) {
      add_vessel_locations(*vessel, false, focus_);
    } else {
      focus_.can_be_absent = true;
    }
  }

  // How far from its first location the focus may be, or have been within the lag.
  double compute_focus_spread() const {
    const Location& first = focus_.locations.front();
    double spread_m = 0;
    for (const Location& location : focus_.locations) {
      if (location.body_id != first.body_id) return kInfinity;
      const double travel_m = get_lag_seconds() * location.state.velocity.get_length();
      const double offset_m = (location.state.position - first.state.position).get_length();
      spread_m = std::max(spread_m, offset_m + travel_m + location.error_m);
    }
    return spread_m;
  }

  double get_lag_seconds() const { return static_cast<double>(view_.read.lag_ms) / 1000; }

  void add_vessel_locations(const Vessel& vessel, bool is_host, Presence& presence) const {
    const Candidates candidates = find_candidates(run_, vessel, view_.read);
    presence.can_be_absent |= candidates.can_be_absent;
    presence.is_unknown |= candidates.has_gap;
    for (const Version& version : candidates.versions) {
      if (version.is_removal()) {
        presence.can_be_absent = true;
      } else if (const Vessel* host =
                     version.host_id == 0 ? nullptr : run_.find_vessel(version.host_id)) {
        // A vessel is never a host and a visitor at once.
        if (!is_host) add_vessel_locations(*host, true, presence);
      } else if (version.motion == nullptr) {
        presence.is_unknown = true;
      } else {
        add_location(version, candidates.can_be_thinned, presence);
      }
    }
  }

  void add_location(const Version& version, bool can_be_thinned, Presence& presence) const {
    const double tolerance_m = can_be_thinned ? run_.settings.position_tolerance_mm() / 1e3 : 0;
    const double reach_m = 2.0 * run_.settings.view_radius_m() + focus_spread_m_ + tolerance_m;
    if (reach_m != kInfinity &&
        !run_.propagator.can_approach(*version.motion, focus_.locations.front(), reach_m)) {
      presence.can_be_absent = true;
      return;
    }
    const auto locate_at = [&](int64_t time) {
      return run_.propagator.locate(*version.motion, version.state_time, time);
    };
    Location location = locate_at(view_.read.time);
    location.error_m += tolerance_m;
    presence.is_unknown |= location.is_ambiguous;
    // The position jumps when thrust ends, and a view may lag behind that.
    presence.is_unknown |= view_.read.lag_ms > 0 && version.motion->has_thrust() &&
                           view_.read.time - view_.read.lag_ms <= version.state_time + 5'000;
    if (view_.read.lag_ms > 0 &&
        (location.is_crashed || location.body_id != version.motion->body_id)) {
      const Location earlier = locate_at(view_.read.time - view_.read.lag_ms);
      presence.is_unknown |=
          earlier.is_crashed != location.is_crashed || earlier.body_id != location.body_id;
    }
    presence.can_be_absent |=
        location.is_crashed || location.state.position.get_length() > kMaxFocusDistanceMetres;
    if (!location.is_crashed) presence.locations.push_back(location);
  }

  DistanceRange find_distance_range(const Vessel& vessel) const {
    Presence presence;
    add_vessel_locations(vessel, false, presence);
    if (presence.is_unknown) return {0, kInfinity};
    DistanceRange range{.max =
                            presence.can_be_absent || presence.locations.empty() ? kInfinity : 0};
    const double lag_s = get_lag_seconds();
    for (const Location& location : presence.locations) {
      for (const Location& centre : focus_.locations) {
        const double distance =
            location.body_id != centre.body_id
                ? kInfinity
                : (location.state.position - centre.state.position).get_length();
        const double error = location.error_m + centre.error_m +
                             lag_s * (location.state.velocity - centre.state.velocity).get_length();
        range = {std::min(range.min, distance - error), std::max(range.max, distance + error)};
      }
    }
    return range;
  }

  void check_members() {
    const uint32_t radius_m = run_.settings.view_radius_m();
    size_t eligible_count = 0;
    size_t cuttable_count = 0;
    for (const Vessel& vessel : run_.vessels) {
      const bool is_target = vessel.id == view_.focus.target_id();
      const double limit = is_target ? radius_m : view_.cut_distance_m.value_or(radius_m);
      const DistanceRange range = find_distance_range(vessel);
      // The cut distance is rounded to a metre.
      const bool is_eligible = range.min <= (limit + 1) * (1 + kBoundaryShare);
      // After a landing, a vessel may enter later than the cut distance grows past it.
      const bool may_lag = view_.read.lag_ms > 0 && limit < radius_m;
      const bool is_required = !may_lag && range.max < (limit - 1) * (1 - kBoundaryShare);
      const bool is_shown = view_.versions.contains(vessel.id);
      if (is_shown ? !is_eligible : is_required) {
        report(fmt::format("{} vessel {}, which is {:.0f} to {:.0f} m away",
                           is_shown ? "shows" : "lacks", vessel.id, range.min, range.max));
      }
      if (is_eligible) ++eligible_count;
      if (is_shown && !is_target && range.min > 0) ++cuttable_count;
      if (is_shown)
        findings_.add_count(is_required ? "required_view_entries" : "optional_view_entries");
    }
    if (cuttable_count > run_.settings.max_view_size()) report("exceeds max_view_size");
    if (view_.cut_distance_m && eligible_count < run_.settings.max_view_size()) {
      report("is cut to fewer than max_view_size vessels");
    }
  }

  const Run& run_;
  const ViewSample& view_;
  Findings& findings_;
  Presence focus_;
  double focus_spread_m_ = kInfinity;
};

}  // namespace

void scan_view(const Run& run, const ViewSample& view, Findings& findings) {
  ViewScan(run, view, findings).check_view();
}

}  // namespace subspace::checker
