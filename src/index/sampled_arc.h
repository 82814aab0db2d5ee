#pragma once

#include <array>

#include "index/prepared_tube.h"

namespace subspace {

// A part of an orbit as a polyline. It rules out most other orbits without propagating them.
class SampledArc {
 public:
  // Of the reference of `tube` during `interval`, without thrust.
  SampledArc(const PreparedTube& tube, TimeInterval interval);

  // False only if no point of the orbit of `other` comes within `distance_m` of the arc. Both are
  // around the same body.
  bool may_meet_orbit(const Motion& other, double distance_m) const;

 private:
  static constexpr int kStepCount = 8;

  double mu_;
  // False for a landed reference, and if the acceleration has no bound over the whole interval.
  bool is_bounded_ = false;
  std::array<Vector3, kStepCount + 1> positions_{};
  // From the centre of the body.
  std::array<double, kStepCount + 1> distances_m_{};
  // How far the arc deviates from the linear interpolation of each array.
  double position_error_m_ = 0;
  double distance_error_m_ = 0;
};

}  // namespace subspace
