#pragma once

#include <optional>

#include "orbit/vector.h"

namespace subspace {

// Two-body motion in universal variables: one formulation for elliptic, parabolic, hyperbolic and
// radial orbits. Units are metres and seconds, and times are relative to the initial state.
class Conic {
 public:
  Conic(double mu, const StateVector& initial_state);

  // On an ellipse, |elapsed_s| must not exceed the period.
  StateVector propagate(double elapsed_s) const;
  bool exceeds_half_period(double elapsed_s) const;

  // The first time at which the distance from the centre is at most `radius` and not increasing.
  std::optional<double> find_descent_time(double radius) const;
  // The first time at which the distance from the centre is at least `radius` and not decreasing.
  std::optional<double> find_ascent_time(double radius) const;
  // Infinite on an open orbit that has passed it.
  double get_time_to_periapsis() const;

  const StateVector& get_initial_state() const { return initial_; }
  Vector3 get_angular_momentum() const { return cross(initial_.position, initial_.velocity); }
  Vector3 get_eccentricity_vector() const;
  double get_periapsis() const;
  // Infinite unless the orbit is elliptic.
  double get_apoapsis() const;
  double get_period_s() const;

 private:
  double get_squared_eta(double radius) const;
  double get_time_since_periapsis(double radius, double eta) const;

  StateVector initial_;
  double mu_;
  double radius_;
  double eta_;   // position . velocity
  double beta_;  // mu / semi-major axis: positive on an ellipse
};

}  // namespace subspace
