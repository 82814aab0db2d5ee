#include "orbit/conic.h"

#include <algorithm>
#include <limits>

#include "orbit/elementary.h"

// The universal anomaly s satisfies ds/dt = 1/r. With G_k(s) = s^k c_k(beta s^2):
//   t = r0 G1 + eta G2 + mu G3
//   r = r0 G0 + eta G1 + mu G2

namespace subspace {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();
// A radial orbit passes through the centre, where the speed is unbounded.
constexpr double kMinRadiusM = 1e-3;
// The final correction is first-order, so the remaining relative error is the square of this.
constexpr double kAnomalyTolerance = 1e-9;
// No valid state reaches this hyperbolic anomaly, and the G functions are still finite there.
constexpr double kMaxHyperbolicAnomaly = 200;
constexpr int kMaxIterationCount = 128;

struct GFunctions {
  double g0;
  double g1;
  double g2;
  double g3;
};

inline GFunctions compute_g_functions(double beta, double anomaly) {
  const double square = anomaly * anomaly;
  const Stumpff stumpff = compute_stumpff(beta * square);
  return {stumpff.c0, anomaly * stumpff.c1, square * stumpff.c2, square * anomaly * stumpff.c3};
}

// Kepler's equation for a positive elapsed time.
struct KeplerEquation {
  // Inverts the Taylor series of t(s), which for a few seconds of flight is within the tolerance.
  // Otherwise the estimate is capped, so that the G functions of a hyperbola cannot overflow.
  double estimate_anomaly() const {
    const double inverse_radius = 1 / radius;
    const double linear = elapsed_s * inverse_radius;
    const double quadratic = 0.5 * eta * inverse_radius * linear;
    const double cubic = (mu * inverse_radius - beta) * linear * linear * (1. / 6);
    if (std::abs(quadratic) + std::abs(cubic) < 0.2) {
      return linear * (1 - quadratic + 2 * quadratic * quadratic - cubic);
    }
    return std::min(linear, (beta > 0 ? 3 : 1) / std::sqrt(std::abs(beta)));
  }

  // Laguerre's method, which falls back to bisection when a step leaves the bracket.
  GFunctions solve() const {
    double lower = 0;
    double upper = kInfinity;
    double anomaly = estimate_anomaly();
    for (int iteration = 1;; ++iteration) {
      const GFunctions g = compute_g_functions(beta, anomaly);
      const double residual = radius * g.g1 + eta * g.g2 + mu * g.g3 - elapsed_s;
      const double slope = std::max(radius * g.g0 + eta * g.g1 + mu * g.g2, kMinRadiusM);
      if (std::abs(residual) <= kAnomalyTolerance * anomaly * slope) {
        const double step = -residual / slope;
        return {g.g0 - beta * g.g1 * step, g.g1 + g.g0 * step, g.g2 + g.g1 * step,
                g.g3 + g.g2 * step};
      }
      if (iteration == 1 && beta < 0) upper = kMaxHyperbolicAnomaly / std::sqrt(-beta);
      (residual < 0 ? lower : upper) = anomaly;
      if (upper - lower <= 1e-15 * lower || iteration == kMaxIterationCount) return g;

      const double curvature = eta * g.g0 + (mu - beta * radius) * g.g1;
      const double root = std::sqrt(std::abs(16 * slope * slope - 20 * residual * curvature));
      const double next = std::min(anomaly - 5 * residual / (slope + root), 2 * anomaly);
      anomaly = lower < next && next < upper ? next : (lower + std::min(upper, 3 * anomaly)) / 2;
    }
  }

  double mu;
  double radius;
  double eta;
  double beta;
  double elapsed_s;
};

}  // namespace

Conic::Conic(double mu, const StateVector& initial_state)
    : initial_(initial_state),
      mu_(mu),
      radius_(std::max(norm(initial_state.position), kMinRadiusM)),
      eta_(dot(initial_state.position, initial_state.velocity)),
      beta_(2 * mu / radius_ - dot(initial_state.velocity, initial_state.velocity)) {}

