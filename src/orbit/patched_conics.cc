#include "orbit/patched_conics.h"

#include <algorithm>
#include <cmath>

#include <fmt/format.h>

#include "orbit/frames.h"

namespace subspace {
namespace {

// A coast that no burn ends is searched for this long.
constexpr double kMaxRevolutionCount = 2;
constexpr double kMaxCoastSeconds = 100 * 365.25 * 86400;
// Bounds the search for one body. Only a coast of thousands of revolutions reaches it.
constexpr int kMaxStepCount = 100'000;
constexpr Milliseconds kMinStep = 1s;
// An entry is this far inside the sphere, so that rounding cannot make an escape an entry.
constexpr double kEntryDepthM = 1;

// Bounds on a Kepler orbit, while it is above the surface.
struct OrbitBounds {
  double min_distance_m;
  double max_distance_m;
  double max_speed_m_s;
  double max_gravity_m_s2;
};

OrbitBounds bound_orbit(const Body& body, const Motion& motion) {
  const Conic conic = make_conic(body, motion);
  const auto [position, velocity] = conic.get_initial_state();
  const double distance_m =
      std::min(std::max(conic.get_periapsis(), body.radius_m), norm(position));
  const double squared_speed =
      dot(velocity, velocity) + 2 * body.mu * (1 / distance_m - 1 / norm(position));
  return {distance_m, conic.get_apoapsis(), std::sqrt(squared_speed),
          body.mu / (distance_m * distance_m)};
}

// The first time in `interval` at which `coast` is inside the sphere of `child`, or interval.end.
// Each step is as long as the bounds prove that the gap cannot close.
UniverseTime find_entry_time(const SolarSystem& system, const Motion& coast, const Body& child,
                             TimeInterval interval) {
  const Body& parent = system.get_body(coast.body);
  const OrbitBounds vessel = bound_orbit(parent, coast);
  const OrbitBounds target = bound_orbit(parent, child.orbit);
  if (vessel.max_distance_m < target.min_distance_m - child.sphere_of_influence_m ||
      vessel.min_distance_m > target.max_distance_m + child.sphere_of_influence_m) {
    return interval.end;
  }
  const auto measure_gap = [&](UniverseTime time) {
    const auto [position, velocity] =
        convert_to_frame(system, {coast.body, propagate(system, coast, time)}, child.id, time);
    return std::pair(norm(position) - child.sphere_of_influence_m + kEntryDepthM, norm(velocity));
  };
  const double max_speed_m_s = vessel.max_speed_m_s + target.max_speed_m_s;
  const double gravity_m_s2 = vessel.max_gravity_m_s2 + target.max_gravity_m_s2;
  UniverseTime outside = interval.start - 1ms;
  UniverseTime time = interval.start;
  for (int step_count = 0;; ++step_count) {
    const auto [gap_m, speed_m_s] = measure_gap(time);
    if (gap_m < 0) break;
    if (time >= interval.end - 1ms || step_count == kMaxStepCount) return interval.end;
    const double step_s = std::max(
        gap_m / max_speed_m_s,
        (std::sqrt(speed_m_s * speed_m_s + 2 * gravity_m_s2 * gap_m) - speed_m_s) / gravity_m_s2);
    const Milliseconds step(static_cast<int64_t>(std::min(step_s, kMaxCoastSeconds) * 1e3));
    outside = time;
    time = std::min(time + std::max(step, kMinStep), interval.end - 1ms);
  }
  while (time - outside > 1ms) {
    const UniverseTime middle = outside + (time - outside) / 2;
    (measure_gap(middle).first < 0 ? time : outside) = middle;
  }
  return time;
}

std::optional<Motion> find_entry_leg(const SolarSystem& system, const Motion& coast,
                                     UniverseTime end) {
  std::optional<BodyId> entered;
  for (const Body& child : system.get_bodies()) {
    const TimeInterval interval{coast.epoch + 1ms, end};
    if (child.parent != coast.body || interval.is_empty()) continue;
    if (const UniverseTime time = find_entry_time(system, coast, child, interval); time < end) {
      end = time;
      entered = child.id;
    }
  }
  if (!entered) return std::nullopt;
  const Location location{coast.body, propagate(system, coast, end)};
  return make_motion(*entered, end, convert_to_frame(system, location, *entered, end));
}

UniverseTime get_search_end(const SolarSystem& system, const Motion& coast) {
  const double period_s = make_conic(system.get_body(coast.body), coast).get_period_s();
  const double duration_s = std::min(kMaxRevolutionCount * period_s, kMaxCoastSeconds);
  return std::min(coast.epoch + Milliseconds(static_cast<int64_t>(duration_s * 1e3)),
                  kMaxUniverseTime);
}

// Follows `coast` through its escapes up to the next leg, which is an entry or else `burn`.
std::optional<Motion> find_next_leg(const SolarSystem& system, Motion coast, const Burn* burn) {
  while (true) {
    const TrajectoryEnd coast_end = predict_trajectory_end(system, coast);
    const UniverseTime end = burn != nullptr ? burn->time : get_search_end(system, coast);
    if (!coast.is_landed) {
      if (const auto leg = find_entry_leg(system, coast, std::min(end, coast_end.time))) return leg;
    }
    if (end < coast_end.time) break;
    if (coast_end.kind != TrajectoryEnd::Kind::kEscape) return std::nullopt;
    coast = continue_around_parent(system, coast, coast_end.time);
  }
  if (burn == nullptr) return std::nullopt;
  const auto [position, velocity] = propagate(system, coast, burn->time);
  return make_motion(coast.body, burn->time, {position, velocity + burn->delta_v_m_s});
}

}  // namespace

StatusOr<std::vector<Motion>> plan_flight(const SolarSystem& system, const Motion& motion,
                                          std::span<const Burn> burns, size_t max_leg_count) {
  SUBSPACE_RETURN_IF_ERROR(validate_motion(system, motion));
  UniverseTime previous_time = motion.epoch;
  for (const Burn& burn : burns) {
    if (burn.time <= previous_time || burn.time > kMaxUniverseTime ||
        !(norm(burn.delta_v_m_s) <= kMaxSpeedMS)) {
      return absl::InvalidArgumentError(fmt::format(
          "a burn has time {} and delta_v_m_s {}; the time must be after {}, and the limit is {}",
          burn.time.value, norm(burn.delta_v_m_s), previous_time.value, kMaxSpeedMS));
    }
    previous_time = burn.time;
  }
  std::vector<Motion> legs;
  while (legs.size() < max_leg_count) {
    const Burn* burn = burns.empty() ? nullptr : &burns.front();
    const std::optional<Motion> leg =
        find_next_leg(system, legs.empty() ? motion : legs.back(), burn);
    if (!leg || !validate_motion(system, *leg).ok()) break;
    if (burn != nullptr && leg->epoch == burn->time) burns = burns.subspan(1);
    legs.push_back(*leg);
  }
  if (burns.empty()) return legs;
  return absl::InvalidArgumentError(
      legs.size() == max_leg_count
          ? fmt::format("the burn at time {} needs more than max_leg_count {} legs",
                        burns.front().time.value, max_leg_count)
          : fmt::format("the vessel has crashed or has no valid state at the burn at time {}",
                        burns.front().time.value));
}

std::optional<Burn> find_circularization_burn(const SolarSystem& system, const Motion& motion) {
  if (motion.is_landed) return std::nullopt;
  const Body& body = system.get_body(motion.body);
  const double elapsed_s = make_conic(body, motion).get_time_to_periapsis();
  if (!(elapsed_s < kMaxCoastSeconds)) return std::nullopt;
  const UniverseTime time =
      motion.epoch + Milliseconds(static_cast<int64_t>(elapsed_s * 1e3)) + 1ms;
  if (predict_trajectory_end(system, motion).time <= time) return std::nullopt;
  const auto [position, velocity] = propagate(system, motion, time);
  const Vector3 horizontal = cross(cross(position, velocity), position);
  const double speed_m_s = std::sqrt(body.mu / norm(position));
  return Burn{time, horizontal * (speed_m_s / norm(horizontal)) - velocity};
}

}  // namespace subspace
