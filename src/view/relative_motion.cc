#include "view/relative_motion.h"

#include <algorithm>

namespace subspace {
namespace {

constexpr double kMaxExpirySeconds = 3600;

}  // namespace

MotionSample sample_motion(const Motion& motion, const Trajectory& trajectory, UniverseTime time) {
  MotionSample sample{time, trajectory.locate(time), motion.is_landed,
                      std::max(trajectory.get_fate().time, time)};
  const bool has_thrust = motion.thrust_um_s2 != std::array<int32_t, 3>{};
  if (has_thrust && time <= motion.epoch + kThrustDuration) sample.steady_until = time;
  if (sample.location.is_crashed) sample.steady_until = kEndOfTime;
  return sample;
}

Separation::Separation(const SolarSystem& system, const MotionSample& first,
                       const MotionSample& second)
    : time_(first.time), steady_until_(std::min(first.steady_until, second.steady_until)) {
  if (first.location.is_crashed || second.location.is_crashed ||
      first.location.body != second.location.body) {
    return;
  }
  distance_m_ = norm(first.location.state.position - second.location.state.position);
  if (first.is_landed && second.is_landed) return;
  speed_m_s_ = norm(first.location.state.velocity - second.location.state.velocity);

  // Gravity and its gradient are greatest at the surface. Two orbiting vessels differ only by the
  // gradient, which is 2 g / R; twice that also covers a chord through the body.
  const Body& body = system.get_body(first.location.body);
  const double gravity = body.mu / (body.radius_m * body.radius_m);
  const double centripetal = body.rotation_rad_s * body.rotation_rad_s * body.radius_m;
  acceleration_m_s2_ = static_cast<float>(2 * (gravity + centripetal));
  gradient_per_s2_ = first.is_landed || second.is_landed
                         ? std::numeric_limits<float>::max()
                         : static_cast<float>(4 * gravity / body.radius_m);
}

UniverseTime Separation::get_coasting_expiry(double margin_m) const {
  if (acceleration_m_s2_ == 0) return kEndOfTime;
  if (margin_m <= 0) return time_;
  const double acceleration =
      std::min<double>(acceleration_m_s2_, gradient_per_s2_ * (distance_m_ + margin_m));
  const double seconds =
      2 * margin_m /
      (speed_m_s_ + std::sqrt(speed_m_s_ * speed_m_s_ + 2 * acceleration * margin_m));
  const Milliseconds duration(static_cast<int64_t>(std::min(seconds, kMaxExpirySeconds) * 1e3));
  return time_ + duration;
}

}  // namespace subspace