StateVector Conic::propagate(double elapsed_s) const {
  if (elapsed_s == 0) return initial_;
  // Going back in time is going forward with the velocity reversed.
  const double direction = elapsed_s < 0 ? -1 : 1;
  const GFunctions g =
      KeplerEquation{mu_, radius_, direction * eta_, beta_, direction * elapsed_s}.solve();
  const double g1 = direction * g.g1;
  const double inverse_radius = 1 / std::max(radius_ * g.g0 + eta_ * g1 + mu_ * g.g2, kMinRadiusM);
  const double potential = mu_ / radius_;
  const auto& [position, velocity] = initial_;
  return {
      position * (1 - potential * g.g2) + velocity * (radius_ * g1 + eta_ * g.g2),
      position * (-potential * g1 * inverse_radius) + velocity * (1 - mu_ * g.g2 * inverse_radius)};
}

bool Conic::exceeds_half_period(double elapsed_s) const {
  const double limit = std::numbers::pi * mu_;
  return beta_ * beta_ * beta_ * elapsed_s * elapsed_s > limit * limit;
}

std::optional<double> Conic::find_descent_time(double radius) const {
  if (radius_ <= radius && eta_ <= 0) return 0;
  if (beta_ <= 0 && eta_ >= 0) return std::nullopt;
  const double squared_eta = get_squared_eta(radius);
  if (squared_eta < 0 && radius_ > radius) return std::nullopt;

  const double start = get_time_since_periapsis(radius_, eta_);
  // An orbit that stays inside `radius` starts to descend at its apoapsis.
  if (squared_eta <= 0 && radius_ <= radius) return std::max(get_period_s() / 2 - start, 0.);
  const double crossing = get_time_since_periapsis(radius, std::sqrt(squared_eta));
  return std::max((eta_ < 0 ? 0 : get_period_s()) - crossing - start, 0.);
}

std::optional<double> Conic::find_ascent_time(double radius) const {
  if (radius_ >= radius && eta_ >= 0) return 0;
  const double squared_eta = get_squared_eta(radius);
  if (squared_eta < 0 && radius_ < radius) return std::nullopt;

  // An orbit that stays outside `radius` starts to ascend at its periapsis.
  const double crossing =
      squared_eta < 0 ? 0 : get_time_since_periapsis(radius, std::sqrt(squared_eta));
  return std::max(crossing - get_time_since_periapsis(radius_, eta_), 0.);
}

double Conic::get_time_to_periapsis() const {
  const double elapsed_s = get_time_since_periapsis(radius_, eta_);
  return elapsed_s <= 0 ? -elapsed_s : get_period_s() - elapsed_s;
}

Vector3 Conic::get_eccentricity_vector() const {
  return cross(initial_.velocity, get_angular_momentum()) * (1 / mu_) -
         initial_.position * (1 / radius_);
}

double Conic::get_periapsis() const {
  const Vector3 momentum = get_angular_momentum();
  return dot(momentum, momentum) / (mu_ * (1 + norm(get_eccentricity_vector())));
}

double Conic::get_apoapsis() const {
  return beta_ > 0 ? 2 * mu_ / beta_ - get_periapsis() : kInfinity;
}

double Conic::get_period_s() const {
  return beta_ > 0 ? kTwoPi * mu_ / (beta_ * std::sqrt(beta_)) : kInfinity;
}

// The square of position . velocity at `radius`. It is negative if the orbit never gets there.
double Conic::get_squared_eta(double radius) const {
  // The general form cancels on a nearly circular orbit, and this one far from the written state.
  if (std::abs(radius - radius_) < radius / 8)
    return eta_ * eta_ + (radius - radius_) * (2 * mu_ - beta_ * (radius + radius_));
  const Vector3 momentum = get_angular_momentum();
  return radius * (2 * mu_ - beta_ * radius) - dot(momentum, momentum);
}

double Conic::get_time_since_periapsis(double radius, double eta) const {
  const double root = std::sqrt(std::abs(beta_));
  double anomaly = eta / mu_;
  if (beta_ > 0) {
    anomaly = compute_atan2(eta * root, mu_ - beta_ * radius) / root;
  } else if (beta_ < 0) {
    anomaly = compute_asinh(anomaly * root / norm(get_eccentricity_vector())) / root;
  }
  const GFunctions g = compute_g_functions(beta_, anomaly);
  return get_periapsis() * g.g1 + mu_ * g.g3;
}

}  // namespace subspace
