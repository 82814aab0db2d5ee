#pragma once

#include <array>
#include <cstdint>

namespace subspace {

// These functions are part of the chunk format: a change to any rounding makes stored chunks decode
// wrongly. That is why they do not call src/orbit, which remains free to change. They accept any
// input.

using FixedVector = std::array<int64_t, 3>;

struct FixedState {
  FixedVector position_mm{};
  FixedVector velocity_um_s{};
};

// The state `elapsed_s` later, under constant thrust and the gravity of `mu` (m^3/s^2).
FixedState predict_state(const FixedState& state, const FixedVector& thrust_um_s2, double mu,
                         double elapsed_s);

// Improves a predicted position, assuming that the velocity error grew at a constant rate.
FixedVector refine_position(const FixedState& prediction, const FixedVector& actual_velocity_um_s,
                            double elapsed_s);

}  // namespace subspace
