#pragma once

#include "orbit/motion.h"
#include "orbit/vector.h"

namespace subspace {

template <typename Integer>
Vector3 to_vector(const std::array<Integer, 3>& components, double unit) {
  return Vector3{static_cast<double>(components[0]), static_cast<double>(components[1]),
                 static_cast<double>(components[2])} *
         unit;
}

// Comparing the array with zeros would call memcmp(), which waits for the stores of the zeros.
inline bool is_thrusting(const Motion& motion) {
  return (motion.thrust_um_s2[0] | motion.thrust_um_s2[1] | motion.thrust_um_s2[2]) != 0;
}

// The state at the epoch, which is body-fixed if the motion is landed.
inline StateVector get_written_state(const Motion& motion) {
  return {to_vector(motion.position_mm, 1e-3), to_vector(motion.velocity_um_s, 1e-6)};
}

}  // namespace subspace
