#pragma once

#include <optional>

#include "view/relative_motion.h"

namespace subspace {

// Follows a focus relative to a fixed, coasting reference. A vessel's distance from the focus
// changes by no more than its motion relative to the reference, which can be predicted, plus the
// growth of the shift. So a burn invalidates only the distances that have little margin.
class FocusFrame {
 public:
  explicit FocusFrame(const SolarSystem& system) : system_(system) {}

  // `motion` is empty if there is no focus. Returns true if all earlier measurements are void, as
  // they are once the focus is `max_offset_m` from the reference.
  bool move_focus(const std::optional<Motion>& motion, UniverseTime time, double max_offset_m);

  bool has_focus() const { return focus_.has_value(); }
  const MotionSample& get_focus() const { return *focus_; }

  // The length of the focus's path relative to the reference, plus all of add_shift().
  double get_shift() const { return shift_m_; }
  // For a move of the view's boundary.
  void add_shift(double distance_m) { shift_m_ += distance_m; }
  // The shift stays below `max_shift_m` until then, unless the focus gets another motion.
  UniverseTime get_shift_expiry(double max_shift_m) const;

  // The distance is from the focus, and its rate of change is relative to the reference.
  Separation measure_separation(const MotionSample& sample) const {
    if (sample.location.body != reference_.body) return measure_across_frames(sample);
    return {system_, reference_sample_, sample, focus_->location.state.position};
  }

 private:
  void reset_reference();
  Separation measure_across_frames(MotionSample sample) const;

  const SolarSystem& system_;
  std::optional<MotionSample> focus_;
  Motion reference_;
  MotionSample reference_sample_;
  double shift_m_ = 0;
};

}  // namespace subspace
