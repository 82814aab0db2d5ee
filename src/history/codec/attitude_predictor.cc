#include "history/codec/attitude_predictor.h"

#include <algorithm>

namespace subspace {
namespace {

constexpr double kUnitLength = 32767;
constexpr double kAttitudeGain = 0.7;
constexpr double kRateGain = 0.3;

struct Quaternion {
  Vector3 vector;
  double scalar;
};

Quaternion to_quaternion(const FixedQuaternion& components) {
  const auto [x, y, z, w] = components;
  return {to_vector({x, y, z}, 1 / kUnitLength), static_cast<double>(w) * (1 / kUnitLength)};
}

// The result is normalized.
FixedQuaternion add_scaled(const Quaternion& base, const Quaternion& offset, double factor) {
  const Vector3 vector = base.vector + offset.vector * factor;
  const double scalar = base.scalar + offset.scalar * factor;
  const double scale = kUnitLength / std::sqrt(dot(vector, vector) + scalar * scalar);
  const auto [x, y, z] = to_fixed_vector(vector * scale);
  return {x, y, z, round_or_zero(scalar * scale)};
}

}  // namespace

void AttitudeTrend::advance_by(double elapsed_s) {
  const Quaternion start = to_quaternion(attitude);
  const Vector3 rate = to_vector(angular_velocity_urad_s, 1e-6);
  attitude =
      add_scaled(start, {rate * start.scalar + cross(rate, start.vector), -dot(rate, start.vector)},
                 elapsed_s / 2);
}

void AttitudeTrend::correct_toward(const FixedQuaternion& actual, double elapsed_s) {
  const Quaternion from = to_quaternion(attitude);
  const Quaternion to = to_quaternion(actual);
  const Vector3 error_rad =
      (to.vector * from.scalar - from.vector * to.scalar + cross(from.vector, to.vector)) * 2;
  angular_velocity_urad_s =
      to_fixed_vector(to_vector(angular_velocity_urad_s) +
                      error_rad * (1e6 * kRateGain / std::max(elapsed_s, 1.0)));
  attitude = add_scaled(from, {to.vector - from.vector, to.scalar - from.scalar}, kAttitudeGain);
}

int64_t complete_unit_quaternion(const FixedVector& other_components, int64_t estimate) {
  if (std::abs(static_cast<double>(estimate)) < kUnitLength / 3) return estimate;
  const Vector3 others = to_vector(other_components);
  const auto magnitude = static_cast<int64_t>(
      std::sqrt(std::max(kUnitLength * kUnitLength - dot(others, others), 0.0)));
  return estimate < 0 ? -magnitude : magnitude;
}

}  // namespace subspace
