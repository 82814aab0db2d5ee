#include "checker/view_scan.h"

#include <algorithm>
#include <limits>
#include <utility>

#include <boost/container/small_vector.hpp>

namespace subspace::checker {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();
// The share of a distance limit within which a vessel may be in or out.
constexpr double kBoundaryShare = 0.01;
constexpr uint64_t kNewestSequence = std::numeric_limits<uint64_t>::max();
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

// Until `is_exact`, the range covers only the likeliest version of the vessel and of the focus. It
// is then part of the exact range, which makes every check stricter, so the exact range is computed
// only before a violation is reported. It costs the product of both vessels' writes in flight.
struct Neighbour {
  const Vessel* vessel = nullptr;
  DistanceRange range;
  bool is_shown = false;
  bool is_exact = false;
};

class ViewScan {
 public:
  ViewScan(const Run& run, const ViewSample& view, Findings& findings)
      : run_(run), view_(view), findings_(findings) {}

  // Returns whether the view has members to check.
  bool check_focus() {
    locate_focus();
    if (focus_.is_unknown) return false;
    if (view_.status == v1::VIEW_STATUS_NO_FOCUS) {
      if (!focus_.can_be_absent) report("has no focus, but the focus exists");
    } else if (focus_.locations.empty()) {
      report("is complete, but the focus does not exist");
    } else if (view_.focus.has_vessel_id() && !view_.versions.contains(view_.focus.vessel_id())) {
      report("lacks its focus");
    } else {
      return true;
    }
    return false;
  }

  void check_members() {
    for (const auto& [vessel_id, seen] : view_.versions) {
      const Vessel* vessel = run_.find_vessel(vessel_id);
      if (vessel == nullptr) continue;
      Neighbour& member = neighbours_.emplace_back(estimate_neighbour(*vessel, seen.sequence));
      member.is_shown = true;
      if (!is_eligible(member) && !is_eligible(make_exact(member))) report_vessel("shows", member);
    }
    const auto exceeds_size = [this] {
      const auto cuttable_count = std::ranges::count_if(neighbours_, [&](const Neighbour& member) {
        return !is_target(member) && member.range.min > 0;
      });
      return std::cmp_greater(cuttable_count, view_.quality.max_view_size);
    };
    if (confirm_violation(exceeds_size)) report("exceeds max_view_size");
  }

  // Requires check_members().
  void check_neighbours(const ScanIndex& index) {
    findings_.add_count(is_landing() ? "scanned_landings" : "scanned_views_between_landings");
    const double reach_m = 2.0 * run_.settings.view_radius_m() + compute_focus_spread() +
                           run_.settings.position_tolerance_mm() / 1e3;
    for (const Vessel* vessel :
         index.find_vessels(focus_.locations.front(), view_.read.time, reach_m)) {
      if (view_.versions.contains(vessel->id)) continue;
      neighbours_.push_back(estimate_neighbour(*vessel, kNewestSequence));
    }
    if (!is_landing() && run_.options.checks_lag) check_near_set(reach_m);
    check_required_vessels();
    if (!view_.cut_distance_m) return;
    findings_.add_count("scanned_cut_views");
    const auto is_cut_early = [this] {
      const auto eligible_count = std::ranges::count_if(
          neighbours_, [this](const Neighbour& neighbour) { return is_eligible(neighbour); });
      return std::cmp_less(eligible_count, view_.quality.max_view_size);
    };
    if (confirm_violation(is_cut_early)) report("is cut to fewer than max_view_size vessels");
  }

 private:
  static double get_min_distance(const Neighbour& neighbour) { return neighbour.range.min; }

  bool is_landing() const { return view_.read.lag_ms == 0; }
  bool is_target(const Neighbour& neighbour) const {
    return neighbour.vessel->id == view_.focus.target_id();
  }

  template <typename Predicate>
  bool confirm_violation(Predicate is_violated) {
    if (!is_violated()) return false;
    for (Neighbour& neighbour : neighbours_) make_exact(neighbour);
    return is_violated();
  }

  bool is_eligible(const Neighbour& neighbour) const {
    const bool can_be_cut = view_.cut_distance_m && !is_target(neighbour);
    const double limit = can_be_cut ? *view_.cut_distance_m : run_.settings.view_radius_m();
    // The cut distance is rounded to a metre.
    return neighbour.range.min <= (limit + 1) * (1 + kBoundaryShare);
  }

  bool is_required(const Neighbour& neighbour, double uncut_distance_m) const {
    const double limit = is_target(neighbour) ? run_.settings.view_radius_m() : uncut_distance_m;
    return neighbour.range.max < (limit - 1) * (1 - kBoundaryShare);
  }

