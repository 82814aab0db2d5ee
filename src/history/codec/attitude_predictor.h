#pragma once

#include "history/codec/motion_prediction.h"

namespace subspace {

// The components x, y, z and w, in multiples of 1/32767.
using FixedQuaternion = std::array<int64_t, 4>;

// Follows a noisy attitude that turns at a slowly changing rate. Like motion_prediction.h, this
// file is part of the chunk format.
struct AttitudeTrend {
  // Moves `attitude` to the time of the next version.
  void advance_by(double elapsed_s);
  // Follows advance_by() with the same `elapsed_s`.
  void correct_toward(const FixedQuaternion& actual, double elapsed_s);

  FixedQuaternion attitude{};
  FixedVector angular_velocity_urad_s{};
};

// The largest component of a unit quaternion, with the sign of `estimate`. Returns `estimate` if it
// is too small for a unit quaternion, as when a game sets no attitude.
int64_t complete_unit_quaternion(const FixedVector& other_components, int64_t estimate);

}  // namespace subspace
