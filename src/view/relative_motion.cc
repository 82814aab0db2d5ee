#include "view/relative_motion.h"

#include <algorithm>
#include <cmath>

namespace subspace {
namespace {

constexpr double kMaxExpirySeconds = 3600;
constexpr Milliseconds kMaxContinuedAge = 2s;

}  // namespace

MotionSample sample_motion(const SolarSystem& system, const Motion& motion, UniverseTime time) {
  const UniverseTime fate_time = predict_fate(system, motion).time;
  MotionSample sample{time,
                      time < fate_time ? Location{motion.body, propagate(system, motion, time)}
                                       : locate(system, motion, time),
                      motion.is_landed, std::max(fate_time, time)};
  const bool has_thrust = motion.thrust_um_s2 != std::array<int32_t, 3>{};
  if (has_thrust && time <= motion.epoch + kThrustDuration) sample.steady_until = time;
  if (sample.location.is_crashed) sample.steady_until = kEndOfTime;
  return sample;
}

MotionSample sample_reference(const SolarSystem& system, const Motion& motion, UniverseTime time) {
  return {time, {motion.body, propagate(system, motion, time)}, motion.is_landed, kEndOfTime};
}

Motion make_coasting_motion(const SolarSystem& system, const MotionSample& sample) {
  const Body& body = system.get_body(sample.location.body);
  const StateVector& state = sample.location.state;
  if (!sample.is_landed) return make_motion(body.id, sample.time, state);
  return make_landed_motion(body.id, sample.time, to_body_fixed(body, sample.time, state.position));
}

bool is_continuation(const Motion& previous, const Motion& next, UniverseTime time,
                     double tolerance_m) {
  if (previous.body != next.body || previous.is_landed != next.is_landed) return false;
  if (!next.is_landed && time - previous.epoch > kMaxContinuedAge) return false;
  const double step_s = next.is_landed ? 0 : to_seconds(next.epoch - previous.epoch);
  const double age_s = next.is_landed ? 0 : to_seconds(time - next.epoch);
  double error_mm = 0;
  for (size_t axis = 0; axis < 3; ++axis) {
    const auto velocity = static_cast<double>(previous.velocity_um_s[axis]) * 1e-3;
    const double step_mm = static_cast<double>(next.position_mm[axis]) -
                           static_cast<double>(previous.position_mm[axis]);
    const double velocity_change = static_cast<double>(next.velocity_um_s[axis]) * 1e-3 - velocity;
    error_mm += std::abs(step_mm - velocity * step_s + velocity_change * age_s);
  }
  return error_mm <= tolerance_m * 1e3;
}

double get_max_relative_acceleration(const Body& body) {
  const double centripetal = body.rotation_rad_s * body.rotation_rad_s * body.radius_m;
  return 2 * (body.mu / (body.radius_m * body.radius_m) + centripetal);
}

Separation::Separation(const SolarSystem& system, const MotionSample& first,
                       const MotionSample& second, const Vector3& origin)
    : time_(first.time), steady_until_(std::min(first.steady_until, second.steady_until)) {
  if (first.location.is_crashed || second.location.is_crashed ||
      first.location.body != second.location.body) {
    return;
  }
  distance_m_ = norm(origin - second.location.state.position);
  if (first.is_landed && second.is_landed) return;
  motion_distance_m_ = norm(first.location.state.position - second.location.state.position);
  speed_m_s_ = norm(first.location.state.velocity - second.location.state.velocity);

  // Gravity and its gradient are greatest at the surface. Two orbiting vessels differ only by the
  // gradient, which is 2 g / R; twice that also covers a chord through the body.
  const Body& body = system.get_body(first.location.body);
  const double gravity = body.mu / (body.radius_m * body.radius_m);
  acceleration_m_s2_ = static_cast<float>(get_max_relative_acceleration(body));
  gradient_per_s2_ = first.is_landed || second.is_landed
                         ? std::numeric_limits<float>::max()
                         : static_cast<float>(4 * gravity / body.radius_m);
}

UniverseTime Separation::get_coasting_expiry(double margin_m) const {
  if (acceleration_m_s2_ == 0) return kEndOfTime;
  if (margin_m <= 0) return time_;
  const double acceleration =
      std::min<double>(acceleration_m_s2_, gradient_per_s2_ * (motion_distance_m_ + margin_m));
  const double seconds =
      2 * margin_m /
      (speed_m_s_ + std::sqrt(speed_m_s_ * speed_m_s_ + 2 * acceleration * margin_m));
  const Milliseconds duration(static_cast<int64_t>(std::min(seconds, kMaxExpirySeconds) * 1e3));
  return time_ + duration;
}

}  // namespace subspace
