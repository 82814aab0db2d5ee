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

// The same without thrust, over any number of orbits.
FixedState predict_coast(const FixedState& state, double mu, double elapsed_s);

// The constant thrust with which `prediction` would have had the actual velocity.
FixedVector refine_thrust(const FixedVector& assumed_thrust_um_s2, const FixedState& prediction,
                          const FixedVector& actual_velocity_um_s, double elapsed_s);

// The mean thrust of the next interval, from that of the last interval and the sample at its end.
FixedVector predict_mean_thrust(const FixedVector& mean_um_s2, const FixedVector& sample_um_s2);

// Improves a predicted position, assuming that the velocity error grew at a constant rate.
FixedVector refine_position(const FixedState& prediction, const FixedVector& actual_velocity_um_s,
                            double elapsed_s);

}  // namespace subspace
