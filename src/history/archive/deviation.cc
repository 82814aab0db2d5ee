#include "history/archive/deviation.h"

#include <algorithm>

#include "orbit/propagation.h"
#include "orbit/written_state.h"

// The interval is covered in steps. Within one step the two Kepler positions, and the segment
// between them, stay above kMinRadiusFraction of the initial radius. Their relative acceleration is
// then at most the gravity gradient 2 mu / r^3 times their separation, and Gronwall's inequality
// bounds the separation by cosh(sqrt(gradient) * step) times its linear extrapolation.

namespace subspace {
namespace {

constexpr int kMaxStepCount = 96;
// sqrt(gradient) * step, and an upper bound on its hyperbolic cosine.
constexpr double kMaxStepAngle = 0.5;
constexpr double kMaxGrowth = 1.13;
// Fractions of the radius. The angle limit lets gravity alone descend by 0.04 in one step.
constexpr double kMaxDescentFraction = 0.06;
constexpr double kMaxSeparationFraction = 0.1;
constexpr double kMinRadiusFraction = 0.8;

bool is_within(const Deviation& deviation, const Deviation& limit) {
  return deviation.position_m <= limit.position_m && deviation.velocity_m_s <= limit.velocity_m_s;
}

// The terms that propagate() adds up.
struct Sample {
  StateVector kepler;
  StateVector thrust_offset;
  Vector3 acceleration;
  // The first time at which the thrust has lapsed, if that is still to come.
  UniverseTime lapse_time = kEndOfTime;
};

Sample take_sample(const SolarSystem& system, const Motion& motion, UniverseTime time) {
  const auto [x, y, z] = motion.thrust_um_s2;
  Sample sample{.kepler = propagate_without_thrust(system, motion, time)};
  if ((x | y | z) == 0 || time - motion.epoch > kThrustDuration) return sample;
  const double elapsed_s = to_seconds(time - motion.epoch);
  sample.acceleration = {x * 1e-6, y * 1e-6, z * 1e-6};
  sample.thrust_offset = {sample.acceleration * (elapsed_s * elapsed_s / 2),
                          sample.acceleration * elapsed_s};
  sample.lapse_time = motion.epoch + kThrustDuration + 1ms;
  return sample;
}

struct Step {
  Milliseconds duration;
  Deviation deviation;
};

std::optional<Step> bound_step(double mu, const Sample& first, const Sample& second,
                               Milliseconds duration) {
  const double radius = norm(first.kepler.position);
  const double min_radius = kMinRadiusFraction * radius;
  const double gradient = 2 * mu / (min_radius * min_radius * min_radius);
  const double descent_rate =
      -dot(first.kepler.position, first.kepler.velocity) / (radius * radius);
  const double max_step_s =
      1 / std::max(std::sqrt(gradient) / kMaxStepAngle, descent_rate / kMaxDescentFraction);
  if (!(max_step_s >= 1e-3)) return std::nullopt;
  if (max_step_s < to_seconds(duration)) {
    duration = Milliseconds(static_cast<int64_t>(max_step_s * 1e3));
  }
  const double step_s = to_seconds(duration);

  Vector3 position = first.kepler.position - second.kepler.position;
  Vector3 velocity = first.kepler.velocity - second.kepler.velocity;
  const double max_separation = kMaxGrowth * (norm(position) + norm(velocity) * step_s);
  if (!(max_separation <= kMaxSeparationFraction * radius)) return std::nullopt;
  const double tidal_acceleration = gradient * max_separation;

  position = position + first.thrust_offset.position - second.thrust_offset.position;
  velocity = velocity + first.thrust_offset.velocity - second.thrust_offset.velocity;
  const Vector3 thrust = first.acceleration - second.acceleration;
  // The norm of a linear function is largest at one end of the step.
  return Step{
      duration,
      {std::max(norm(position), norm(position + velocity * step_s)) +
           (norm(thrust) + tidal_acceleration) * step_s * step_s / 2,
       std::max(norm(velocity), norm(velocity + thrust * step_s)) + tidal_acceleration * step_s}};
}

// After each of its periods `first` repeats, and `second` is shifted along its orbit by the
// difference of the periods. This adds the effect of that shift to a bound over one period.
Deviation extend_over_orbits(double mu, const Conic& first, const Conic& second,
                             const Deviation& one_orbit, double duration_s) {
  constexpr double kPeriodRoundingError = 1e-13;
  const double shift_s = duration_s * (std::abs(second.get_period_s() / first.get_period_s() - 1) +
                                       kPeriodRoundingError);
  const double periapsis = second.get_periapsis();
  const double max_speed = norm(second.get_angular_momentum()) / periapsis;
  const double max_gravity = mu / (periapsis * periapsis);
  return {one_orbit.position_m + max_speed * shift_s,
          one_orbit.velocity_m_s + max_gravity * shift_s};
}

std::optional<Deviation> bound_in_steps(const SolarSystem& system, const Motion& first,
                                        const Motion& second, TimeInterval interval,
                                        const Deviation& limit) {
  Deviation bound;
  UniverseTime time = interval.start;
  for (int step_count = 0; time < interval.end; ++step_count) {
    if (step_count == kMaxStepCount || !is_within(bound, limit)) return std::nullopt;
    const Sample first_sample = take_sample(system, first, time);
    const Sample second_sample = take_sample(system, second, time);
    const UniverseTime end =
        std::min({interval.end, first_sample.lapse_time, second_sample.lapse_time});
    const std::optional<Step> step =
        bound_step(system.get_body(first.body).mu, first_sample, second_sample, end - time);
    if (!step) return std::nullopt;
    bound = {std::max(bound.position_m, step->deviation.position_m),
             std::max(bound.velocity_m_s, step->deviation.velocity_m_s)};
    time = time + step->duration;
  }
  return bound;
}

std::optional<Deviation> bound_in_flight(const SolarSystem& system, const Motion& first,
                                         const Motion& second, TimeInterval interval,
                                         const Deviation& limit) {
  // Short intervals are the common case, and do not need the period.
  const double duration_s = to_seconds(interval.end - interval.start);
  if (duration_s <= 60) return bound_in_steps(system, first, second, interval, limit);

  const Body& body = system.get_body(first.body);
  const Conic first_conic = make_conic(body, first);
  const double first_orbit_s = to_seconds(kThrustDuration) + first_conic.get_period_s() + 1;
  if (!(first_orbit_s < duration_s)) return bound_in_steps(system, first, second, interval, limit);

  interval.end = interval.start + Milliseconds(static_cast<int64_t>(first_orbit_s * 1e3));
  const std::optional<Deviation> one_orbit = bound_in_steps(system, first, second, interval, limit);
  if (!one_orbit) return std::nullopt;
  return extend_over_orbits(body.mu, first_conic, make_conic(body, second), *one_orbit, duration_s);
}

// An upper bound on the norm.
double sum_magnitudes(const Vector3& vector) {
  return std::abs(vector.x) + std::abs(vector.y) + std::abs(vector.z);
}

// Two points of one rotating body have a constant distance and a constant relative speed.
Deviation measure_on_surface(const SolarSystem& system, const Motion& first, const Motion& second) {
  const StateVector first_state = propagate(system, first, UniverseTime());
  const StateVector second_state = propagate(system, second, UniverseTime());
  return {norm(first_state.position - second_state.position),
          norm(first_state.velocity - second_state.velocity)};
}

}  // namespace

std::optional<Deviation> bound_deviation(const SolarSystem& system, const Motion& first,
                                         const Motion& second, TimeInterval interval,
                                         Deviation limit) {
  if (interval.is_empty() || first == second) return Deviation();
  if (first.body != second.body || first.is_landed != second.is_landed ||
      interval.start < std::max(first.epoch, second.epoch)) {
    return std::nullopt;
  }
  const std::optional<Deviation> bound =
      first.is_landed ? measure_on_surface(system, first, second)
                      : bound_in_flight(system, first, second, interval, limit);
  return bound && is_within(*bound, limit) ? bound : std::nullopt;
}

// Both Kepler positions stay within kMaxReach of the radius around the sample's position. Gravity
// is taken as constant there, and its gradient bounds the error.
std::optional<double> bound_brief_distance(const SolarSystem& system, const CoastSample& sample,
                                           const Motion& motion, UniverseTime end) {
  constexpr double kMaxReach = 0.1;
  // Above 2 / (1 - kMaxReach)^3, and so also a bound on gravity relative to that at the radius.
  constexpr double kGradientFactor = 2.8;
  constexpr double kMaxErrorM = 5;
  const auto& [origin, origin_velocity] = sample.state;
  const StateVector state = get_written_state(motion);
  const double gap_s = to_seconds(motion.epoch - sample.time);
  const double step_s = to_seconds(end - motion.epoch);
  const double total_s = gap_s + step_s;

  const double radius = norm(origin);
  const double gravity_per_metre = system.get_body(motion.body).mu / (radius * radius * radius);
  const double gradient = kGradientFactor * gravity_per_metre;
  const double sample_reach =
      (sum_magnitudes(origin_velocity) + gradient * radius * total_s) * total_s;
  const double motion_reach =
      sum_magnitudes(state.position - origin) +
      (sum_magnitudes(state.velocity) + gradient * radius * step_s) * step_s;
  const double error_m =
      gradient * (sample_reach * total_s * total_s + motion_reach * step_s * step_s) / 2;
  if (!(std::max(sample_reach, motion_reach) <= kMaxReach * radius && error_m <= kMaxErrorM))
    return std::nullopt;

  const Vector3 velocity_gain = origin * (-gravity_per_metre * gap_s);
  const Vector3 offset = state.position - origin - (origin_velocity + velocity_gain * 0.5) * gap_s;
  const Vector3 end_offset = offset + (state.velocity - origin_velocity - velocity_gain) * step_s;
  // The norm of a linear function is largest at one end of the step.
  return std::sqrt(std::max(dot(offset, offset), dot(end_offset, end_offset))) +
         sum_magnitudes(to_vector(motion.thrust_um_s2, 1e-6)) * step_s * step_s / 2 + error_m;
}

// Both Kepler positions stay within kMaxReach of the radius around the earlier written position.
// Gravity is taken as constant there, and its gradient bounds the error.
bool prove_brief_deviation(const SolarSystem& system, const Motion& earlier, const Motion& later,
                           UniverseTime end, Deviation limit) {
  constexpr double kMaxReach = 0.01;
  // Above 2 / (1 - kMaxReach)^3, and so also a bound on gravity relative to that at the radius.
  constexpr double kGradientFactor = 2.1;
  if (earlier.is_landed || later.is_landed || earlier.body != later.body ||
      later.epoch < earlier.epoch || end < later.epoch || end - earlier.epoch > kThrustDuration) {
    return false;
  }
  const Body& body = system.get_body(earlier.body);
  const StateVector first = get_written_state(earlier);
  const StateVector second = get_written_state(later);
  const Vector3 first_thrust = to_vector(earlier.thrust_um_s2, 1e-6);
  const Vector3 second_thrust = to_vector(later.thrust_um_s2, 1e-6);
  const double gap_s = to_seconds(later.epoch - earlier.epoch);
  const double step_s = to_seconds(end - later.epoch);
  const double total_s = gap_s + step_s;

  const double radius = norm(first.position);
  const double gravity_per_metre = body.mu / (radius * radius * radius);
  const double gradient = kGradientFactor * gravity_per_metre;
  const double max_speed = norm(first.velocity) + gradient * radius * total_s;
  // Of the Kepler positions, for as long as the deviation is within the limit.
  const double max_separation =
      limit.position_m +
      (sum_magnitudes(first_thrust) + sum_magnitudes(second_thrust)) * total_s * total_s / 2;
  const double reach = max_speed * total_s + max_separation;
  if (reach > kMaxReach * radius || radius - reach <= body.radius_m ||
      radius + reach >= body.sphere_of_influence_m) {
    return false;
  }

  const Vector3 velocity_gain = (first_thrust - first.position * gravity_per_metre) * gap_s;
  const Vector3 position =
      first.position - second.position + (first.velocity + velocity_gain * 0.5) * gap_s;
  const Vector3 velocity = first.velocity - second.velocity + velocity_gain;
  const Vector3 end_velocity = velocity + (first_thrust - second_thrust) * step_s;
  const double velocity_error =
      gradient * (max_speed * gap_s * gap_s / 2 + max_separation * step_s);
  const double max_velocity =
      std::sqrt(std::max(dot(velocity, velocity), dot(end_velocity, end_velocity))) +
      velocity_error;
  return is_within(
      {sum_magnitudes(position) + velocity_error * gap_s + max_velocity * step_s, max_velocity},
      limit);
}

}  // namespace subspace
