#pragma once

#include "history/codec/motion_prediction.h"

namespace subspace {

// The thrust of a burn without its noise. Like motion_prediction.h, this file is part of the chunk
// format.
struct ThrustTrend {
  FixedVector thrust_um_s2{};
  FixedVector jerk_um_s3{};
};

// Predicts a state of a burn across versions that thinning has dropped. It is a linear filter with
// constant gains: the velocity reveals the mean thrust of the dropped versions, the position its
// slope, and both predict the next thrust. Call each method once, in order.
class BurnPredictor {
 public:
  // `baseline` is the state that `last_thrust_um_s2` would have led to. `step_count` is at least 2.
  BurnPredictor(const ThrustTrend& trend, const FixedVector& last_thrust_um_s2,
                const FixedState& baseline, double elapsed_s, int64_t step_count);

  FixedVector predict_velocity() const;
  FixedVector predict_position(const FixedVector& actual_velocity_um_s);
  FixedVector predict_thrust(const FixedVector& actual_position_mm);
  ThrustTrend update_trend(const FixedVector& actual_thrust_um_s2) const;

 private:
  FixedState baseline_;
  double elapsed_s_;
  // The part of elapsed_s_ in which the dropped versions were in effect.
  double dropped_s_;
  // The position change in mm for a change_ of 1 um/s^2.
  double position_per_change_;

  // In um/s^2.
  Vector3 last_thrust_;
  // Of the thrust over elapsed_s_.
  Vector3 change_;
  Vector3 mean_thrust_;
  Vector3 mean_error_;
  Vector3 change_error_;
  Vector3 end_thrust_;

  Vector3 position_mm_;
};

}  // namespace subspace
