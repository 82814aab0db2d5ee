#include "index/prepared_tube.h"

#include <algorithm>
#include <limits>

namespace subspace {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();
constexpr int kMaxStepCount = 4096;
// Bounds are local: they last while the distance from the centre is above this fraction.
constexpr double kDescentFraction = 0.8;

// The positive root of gap + opening_speed t - acceleration t^2 / 2, without cancellation.
double compute_closing_time(double gap_m, double opening_speed, double acceleration) {
  const double root = std::sqrt(opening_speed * opening_speed + 2 * acceleration * gap_m);
  return opening_speed > 0 ? (root + opening_speed) / acceleration
                           : 2 * gap_m / (root - opening_speed);
}

// A lower bound, in seconds, on the time that the two references need to come `gap_m` closer.
double compute_safe_step(const PreparedTube& first, const StateVector& first_state,
                         const PreparedTube& second, const StateVector& second_state,
                         double gap_m) {
  const MotionBounds first_bounds = first.compute_bounds(first_state);
  const MotionBounds second_bounds = second.compute_bounds(second_state);
  const Vector3 offset = second_state.position - first_state.position;
  const Vector3 velocity = second_state.velocity - first_state.velocity;
  const double opening_speed = dot(offset, velocity) / norm(offset);
  double step_s = compute_closing_time(
      gap_m, opening_speed, first_bounds.max_acceleration + second_bounds.max_acceleration);

  if (!first.get_tube().reference.is_landed && !second.get_tube().reference.is_landed) {
    // Neighbours fall together: their relative acceleration is at most `gradient` times their
    // distance, and for 1 / sqrt(gradient) seconds that distance is below twice its linear bound.
    const double lowest_m = std::min(first_bounds.min_distance_m, second_bounds.min_distance_m);
    const double gradient = 2 * first.get_body().mu / (lowest_m * lowest_m * lowest_m);
    const double duration_s = 1 / std::sqrt(gradient);
    const double tidal = gradient * 2 * (norm(offset) + norm(velocity) * duration_s);
    step_s =
        std::max(step_s, std::min(duration_s, compute_closing_time(gap_m, opening_speed, tidal)));
  }
  return std::min({step_s, first_bounds.horizon_s, second_bounds.horizon_s});
}

}  // namespace

double get_effective_radius(const Tube& tube, UniverseTime time) {
  if (time > tube.reference.epoch + kThrustDuration) return tube.radius_m;
  return tube.radius_m + get_max_thrust_displacement(tube.reference);
}

PreparedTube::PreparedTube(const SolarSystem& system, const Tube& tube)
    : tube_(tube),
      body_(&system.get_body(tube.reference.body)),
      propagator_(system, tube.reference),
      periapsis_m_(tube.reference.is_landed ? 0 : get_conic().get_periapsis()) {}

StateVector PreparedTube::get_state(UniverseTime time) const {
  if (start_state_ && time == tube_.interval.start) return *start_state_;
  return propagator_.get_state_without_thrust(time);
}

MotionBounds PreparedTube::compute_bounds(const StateVector& state) const {
  const double distance_m = norm(state.position);
  if (tube_.reference.is_landed) {
    return {kInfinity, distance_m, body_->rotation_rad_s * body_->rotation_rad_s * distance_m};
  }
  const double lowest_m = std::max(periapsis_m_, kDescentFraction * distance_m);
  const double gravity = body_->mu / (lowest_m * lowest_m);
  if (lowest_m == periapsis_m_) return {kInfinity, lowest_m, gravity};
  const double max_speed = std::sqrt(dot(state.velocity, state.velocity) +
                                     2 * body_->mu * (1 / lowest_m - 1 / distance_m));
  return {(distance_m - lowest_m) / max_speed, lowest_m, gravity};
}

// Conservative advancement: each step is too short for the gap to close, so no crossing is skipped
// however brief it is.
std::optional<UniverseTime> find_first_contact(const PreparedTube& first,
                                               const PreparedTube& second) {
  const Tube& first_tube = first.get_tube();
  const Tube& second_tube = second.get_tube();
  const TimeInterval interval = first_tube.interval.intersect(second_tube.interval);
  if (interval.is_empty() || first_tube.reference.body != second_tube.reference.body)
    return std::nullopt;

  if (first_tube.reference.is_landed && second_tube.reference.is_landed) {
    const double distance_m = norm(first.get_conic().get_initial_state().position -
                                   second.get_conic().get_initial_state().position);
    if (distance_m > first_tube.radius_m + second_tube.radius_m + kContactToleranceM)
      return std::nullopt;
    return interval.start;
  }

  UniverseTime time = interval.start;
  for (int step_count = 0; step_count < kMaxStepCount; ++step_count) {
    const StateVector first_state = first.get_state(time);
    const StateVector second_state = second.get_state(time);
    const double gap_m =
        norm(second_state.position - first_state.position) -
        (get_effective_radius(first_tube, time) + get_effective_radius(second_tube, time));
    if (gap_m <= kContactToleranceM) break;
    // Half of the tolerance absorbs rounding errors, and the other half guarantees progress.
    const double step_s =
        compute_safe_step(first, first_state, second, second_state, gap_m - kContactToleranceM / 2);
    const double step_ms = std::max(1., step_s * 1e3);
    const UniverseTime end = std::min(interval.end, kMaxUniverseTime + 1ms);
    if (step_ms >= static_cast<double>((end - time).count())) return std::nullopt;
    time = time + Milliseconds(static_cast<int64_t>(step_ms));
  }
  return time;
}

}  // namespace subspace
