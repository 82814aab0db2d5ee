#include "history/motion_prediction.h"

#include "orbit/vector.h"

namespace subspace {
namespace {

// Beyond this, one integration step predicts a low orbit no better than the old state does.
constexpr double kMaxPredictionS = 1000;
// A burn has a keyframe about every 5 s, so a longer gap means that it has ended.
constexpr double kMaxThrustS = 10;

Vector3 to_vector(const FixedVector& components, double unit) {
  return Vector3{static_cast<double>(components[0]), static_cast<double>(components[1]),
                 static_cast<double>(components[2])} *
         unit;
}

FixedVector to_fixed_vector(const Vector3& vector) {
  const auto round = [](double value) {
    return std::abs(value) < 0x1p62 ? static_cast<int64_t>(value + std::copysign(0.5, value)) : 0;
  };
  return {round(vector.x), round(vector.y), round(vector.z)};
}

Vector3 compute_gravity(const Vector3& position, double mu) {
  const double squared_radius = dot(position, position);
  return position * (-mu / (squared_radius * std::sqrt(squared_radius)));
}

}  // namespace

// One fourth-order Runge-Kutta-Nystrom step.
FixedState predict_state(const FixedState& state, const FixedVector& thrust_um_s2, double mu,
                         double elapsed_s) {
  if (elapsed_s <= 0 || elapsed_s > kMaxPredictionS) return state;
  const Vector3 position = to_vector(state.position_mm, 1e-3);
  const Vector3 velocity = to_vector(state.velocity_um_s, 1e-6);
  const Vector3 thrust = to_vector(thrust_um_s2, elapsed_s <= kMaxThrustS ? 1e-6 : 0);
  const auto move_for = [&](double step_s, const Vector3& acceleration) {
    return position + (velocity + acceleration * (step_s / 2)) * step_s;
  };
  const Vector3 start = compute_gravity(position, mu);
  const Vector3 middle = compute_gravity(move_for(elapsed_s / 2, start), mu);
  const Vector3 end = compute_gravity(move_for(elapsed_s, middle), mu);
  const Vector3 mean_gravity = (start + middle * 4 + end) * (1.0 / 6);
  return {to_fixed_vector(move_for(elapsed_s, (start + middle * 2) * (1.0 / 3) + thrust) * 1e3),
          to_fixed_vector((velocity + (mean_gravity + thrust) * elapsed_s) * 1e6)};
}

FixedVector refine_position(const FixedState& prediction, const FixedVector& actual_velocity_um_s,
                            double elapsed_s) {
  if (elapsed_s > kMaxPredictionS) return prediction.position_mm;
  const Vector3 error_mm_s =
      to_vector(actual_velocity_um_s, 1e-3) - to_vector(prediction.velocity_um_s, 1e-3);
  return to_fixed_vector(to_vector(prediction.position_mm, 1) + error_mm_s * (elapsed_s / 2));
}

}  // namespace subspace
