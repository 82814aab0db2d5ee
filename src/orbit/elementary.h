#pragma once

#include <cmath>
#include <numbers>

#include "orbit/vector.h"

// Transcendental functions built from correctly rounded operations. Those of libm differ in the
// last bit between versions and between CPUs, which would make replicas diverge.

namespace subspace {

inline constexpr double kTwoPi = 2 * std::numbers::pi;

// The Stumpff functions: c_k(z) is the sum over i of (-z)^i / (k + 2i)!.
struct Stumpff {
  double c0;
  double c1;
  double c2;
  double c3;
};

// `z` must be finite.
inline Stumpff compute_stumpff(double z) {
  int quartering_count = 0;
  for (; std::abs(z) > 0.1; z *= 0.25) ++quartering_count;
  // Grouped in pairs to shorten the dependency chain. The first omitted term is below 2e-17.
  const double z2 = z * z;
  double c2 = (1. / 2 - z * (1. / 24)) +
              z2 * ((1. / 720 - z * (1. / 40320)) + z2 * (1. / 3628800 - z * (1. / 479001600)));
  double c3 = (1. / 6 - z * (1. / 120)) +
              z2 * ((1. / 5040 - z * (1. / 362880)) + z2 * (1. / 39916800 - z * (1. / 6227020800)));
  for (; quartering_count > 0; --quartering_count, z *= 4) {
    const double c1 = 1 - z * c3;
    c3 = (c2 + (1 - z * c2) * c3) * 0.25;
    c2 = c1 * c1 * 0.5;
  }
  return {1 - z * c2, 1 - z * c3, c2, c3};
}

struct Rotation {
  double cosine;
  double sine;
};

inline Rotation make_rotation(double turns) {
  const double angle = kTwoPi * (turns - std::floor(turns + 0.5));
  const Stumpff stumpff = compute_stumpff(angle * angle);
  return {stumpff.c0, angle * stumpff.c1};
}

inline Vector3 rotate_about_z(const Vector3& vector, Rotation rotation) {
  return {vector.x * rotation.cosine - vector.y * rotation.sine,
          vector.x * rotation.sine + vector.y * rotation.cosine, vector.z};
}

double compute_atan2(double y, double x);
double compute_asinh(double x);

}  // namespace subspace
