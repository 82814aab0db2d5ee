#include "history/codec/burn_predictor.h"

namespace subspace {
namespace {

// The weight of each prediction error in each later estimate. They minimize the size of recorded
// flights; journal/measurements/history-growth.md has the method.
constexpr double kMeanToPositionGain = 1.4;
constexpr double kMeanToThrustGain = 0.6;
constexpr double kChangeToThrustGain = 0.3;
constexpr double kThrustToTrendGain = 0.35;
constexpr double kMeanToJerkGain = 1.5;
constexpr double kChangeToJerkGain = 0.5;
constexpr double kThrustToJerkGain = 0.5;
constexpr double kTurnToJerkGain = 1.0;

}  // namespace

BurnPredictor::BurnPredictor(const ThrustTrend& trend, const FixedVector& last_thrust_um_s2,
                             const FixedState& baseline, double elapsed_s, int64_t step_count)
    : baseline_(baseline),
      elapsed_s_(elapsed_s),
      dropped_s_(elapsed_s - elapsed_s / static_cast<double>(step_count)),
      position_per_change_(dropped_s_ * dropped_s_ * dropped_s_ / elapsed_s * (-1e-3 / 12)),
      last_thrust_(to_vector(last_thrust_um_s2)),
      change_(to_vector(trend.jerk_um_s3, elapsed_s)),
      mean_thrust_(to_vector(trend.thrust_um_s2) + change_ * 0.5) {}

FixedVector BurnPredictor::predict_velocity() const {
  return to_fixed_vector(to_vector(baseline_.velocity_um_s) +
                         (mean_thrust_ - last_thrust_) * dropped_s_);
}

FixedVector BurnPredictor::predict_position(const FixedVector& actual_velocity_um_s) {
  const Vector3 velocity_gain =
      to_vector(actual_velocity_um_s) - to_vector(baseline_.velocity_um_s);
  mean_error_ = last_thrust_ + velocity_gain * (1 / dropped_s_) - mean_thrust_;
  position_mm_ = to_vector(baseline_.position_mm) + velocity_gain * (dropped_s_ * 0.5e-3) +
                 (change_ + mean_error_ * kMeanToPositionGain) * position_per_change_;
  return to_fixed_vector(position_mm_);
}

FixedVector BurnPredictor::predict_thrust(const FixedVector& actual_position_mm) {
  // An error of a few millimetres is mostly rounding, which a short interval would amplify.
  constexpr double kRoundingVarianceMm2 = 8;
  const Vector3 error_mm = to_vector(actual_position_mm) - position_mm_;
  const double weight = dot(error_mm, error_mm) / (dot(error_mm, error_mm) + kRoundingVarianceMm2);
  change_error_ = error_mm * (weight / position_per_change_);
  end_thrust_ = mean_thrust_ + change_ * 0.5 + mean_error_ * (1 + kMeanToThrustGain) +
                change_error_ * kChangeToThrustGain;
  return to_fixed_vector(end_thrust_);
}

ThrustTrend BurnPredictor::update_trend(const FixedVector& actual_thrust_um_s2) const {
  const Vector3 thrust_error = to_vector(actual_thrust_um_s2) - end_thrust_;
  const Vector3 thrust = end_thrust_ + thrust_error * kThrustToTrendGain;
  const Vector3 change = change_ + mean_error_ * kMeanToJerkGain +
                         change_error_ * kChangeToJerkGain + thrust_error * kThrustToJerkGain;
  // When the thrust turns, its change turns with it, toward the opposite of the thrust.
  const double squared_angle =
      dot(change, change) / (dot(thrust, thrust) + dot(change, change) + 1);
  const Vector3 next_change = change - thrust * (squared_angle * kTurnToJerkGain);
  return {to_fixed_vector(thrust), to_fixed_vector(next_change * (1 / elapsed_s_))};
}

}  // namespace subspace
