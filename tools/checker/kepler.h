#pragma once

#include <cmath>
#include <optional>

// Two-body motion in universal variables. Units are metres and seconds.

namespace subspace::checker {

struct Vector {
  double dot(const Vector& other) const { return x * other.x + y * other.y + z * other.z; }
  double get_length() const { return std::sqrt(dot(*this)); }
  Vector operator+(const Vector& other) const { return {x + other.x, y + other.y, z + other.z}; }
  Vector operator-(const Vector& other) const { return {x - other.x, y - other.y, z - other.z}; }
  Vector operator*(double factor) const { return {x * factor, y * factor, z * factor}; }

  double x = 0;
  double y = 0;
  double z = 0;
};

Vector rotate_about_z(const Vector& vector, double angle);

struct StateVector {
  Vector position;
  Vector velocity;
};

class Conic {
 public:
  Conic(const StateVector& state, double mu);

  double get_periapsis() const { return periapsis_; }
  // Infinite unless the conic is an ellipse.
  double get_apoapsis() const;
  const Vector& get_momentum() const { return momentum_; }

  // Requires `seconds` >= 0.
  StateVector propagate(double seconds) const;
  // Seconds until the distance is at most `radius` and not increasing.
  std::optional<double> find_descent(double radius) const;
  // Seconds until the distance is at least `radius` and not decreasing.
  std::optional<double> find_ascent(double radius) const;

 private:
  double get_period() const;
  double solve_anomaly(double scaled_time) const;
  double get_seconds_from_periapsis(double anomaly) const;
  // Negative before the periapsis.
  double get_seconds_since_periapsis() const;
  double get_seconds_from_periapsis_to(double radius) const;

  StateVector state_;
  double sqrt_mu_;
  double distance_;
  // position . velocity / sqrt(mu)
  double sigma_;
  // The reciprocal of the semi-major axis.
  double alpha_;
  Vector momentum_;
  double eccentricity_;
  double periapsis_;
};

}  // namespace subspace::checker
