#include "view/cache/relative_motion.h"

#include <algorithm>
#include <cmath>

#include "orbit/written_state.h"

namespace subspace {
namespace {

constexpr double kMaxExpirySeconds = 3600;
// Within this time, gravity is so nearly constant that approximate_state() errs by centimetres.
constexpr Milliseconds kMaxExtrapolation = 2s;
constexpr double kMaxExtrapolatedSpeedMS = 50e3;

bool has_thrust(const Motion& motion) {
  return (motion.thrust_um_s2[0] | motion.thrust_um_s2[1] | motion.thrust_um_s2[2]) != 0;
}

// propagate(), at a fifth of the cost for a recent state in flight.
StateVector approximate_state(const SolarSystem& system, const Motion& motion, UniverseTime time) {
  const auto [position, velocity] = get_written_state(motion);
  if (motion.is_landed || std::chrono::abs(time - motion.epoch) > kMaxExtrapolation ||
      dot(velocity, velocity) > kMaxExtrapolatedSpeedMS * kMaxExtrapolatedSpeedMS) {
    return propagate(system, motion, time);
  }
  const double distance_m = norm(position);
  const double elapsed_s = to_seconds(time - motion.epoch);
  const Vector3 gravity =
      position * (-system.get_body(motion.body).mu / (distance_m * distance_m * distance_m));
  const Vector3 delta_v = (gravity + to_vector(motion.thrust_um_s2, 1e-6)) * elapsed_s;
  return StateVector{position + (velocity + delta_v * 0.5) * elapsed_s, velocity + delta_v};
}

}  // namespace

StateVector coast_backward(const SolarSystem& system, Motion motion, UniverseTime time) {
  motion.thrust_um_s2 = {};
  return approximate_state(system, motion, time);
}

MotionSample sample_motion(const SolarSystem& system, const Motion& motion,
                           UniverseTime trajectory_end_time, UniverseTime time) {
  MotionSample sample{time,
                      {motion.body},
                      motion.is_landed,
                      has_thrust(motion) && time <= motion.epoch + kThrustDuration};
  if (time >= trajectory_end_time) {
    sample.location = locate(system, motion, time);
  } else {
    sample.location.state = approximate_state(system, motion, time);
  }
  return sample;
}

MotionSample sample_reference(const SolarSystem& system, const Motion& motion, UniverseTime time) {
  return {time, {motion.body, propagate(system, motion, time)}, motion.is_landed};
}

Motion make_coasting_motion(const SolarSystem& system, const MotionSample& sample) {
  const Body& body = system.get_body(sample.location.body);
  const StateVector& state = sample.location.state;
  if (!sample.is_landed) return make_motion(body.id, sample.time, state);
  return make_landed_motion(body.id, sample.time, to_body_fixed(body, sample.time, state.position));
}

bool is_continuation(const SolarSystem& system, const Motion& previous, const Motion& next,
                     double tolerance_m) {
  if (previous.body != next.body || previous.is_landed != next.is_landed) return false;
  const StateVector expected = next.is_landed ? get_written_state(previous)
                                              : approximate_state(system, previous, next.epoch);
  const Vector3 error = get_written_state(next).position - expected.position;
  return dot(error, error) <= tolerance_m * tolerance_m;
}

// The gradient is greatest at the surface, 2 g / R. Twice that also covers a chord through the
// body.
double get_max_gravity_gradient(const Body& body) {
  return 4 * body.mu / (body.radius_m * body.radius_m * body.radius_m);
}

Separation::Separation(const SolarSystem& system, const MotionSample& first,
                       const MotionSample& second)
    : time_(first.time) {
  if (first.location.is_crashed || second.location.is_crashed ||
      first.location.body != second.location.body) {
    return;
  }
  distance_m_ = norm(first.location.state.position - second.location.state.position);
  if (first.is_landed && second.is_landed) return;
  speed_m_s_ = norm(first.location.state.velocity - second.location.state.velocity);

  const Body& body = system.get_body(first.location.body);
  const double centripetal = body.rotation_rad_s * body.rotation_rad_s * body.radius_m;
  acceleration_m_s2_ =
      static_cast<float>(2 * (body.mu / (body.radius_m * body.radius_m) + centripetal));
  gradient_per_s2_ = first.is_landed || second.is_landed
                         ? std::numeric_limits<float>::max()
                         : static_cast<float>(get_max_gravity_gradient(body));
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
