#include "checker/kepler.h"

#include <algorithm>
#include <limits>
#include <numbers>

namespace subspace::checker {
namespace {

constexpr double kTwoPi = 2 * std::numbers::pi;

struct UniversalFunctions {
  double u0, u1, u2, u3;
};

UniversalFunctions compute_universal_functions(double anomaly, double alpha) {
  const double z = alpha * anomaly * anomaly;
  double c = 0;
  double s = 0;
  if (std::abs(z) < 0.25) {
    // The closed forms of the Stumpff functions cancel near zero.
    double term = 0.5;
    for (int order = 3; order < 20; order += 2) {
      c += term;
      s += term / order;
      term *= -z / (order * (order + 1));
    }
  } else {
    const double root = std::sqrt(std::abs(z));
    c = (1 - (z > 0 ? std::cos(root) : std::cosh(root))) / z;
    s = (root - (z > 0 ? std::sin(root) : std::sinh(root))) / (z * root);
  }
  return {1 - z * c, anomaly * (1 - z * s), anomaly * anomaly * c, anomaly * anomaly * anomaly * s};
}

}  // namespace

Vector rotate_about_z(const Vector& vector, double angle) {
  const double cosine = std::cos(angle);
  const double sine = std::sin(angle);
  return {vector.x * cosine - vector.y * sine, vector.x * sine + vector.y * cosine, vector.z};
}

Conic::Conic(const StateVector& state, double mu)
    : state_(state),
      sqrt_mu_(std::sqrt(mu)),
      distance_(state.position.get_length()),
      sigma_(state.position.dot(state.velocity) / sqrt_mu_),
      alpha_(2 / distance_ - state.velocity.dot(state.velocity) / mu) {
  const auto& [r, v] = state;
  momentum_ = {r.y * v.z - r.z * v.y, r.z * v.x - r.x * v.z, r.x * v.y - r.y * v.x};
  eccentricity_ = (r * (1 / distance_ - alpha_) - v * (sigma_ / sqrt_mu_)).get_length();
  periapsis_ = momentum_.dot(momentum_) / (mu * (1 + eccentricity_));
}

double Conic::get_apoapsis() const {
  return alpha_ > 0 ? 2 / alpha_ - periapsis_ : std::numeric_limits<double>::infinity();
}

double Conic::get_period() const { return kTwoPi / (sqrt_mu_ * alpha_ * std::sqrt(alpha_)); }

// Newton's method, with a bisection whenever a step leaves the bracket or converges slowly.
double Conic::solve_anomaly(double scaled_time) const {
  const auto compute_error = [&](const UniversalFunctions& u) {
    return distance_ * u.u1 + sigma_ * u.u2 + u.u3 - scaled_time;
  };
  double low = 0;
  double high = alpha_ > 0 ? kTwoPi / std::sqrt(alpha_) : 1;
  while (alpha_ <= 0 && compute_error(compute_universal_functions(high, alpha_)) < 0) {
    low = high;
    high *= 2;
  }
  double anomaly = std::clamp(scaled_time * alpha_, low, high);
  double previous_step = high - low;
  for (int iteration = 0; iteration < 200; ++iteration) {
    const UniversalFunctions u = compute_universal_functions(anomaly, alpha_);
    const double error = compute_error(u);
    (error < 0 ? low : high) = anomaly;
    double step = -error / (distance_ * u.u0 + sigma_ * u.u1 + u.u2);
    if (std::abs(step) <= 1e-13 * anomaly) return anomaly + step;
    const bool is_converging = std::abs(2 * step) <= std::abs(previous_step) &&
                               anomaly + step > low && anomaly + step < high;
    if (!is_converging) step = (low + high) / 2 - anomaly;
    anomaly += step;
    previous_step = step;
  }
  return anomaly;
}

StateVector Conic::propagate(double seconds) const {
  if (alpha_ > 0) seconds = std::fmod(seconds, get_period());
  const UniversalFunctions u =
      compute_universal_functions(solve_anomaly(sqrt_mu_ * seconds), alpha_);
  const double distance = distance_ * u.u0 + sigma_ * u.u1 + u.u2;
  const auto& [position, velocity] = state_;
  return {
      position * (1 - u.u2 / distance_) +
          velocity * ((distance_ * u.u1 + sigma_ * u.u2) / sqrt_mu_),
      position * (-sqrt_mu_ * u.u1 / (distance * distance_)) + velocity * (1 - u.u2 / distance)};
}

double Conic::get_seconds_from_periapsis(double anomaly) const {
  const UniversalFunctions u = compute_universal_functions(anomaly, alpha_);
  return (periapsis_ * u.u1 + u.u3) / sqrt_mu_;
}

double Conic::get_seconds_since_periapsis() const {
  const double root = std::sqrt(std::abs(alpha_));
  double anomaly = sigma_;
  if (alpha_ > 0) anomaly = std::atan2(sigma_ * root, 1 - alpha_ * distance_) / root;
  if (alpha_ < 0) anomaly = std::asinh(sigma_ * root / eccentricity_) / root;
  return get_seconds_from_periapsis(anomaly);
}

double Conic::get_seconds_from_periapsis_to(double radius) const {
  if (radius <= periapsis_) return 0;
  const double root = std::sqrt(std::abs(alpha_));
  double half_anomaly = std::sqrt((radius - periapsis_) / (2 * eccentricity_));
  if (alpha_ > 0) half_anomaly = std::asin(std::min(half_anomaly * root, 1.0)) / root;
  if (alpha_ < 0) half_anomaly = std::asinh(half_anomaly * root) / root;
  return get_seconds_from_periapsis(2 * half_anomaly);
}

std::optional<double> Conic::find_descent(double radius) const {
  if (distance_ <= radius && sigma_ <= 0) return 0;
  if (periapsis_ > radius || (alpha_ <= 0 && sigma_ > 0)) return std::nullopt;
  const double elapsed = get_seconds_since_periapsis();
  const double next_periapsis = elapsed > 0 ? get_period() - elapsed : -elapsed;
  return std::max(next_periapsis - get_seconds_from_periapsis_to(radius), 0.0);
}

std::optional<double> Conic::find_ascent(double radius) const {
  if (distance_ >= radius && sigma_ >= 0) return 0;
  if (get_apoapsis() < radius) return std::nullopt;
  return std::max(get_seconds_from_periapsis_to(radius) - get_seconds_since_periapsis(), 0.0);
}

}  // namespace subspace::checker
