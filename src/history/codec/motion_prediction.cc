#include "history/codec/motion_prediction.h"

#include <algorithm>
#include <numbers>

#include "orbit/vector.h"

namespace subspace {
namespace {

// Beyond this, one integration step predicts a low orbit no better than the old state does.
constexpr double kMaxPredictionS = 1000;
// Up to this, gravity at the midpoint predicts a low orbit to within the rounding of a state.
constexpr double kMaxMidpointStepS = 0.5;
constexpr int kMaxNewtonStepCount = 12;

Vector3 compute_gravity(const Vector3& position, double mu) {
  const double squared_radius = dot(position, position);
  return position * (-mu / (squared_radius * std::sqrt(squared_radius)));
}

struct SineAndVersine {
  double sine;
  double versine;  // 1 - cosine
};

// A Taylor series and five doublings, accurate to 1e-12 within a turn of zero.
SineAndVersine compute_sine_and_versine(double angle) {
  angle /= 32;
  const double square = angle * angle;
  SineAndVersine result{
      angle * (1 - square / 6 * (1 - square / 20 * (1 - square / 42 * (1 - square / 72)))),
      square / 2 * (1 - square / 12 * (1 - square / 30 * (1 - square / 56 * (1 - square / 90))))};
  for (int count = 0; count < 5; ++count) {
    result = {2 * result.sine * (1 - result.versine), 2 * result.sine * result.sine};
  }
  return result;
}

}  // namespace

// One midpoint or fourth-order Runge-Kutta-Nystrom step.
[[gnu::flatten]] FixedState predict_state(const FixedState& state, const FixedVector& thrust_um_s2,
                                          double mu, double elapsed_s) {
  if (elapsed_s <= 0 || elapsed_s > kMaxPredictionS) return state;
  const Vector3 position = to_vector(state.position_mm, 1e-3);
  const Vector3 velocity = to_vector(state.velocity_um_s, 1e-6);
  const Vector3 thrust = to_vector(thrust_um_s2, 1e-6);
  const auto move_for = [&](double step_s, const Vector3& acceleration) {
    return position + (velocity + acceleration * (step_s / 2)) * step_s;
  };
  if (elapsed_s <= kMaxMidpointStepS) {
    const Vector3 acceleration =
        compute_gravity(position + velocity * (elapsed_s / 2), mu) + thrust;
    return {to_fixed_vector(move_for(elapsed_s, acceleration) * 1e3),
            to_fixed_vector((velocity + acceleration * elapsed_s) * 1e6)};
  }
  const Vector3 start = compute_gravity(position, mu);
  const Vector3 middle = compute_gravity(move_for(elapsed_s / 2, start), mu);
  const Vector3 end = compute_gravity(move_for(elapsed_s, middle), mu);
  const Vector3 mean_gravity = (start + middle * 4 + end) * (1.0 / 6);
  return {to_fixed_vector(move_for(elapsed_s, (start + middle * 2) * (1.0 / 3) + thrust) * 1e3),
          to_fixed_vector((velocity + (mean_gravity + thrust) * elapsed_s) * 1e6)};
}

// Newton's method on Kepler's equation for the change of the eccentric anomaly.
FixedState predict_coast(const FixedState& state, double mu, double elapsed_s) {
  const Vector3 position = to_vector(state.position_mm, 1e-3);
  const Vector3 velocity = to_vector(state.velocity_um_s, 1e-6);
  const double radius = std::sqrt(dot(position, position));
  const double axis = 1 / (2 / radius - dot(velocity, velocity) / mu);
  if (!(axis > 0)) return predict_state(state, {}, mu, elapsed_s);
  const double rate = std::sqrt(mu / axis) / axis;
  const double mean_change = std::remainder(rate * elapsed_s, 2 * std::numbers::pi);
  const double cosine_term = 1 - radius / axis;
  const double sine_term = dot(position, velocity) / (rate * axis * axis);

  double change = mean_change;
  for (int count = 1;; ++count) {
    const auto [sine, versine] = compute_sine_and_versine(change);
    const double relative_radius = 1 - cosine_term * (1 - versine) + sine_term * sine;
    const double error = change - cosine_term * sine + sine_term * versine - mean_change;
    if (std::abs(error) < 1e-12 || count == kMaxNewtonStepCount) {
      const double f = 1 - axis / radius * versine;
      const double g = (radius / axis * sine + sine_term * versine) / rate;
      const double f_rate = -rate * axis / radius * sine / relative_radius;
      const double g_rate = 1 - versine / relative_radius;
      return {to_fixed_vector((position * f + velocity * g) * 1e3),
              to_fixed_vector((position * f_rate + velocity * g_rate) * 1e6)};
    }
    change -= std::clamp(error / relative_radius, -1.0, 1.0);
  }
}

}  // namespace subspace
