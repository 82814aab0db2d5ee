#include "index/sampled_arc.h"

#include <algorithm>
#include <cmath>

#include "orbit/written_state.h"

namespace subspace {
namespace {

// Relative to a distance. It covers the rounding of the propagation and of the elements.
constexpr double kRounding = 1e-8;
// Below this squared sine between position and velocity, rounding dominates the orbital plane.
constexpr double kMinSineSquared = 1e-6;

}  // namespace

SampledArc::SampledArc(const PreparedTube& tube, TimeInterval interval) : mu_(tube.get_body().mu) {
  const Milliseconds duration = interval.end - interval.start;
  const UniverseTime middle_time = interval.start + duration / 2;
  const MotionBounds bounds = tube.compute_bounds(tube.get_state(middle_time));
  is_bounded_ = !tube.get_tube().reference.is_landed &&
                bounds.horizon_s >= to_seconds(interval.end - middle_time);
  if (!is_bounded_) return;
  for (int index = 0; index <= kStepCount; ++index) {
    positions_[index] = tube.get_state(interval.start + duration * index / kStepCount).position;
    distances_m_[index] = norm(positions_[index]);
  }
  const double step_s = to_seconds(duration / kStepCount + 1ms);
  const double deviation_m = bounds.max_acceleration * step_s * step_s / 8;
  const double rounding_m = kRounding * std::ranges::max(distances_m_);
  position_error_m_ = deviation_m + rounding_m;
  // The second derivative of the distance is gravity * eccentricity * cos(true anomaly).
  distance_error_m_ = deviation_m * norm(tube.get_conic().get_eccentricity_vector()) + rounding_m;
}

// Every point r of a conic lies in its plane, and satisfies |r| + e . r = semi-latus rectum.
bool SampledArc::may_meet_orbit(const Motion& other, double distance_m) const {
  if (!is_bounded_ || other.is_landed) return true;
  const auto [position, velocity] = get_written_state(other);
  const Vector3 momentum = cross(position, velocity);
  const double momentum_squared = dot(momentum, momentum);
  if (momentum_squared <= kMinSineSquared * dot(position, position) * dot(velocity, velocity))
    return true;
  const Vector3 normal = momentum * (1 / std::sqrt(momentum_squared));
  const Vector3 eccentricity =
      cross(velocity, momentum) * (1 / mu_) - position * (1 / norm(position));
  const double max_height_m = distance_m + position_error_m_;
  const double max_residual_m = distance_m + distance_error_m_ + norm(eccentricity) * max_height_m;
  const auto compute_residual = [&](int index) {
    return distances_m_[index] + dot(eccentricity, positions_[index]) - momentum_squared / mu_;
  };
  for (int index = 0; index < kStepCount; ++index) {
    const double height_m = dot(normal, positions_[index]);
    const double climb_m = dot(normal, positions_[index + 1]) - height_m;
    if (std::abs(height_m + climb_m / 2) > max_height_m + std::abs(climb_m) / 2) continue;
    // The residuals at both ends of the part of this step that is near the plane.
    const double residual_m = compute_residual(index);
    const double slope_m = compute_residual(index + 1) - residual_m;
    const auto interpolate_residual = [&](double sign) {
      const double fraction = climb_m == 0 ? sign : (sign * max_height_m - height_m) / climb_m;
      return residual_m + slope_m * std::clamp(fraction, 0., 1.);
    };
    const auto [low_m, high_m] = std::minmax({interpolate_residual(-1), interpolate_residual(1)});
    if (low_m <= max_residual_m && high_m >= -max_residual_m) return true;
  }
  return false;
}

}  // namespace subspace
