#pragma once

#include <array>
#include <cmath>
#include <cstdint>

#include "orbit/vector.h"

namespace subspace {

// These functions are part of the chunk format: a change to any rounding makes stored chunks decode
// wrongly. That is why they do not call src/orbit, which remains free to change. They accept any
// input.

using FixedVector = std::array<int64_t, 3>;

struct FixedState {
  FixedVector position_mm{};
  FixedVector velocity_um_s{};
};

inline Vector3 to_vector(const FixedVector& components, double unit = 1) {
  return Vector3{static_cast<double>(components[0]), static_cast<double>(components[1]),
                 static_cast<double>(components[2])} *
         unit;
}

inline int64_t round_or_zero(double value) {
  return std::abs(value) < 0x1p62 ? static_cast<int64_t>(value + std::copysign(0.5, value)) : 0;
}

inline FixedVector to_fixed_vector(const Vector3& vector) {
  return {round_or_zero(vector.x), round_or_zero(vector.y), round_or_zero(vector.z)};
}

// The state `elapsed_s` later, under constant thrust and the gravity of `mu` (m^3/s^2).
FixedState predict_state(const FixedState& state, const FixedVector& thrust_um_s2, double mu,
                         double elapsed_s);

// The same without thrust, over any number of orbits.
FixedState predict_coast(const FixedState& state, double mu, double elapsed_s);

}  // namespace subspace
