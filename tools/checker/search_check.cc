#include "checker/search_check.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "checker/privacy_check.h"

namespace subspace::checker {
namespace {

constexpr size_t kDefaultApproachCount = 10;
// A search may miss a very shallow minimum.
constexpr double kDistanceTolerance = 0.01;

bool is_findable(const v1::VesselAttributes& attributes,
                 const google::protobuf::RepeatedField<int>& kinds, uint64_t player_id) {
  return (!attributes.access().is_unlisted() || !is_stranger(player_id, attributes)) &&
         (kinds.empty() || std::ranges::count(kinds, attributes.kind()) > 0);
}

Location locate_coasting(const Run& run, const Version& version, int64_t time) {
  return run.propagator.locate_coasting(*version.motion, version.state_time, version.plan, time);
}

// Empty if `value` is within `margin` of a bound.
std::optional<bool> is_within(double value, const v1::Bounds& bounds, double margin) {
  if ((bounds.has_min() && value < bounds.min() - margin) ||
      (bounds.has_max() && value > bounds.max() + margin))
    return false;
  if ((bounds.has_min() && value < bounds.min() + margin) ||
      (bounds.has_max() && value > bounds.max() - margin))
    return std::nullopt;
  return true;
}

bool is_landed(const Version& version, int64_t time) {
  bool result = version.motion->is_landed;
  for (int index = 0; version.plan != nullptr && index < version.plan->legs_size(); ++index) {
    const v1::Leg& leg = version.plan->legs(index);
    if (leg.start_time() <= time) result = leg.motion().is_landed();
  }
  return result;
}

// Null unless the read can have returned only that version.
const Version* find_certain_version(const Run& run, const Vessel* vessel, const Read& read) {
  if (vessel == nullptr) return nullptr;
  const Candidates candidates = find_candidates(run, *vessel, read);
  if (candidates.can_be_absent || candidates.has_gap || candidates.can_be_thinned ||
      candidates.versions.size() != 1)
    return nullptr;
  const Version& version = candidates.versions.front();
  return version.motion == nullptr || version.message == nullptr ? nullptr : &version;
}

struct Distance {
  // Infinite if the search does not count that time.
  double metres = INFINITY;
  double error_m = 0;
};

// Empty if it is uncertain.
std::optional<Distance> measure_distance(const Run& run, const Version& own, const Version& other,
                                         int64_t search_time, int64_t time) {
  const Location start = locate_coasting(run, other, search_time);
  const Location first = locate_coasting(run, own, time);
  const Location second = locate_coasting(run, other, time);
  if (start.is_ambiguous || first.is_ambiguous || second.is_ambiguous) return std::nullopt;
  if (first.is_crashed || second.is_crashed || first.body_id != second.body_id ||
      start.body_id != second.body_id || !list_leg_times(other.plan, search_time, time).empty()) {
    return Distance();
  }
  return Distance{(first.state.position - second.state.position).get_length(),
                  first.error_m + second.error_m + 0.01};
}

}  // namespace

std::optional<bool> is_selected(const Run& run, const Version& version,
                                const v1::ListVessels& listing, uint64_t player_id, int64_t time) {
  if (version.message == nullptr || version.motion == nullptr) return std::nullopt;
  if (!is_findable(version.message->attributes(), listing.kinds(), player_id)) return false;
  const bool has_bounds = listing.has_periapsis_altitude_m() || listing.has_apoapsis_altitude_m() ||
                          listing.has_inclination_deg();
  if (!has_bounds && listing.kinds().empty()) return true;
  if (version.host_id != 0) return false;
  const Location location = locate_coasting(run, version, time);
  if (location.is_ambiguous) return std::nullopt;
  if (location.is_crashed || !has_bounds) return !location.is_crashed;
  if (is_landed(version, time)) return false;

  const Body& body = run.propagator.get_body(location.body_id);
  const Conic conic(location.state, body.mu);
  const Vector& momentum = conic.get_momentum();
  const double inclination_deg =
      std::atan2(std::hypot(momentum.x, momentum.y), momentum.z) * 180 / std::numbers::pi;
  const double margin_m = 10 + 100 * location.error_m;
  // The plane of a fall straight down is a matter of rounding.
  const bool is_radial = conic.get_periapsis() < 1;
  std::optional<bool> result = true;
  for (const std::optional<bool> part :
       {is_within(conic.get_periapsis() - body.radius_m, listing.periapsis_altitude_m(), margin_m),
        is_within(conic.get_apoapsis() - body.radius_m, listing.apoapsis_altitude_m(), margin_m),
        is_within(inclination_deg, listing.inclination_deg(), is_radial ? 180 : 0.001)}) {
    if (part == false) return false;
    if (!part) result.reset();
  }
  return result;
}

void check_approaches(const Run& run, const v1::FindApproaches& search,
                      const v1::ApproachList& list, const Read& read, bool scans_all_vessels,
                      Findings& findings) {
  const Version* own = find_certain_version(run, run.find_vessel(search.vessel_id()), read);
  const size_t limit = search.limit() == 0 ? kDefaultApproachCount : search.limit();
  HashMap<uint64_t, double> distances{{search.vessel_id(), 0}};
  double last_distance_m = 0;
  for (const v1::Approach& approach : list.approaches()) {
    findings.add_count("approaches");
    const v1::VesselVersion& message = approach.vessel().version();
    const Vessel* vessel = run.find_vessel(message.vessel_id());
    const Version* other = vessel == nullptr ? nullptr : vessel->find_version(message.sequence());
    std::optional<Distance> distance;
    if (own != nullptr && other != nullptr && other->motion != nullptr)
      distance = measure_distance(run, *own, *other, read.time, approach.time());
    if (!distances.emplace(message.vessel_id(), approach.distance_m()).second ||
        distances.size() > limit + 1 ||
        std::exchange(last_distance_m, approach.distance_m()) > approach.distance_m() ||
        approach.distance_m() > search.max_distance_m() || approach.time() < read.time ||
        approach.time() > read.time + search.duration_ms() || message.attributes().host_id() != 0 ||
        !is_findable(message.attributes(), search.kinds(), read.player_id) ||
        (distance && std::abs(distance->metres - approach.distance_m()) > distance->error_m)) {
      findings.report(kCompleteView, "{} has a wrong approach of vessel {}: {:.2f} m at time {}",
                      describe(read), message.vessel_id(), approach.distance_m(), approach.time());
    }
  }
  if (own == nullptr || !scans_all_vessels) return;

  findings.add_count("scanned_searches");
  const double cut_distance_m =
      distances.size() > limit ? last_distance_m : search.max_distance_m();
  for (const Vessel& vessel : run.vessels) {
    const Version* other = find_certain_version(run, &vessel, read);
    if (other == nullptr || other->is_removal() || other->host_id != 0 ||
        !is_findable(other->message->attributes(), search.kinds(), read.player_id)) {
      continue;
    }
    const auto listed = distances.find(vessel.id);
    const double stated_m = listed == distances.end() ? cut_distance_m : listed->second;
    for (const uint32_t elapsed_ms : {0U, search.duration_ms() / 3, search.duration_ms()}) {
      const std::optional<Distance> distance =
          measure_distance(run, *own, *other, read.time, read.time + elapsed_ms);
      if (distance && distance->metres * (1 + kDistanceTolerance) + distance->error_m < stated_m) {
        findings.report(kCompleteView, "{} lacks the approach of {} to {:.2f} m after {} ms",
                        describe(read), describe(*other), distance->metres, elapsed_ms);
      }
    }
  }
}

}  // namespace subspace::checker
