#include "requests/search_universe.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include <fmt/core.h>

#include "orbit/elements.h"

namespace subspace {
namespace {

// Of two bound orbits of the Earth.
constexpr double kMaxClosingSpeedMS = 23'000;
constexpr double kToleranceM = 1;

const SolarSystem& get_system() { return SolarSystem::get_built_in(); }

bool has_kind(const google::protobuf::RepeatedField<int>& kinds, v1::VesselKind kind) {
  return kinds.empty() || std::ranges::count(kinds, kind) > 0;
}

bool is_within(double value, const v1::Bounds& bounds) {
  return (!bounds.has_min() || value >= bounds.min()) &&
         (!bounds.has_max() || value <= bounds.max());
}

// It skips only the time in which the distance cannot fall below `limit_m`. Below it, it samples
// each millisecond in which the distance changes by a tenth of the tolerance.
double sample_min_distance(const Propagator& first, const Propagator& second, TimeInterval interval,
                           double limit_m) {
  constexpr double kMaxAccelerationMS2 = 20;
  double min_distance_m = INFINITY;
  for (UniverseTime time = interval.start;;) {
    const StateVector left = first.get_state(time);
    const StateVector right = second.get_state(time);
    const double distance_m = norm(left.position - right.position);
    min_distance_m = std::min(min_distance_m, distance_m);
    if (time == interval.end) return min_distance_m;
    const double gap_m = distance_m - std::min(limit_m, min_distance_m) + kToleranceM / 10;
    const double speed = norm(left.velocity - right.velocity);
    const double step_s =
        std::max(gap_m / kMaxClosingSpeedMS,
                 2 * gap_m / (speed + std::sqrt(speed * speed + 2 * kMaxAccelerationMS2 * gap_m)));
    time = std::min(interval.end,
                    time + Milliseconds(std::max<int64_t>(1, static_cast<int64_t>(step_s * 1e3))));
  }
}

}  // namespace

SearchedVessel draw_searched_vessel(std::mt19937_64& random, UniverseTime stamp,
                                    double max_altitude_m) {
  const auto draw = [&](double low, double high) {
    return std::uniform_real_distribution(low, high)(random);
  };
  const Body& earth = get_system().get_body(kEarth);
  const double eccentricity = draw(0, 1) < 0.1 ? draw(0.1, 0.7) : draw(0, 0.01);
  const OrbitalElements elements{
      (earth.radius_m + draw(200e3, max_altitude_m)) / (1 - eccentricity),
      eccentricity,
      draw(0, 1) < 0.2 ? draw(0, 2) : draw(0, 180),
      draw(0, 360),
      draw(0, 360),
      draw(0, 360)};
  const double kind = draw(0, 1);
  return {.kind = kind < 0.001 ? v1::VESSEL_KIND_STATION
                               : (kind < 0.251 ? v1::VESSEL_KIND_SHIP : v1::VESSEL_KIND_DEBRIS),
          .motion = make_motion(kEarth, stamp, compute_state(elements, earth.mu))};
}

std::vector<VesselId> list_by_brute_force(const std::vector<SearchedVessel>& vessels,
                                          const v1::ListVessels& listing) {
  const Body& earth = get_system().get_body(kEarth);
  std::vector<VesselId> ids;
  for (const SearchedVessel& vessel : vessels) {
    const Conic conic = make_conic(earth, vessel.motion);
    const Vector3 momentum = conic.get_angular_momentum();
    if (has_kind(listing.kinds(), vessel.kind) &&
        is_within(conic.get_periapsis() - earth.radius_m, listing.periapsis_altitude_m()) &&
        is_within(conic.get_apoapsis() - earth.radius_m, listing.apoapsis_altitude_m()) &&
        is_within(std::acos(momentum.z / norm(momentum)) * 180 / std::numbers::pi,
                  listing.inclination_deg())) {
      ids.push_back(vessel.id);
    }
  }
  std::ranges::sort(ids);
  return ids;
}

std::string compare_with_brute_force(const std::vector<SearchedVessel>& vessels,
                                     const v1::FindApproaches& search, UniverseTime time,
                                     const v1::ApproachList& list) {
  const Propagator own(
      get_system(),
      std::ranges::find(vessels, VesselId(search.vessel_id()), &SearchedVessel::id)->motion);
  std::vector<std::pair<double, VesselId>> expected;
  for (const SearchedVessel& vessel : vessels) {
    if (vessel.id.value == search.vessel_id() || !has_kind(search.kinds(), vessel.kind)) continue;
    const Propagator other(get_system(), vessel.motion);
    if (std::max(other.get_conic().get_periapsis() - own.get_conic().get_apoapsis(),
                 own.get_conic().get_periapsis() - other.get_conic().get_apoapsis()) >
        search.max_distance_m()) {
      continue;
    }
    const double distance_m = sample_min_distance(
        own, other, {time, time + Milliseconds(search.duration_ms())}, search.max_distance_m());
    if (distance_m <= search.max_distance_m()) expected.emplace_back(distance_m, vessel.id);
  }
  std::ranges::sort(expected);
  if (std::min<size_t>(expected.size(), search.limit()) !=
      static_cast<size_t>(list.approaches_size()))
    return fmt::format("{} approaches instead of {}", list.approaches_size(), expected.size());
  for (int index = 0; index < list.approaches_size(); ++index) {
    const v1::Approach& approach = list.approaches(index);
    const VesselId vessel(approach.vessel().version().vessel_id());
    const auto entry = std::ranges::find(expected, vessel, &std::pair<double, VesselId>::second);
    if (entry == expected.end() || std::abs(entry->first - approach.distance_m()) > kToleranceM ||
        std::abs(expected[index].first - approach.distance_m()) > kToleranceM) {
      return fmt::format("approach {} is vessel {} at {} m instead of vessel {} at {} m", index,
                         vessel, approach.distance_m(), expected[index].second,
                         expected[index].first);
    }
  }
  return {};
}

}  // namespace subspace
