#include "view/focus_frame.h"

#include "orbit/frames.h"

namespace subspace {
namespace {

// Keeps the shift precise to a centimetre as a float.
constexpr double kMaxShiftM = 100e3;

Vector3 get_position(const MotionSample& sample) { return sample.location.state.position; }

}  // namespace

bool FocusFrame::move_focus(const std::optional<Motion>& motion, UniverseTime time,
                            double max_offset_m) {
  const bool had_focus = has_focus();
  const Vector3 previous_offset =
      had_focus ? get_position(*focus_) - get_position(reference_sample_) : Vector3();
  focus_.reset();
  if (motion) focus_ = sample_motion(system_, *motion, predict_fate(system_, *motion).time, time);
  // No scene can have its centre beyond kMaxDistanceM.
  if (has_focus() && (focus_->location.is_crashed || norm(get_position(*focus_)) > kMaxDistanceM))
    focus_.reset();
  if (!has_focus()) return had_focus;

  if (had_focus && focus_->location.body == reference_.body &&
      focus_->is_landed == reference_.is_landed) {
    reference_sample_ = sample_reference(system_, reference_, time);
    const Vector3 offset = get_position(*focus_) - get_position(reference_sample_);
    shift_m_ += norm(offset - previous_offset);
    if (norm(offset) <= max_offset_m && shift_m_ <= kMaxShiftM) {
      // An offset on the surface would turn with the body, and a new reference voids no bound.
      if (focus_->is_landed) {
        reference_ = *motion;
        reference_sample_ = *focus_;
      }
      return false;
    }
  }
  reset_reference();
  return true;
}

UniverseTime FocusFrame::get_shift_expiry(double max_shift_m) const {
  if (!has_focus()) return kEndOfTime;
  return Separation(system_, reference_sample_, *focus_)
      .get_expiry(std::min(max_shift_m - shift_m_, kMaxDistanceM));
}

Separation FocusFrame::measure_across_frames(MotionSample sample) const {
  sample.location.state = convert_to_frame(system_, sample.location, reference_.body, sample.time);
  sample.location.body = reference_.body;
  // The bounds on relative acceleration assume one central body, so each survey measures again.
  if (!sample.location.is_crashed) sample.steady_until = sample.time;
  return {system_, reference_sample_, sample, focus_->location.state.position};
}

void FocusFrame::reset_reference() {
  reference_ = make_coasting_motion(system_, *focus_);
  reference_sample_ = sample_reference(system_, reference_, focus_->time);
  shift_m_ = 0;
}

}  // namespace subspace