  // A distance within which no vessel can have been cut at any time within the lag. Between
  // landings, the stated cut distance may have grown by motion, so it proves nothing.
  double find_uncut_distance() {
    const double radius_m = run_.settings.view_radius_m();
    const size_t slot_count = view_.quality.max_view_size - (view_.focus.target_id() != 0 ? 1 : 0);
    if (!view_.cut_distance_m || neighbours_.size() <= slot_count) return radius_m;
    const auto first_cut = neighbours_.begin() + static_cast<ptrdiff_t>(slot_count);
    std::ranges::nth_element(neighbours_, first_cut, {}, get_min_distance);
    const double distance_m = std::min(first_cut->range.min, radius_m);
    return is_landing() ? std::max<double>(distance_m, *view_.cut_distance_m) : distance_m;
  }

  void check_required_vessels() {
    double uncut_distance_m = 0;
    const auto is_missing = [&](Neighbour& neighbour) {
      return !neighbour.is_shown && is_required(neighbour, uncut_distance_m) &&
             is_required(make_exact(neighbour), uncut_distance_m);
    };
    const bool lacks_vessel = confirm_violation([&] {
      uncut_distance_m = find_uncut_distance();
      return std::ranges::any_of(neighbours_, is_missing);
    });
    size_t required_count = 0;
    for (Neighbour& neighbour : neighbours_) {
      if (neighbour.is_shown && is_required(neighbour, uncut_distance_m)) ++required_count;
      if (lacks_vessel && is_missing(neighbour)) report_vessel("lacks", neighbour);
    }
    findings_.add_count("required_view_entries", required_count);
    findings_.add_count("optional_view_entries", view_.versions.size() - required_count);
  }

  // A vessel among the nearest of all is among the nearest of those that move.
  void check_near_set(double reach_m) {
    for (Neighbour& neighbour : neighbours_) make_exact(neighbour);
    std::erase_if(neighbours_,
                  [&](const Neighbour& neighbour) { return neighbour.range.min > reach_m; });
    std::ranges::sort(neighbours_, {}, get_min_distance);
    Read read = view_.read;
    read.kind = "near set";
    read.is_near = true;
    for (const Neighbour& neighbour : neighbours_) {
      const size_t rank =
          std::ranges::upper_bound(neighbours_, neighbour.range.max, {}, get_min_distance) -
          neighbours_.begin();
      if (rank > view_.quality.near_set_size || !neighbour.is_shown) continue;
      findings_.add_count("near_view_entries");
      check_freshness(run_, view_.versions.at(neighbour.vessel->id), read, findings_);
    }
  }

