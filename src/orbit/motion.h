#pragma once

#include <array>
#include <cstdint>

#include "common/ids.h"
#include "common/time.h"

namespace subspace {

// How long after its epoch a state's thrust applies.
inline constexpr Milliseconds kThrustDuration = 5s;

// A written state, which determines a position at every later time.
struct Motion {
  friend bool operator==(const Motion&, const Motion&) = default;

  UniverseTime epoch;
  // Relative to the centre of `body`: inertial, or body-fixed if `is_landed`.
  std::array<int64_t, 3> position_mm{};
  std::array<int64_t, 3> velocity_um_s{};
  std::array<int32_t, 3> thrust_um_s2{};
  BodyId body;
  bool is_landed = false;
};

}  // namespace subspace