  void report_vessel(std::string_view verb, const Neighbour& neighbour) {
    report(fmt::format("{} vessel {}, which is {:.0f} to {:.0f} m away", verb, neighbour.vessel->id,
                       neighbour.range.min, neighbour.range.max));
  }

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
      likeliest_focus_ = focus_;
    } else if (const Vessel* vessel = run_.find_vessel(view_.focus.vessel_id())) {
      add_vessel_locations(*vessel, std::nullopt, false, focus_);
      const auto seen = view_.versions.find(vessel->id);
      if (seen == view_.versions.end()) return;
      add_vessel_locations(*vessel, seen->second.sequence, false, likeliest_focus_);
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

  double get_lag_seconds() const { return static_cast<double>(view_.read.optional_lag_ms) / 1000; }

  // With `sequence`, it uses only the candidate that is closest to that.
  void add_vessel_locations(const Vessel& vessel, std::optional<uint64_t> sequence, bool is_host,
                            Presence& presence) const {
    Candidates candidates = find_candidates_from(run_, vessel, view_.read, sequence.value_or(0));
    if (sequence && !candidates.versions.empty())
      candidates.versions = candidates.versions.first(1);
    presence.can_be_absent |= candidates.can_be_absent;
    presence.is_unknown |= candidates.has_gap;
    for (const Version& version : candidates.versions) {
      if (version.is_removal()) {
        presence.can_be_absent = true;
      } else if (const Vessel* host =
                     version.host_id == 0 ? nullptr : run_.find_vessel(version.host_id)) {
        // A vessel is never a host and a visitor at once.
        if (is_host) continue;
        add_vessel_locations(*host, sequence ? kNewestSequence : sequence, true, presence);
      } else if (version.motion == nullptr) {
        presence.is_unknown = true;
      } else {
        add_locations(version, candidates.can_be_thinned, presence);
      }
    }
  }

  // A view may lag behind the start of a leg as behind a write, so each leg that was in effect
  // within the lag gives one location.
  void add_locations(const Version& version, bool can_be_thinned, Presence& presence) const {
    const double tolerance_m = can_be_thinned ? run_.settings.position_tolerance_mm() / 1e3 : 0;
    Motion motion = *version.motion;
    int64_t state_time = version.state_time;
    for (int index = 0; version.plan != nullptr && index < version.plan->legs_size(); ++index) {
      const v1::Leg& leg = version.plan->legs(index);
      if (leg.start_time() > view_.read.time) break;
      if (leg.start_time() > view_.read.time - view_.read.lag_ms)
        add_location(motion, state_time, tolerance_m, presence);
      motion = to_motion(leg.motion());
      state_time = leg.start_time();
    }
    if (state_time != version.state_time) findings_.add_count("locations_on_legs");
    add_location(motion, state_time, tolerance_m, presence);
  }

  void add_location(const Motion& motion, int64_t state_time, double tolerance_m,
                    Presence& presence) const {
    const auto locate_at = [&](int64_t time) {
      return run_.propagator.locate(motion, state_time, time);
    };
    Location location = locate_at(view_.read.time);
    location.error_m += tolerance_m;
    presence.is_unknown |= location.is_ambiguous;
    // The position jumps when thrust ends, and a view may lag behind that.
    if (!is_landing() && motion.has_thrust() &&
        view_.read.time - view_.read.lag_ms <= state_time + kThrustDurationMs) {
      location.error_m += get_max_thrust_offset(motion, get_lag_seconds());
    }
    if (!is_landing() && (location.is_crashed || location.body_id != motion.body_id)) {
      const Location earlier = locate_at(view_.read.time - view_.read.lag_ms);
      presence.is_unknown |=
          earlier.is_crashed != location.is_crashed || earlier.body_id != location.body_id;
    }
    presence.can_be_absent |=
        location.is_crashed || location.state.position.get_length() > kMaxFocusDistanceMetres;
    if (!location.is_crashed) presence.locations.push_back(location);
  }

  DistanceRange measure_distance(const Location& written, const Location& centre) const {
    const int64_t time = view_.read.time;
    const Location location = run_.propagator.convert_to_frame(written, centre.body_id, time);
    const double distance = (location.state.position - centre.state.position).get_length();
    const double error =
        location.error_m + centre.error_m +
        get_lag_seconds() * (location.state.velocity - centre.state.velocity).get_length();
    if (written.body_id == centre.body_id) return {distance - error, distance + error};
    if (run_.propagator.is_at_boundary(centre, written.body_id, time)) {
      if (distance + error < run_.settings.view_radius_m())
        findings_.add_count("neighbours_across_a_boundary");
      return {distance - error, distance + error};
    }
    // Away from the boundary, a vessel at another body may be missing however near it is.
    // The error bound on a body's position grows without limit, and would excuse any vessel.
    return {distance - std::min<double>(error, run_.settings.view_radius_m()), kInfinity};
  }

  Neighbour estimate_neighbour(const Vessel& vessel, uint64_t sequence) const {
    return {&vessel, find_distance_range(vessel, sequence, likeliest_focus_)};
  }

  Neighbour& make_exact(Neighbour& neighbour) const {
    if (!std::exchange(neighbour.is_exact, true)) {
      neighbour.range = find_distance_range(*neighbour.vessel, std::nullopt, focus_);
    }
    return neighbour;
  }

  DistanceRange find_distance_range(const Vessel& vessel, std::optional<uint64_t> sequence,
                                    const Presence& focus) const {
    Presence presence;
    add_vessel_locations(vessel, sequence, false, presence);
    if (presence.is_unknown) return {0, kInfinity};
    DistanceRange range{.max =
                            presence.can_be_absent || presence.locations.empty() ? kInfinity : 0};
    for (const Location& location : presence.locations) {
      for (const Location& centre : focus.locations) {
        const auto [min, max] = measure_distance(location, centre);
        range = {std::min(range.min, min), std::max(range.max, max)};
      }
    }
    return range;
  }

  const Run& run_;
  const ViewSample& view_;
  Findings& findings_;
  Presence focus_;
  Presence likeliest_focus_;
  std::vector<Neighbour> neighbours_;
};

}  // namespace

void check_view_members(const Run& run, const ViewSample& view, Findings& findings) {
  ViewScan scan(run, view, findings);
  if (scan.check_focus()) scan.check_members();
}

void scan_view(const Run& run, const ScanIndex& index, const ViewSample& view, Findings& findings) {
  ViewScan scan(run, view, findings);
  if (!scan.check_focus()) return;
  scan.check_members();
  scan.check_neighbours(index);
}

}  // namespace subspace::checker
