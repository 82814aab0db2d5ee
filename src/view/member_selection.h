#pragma once

#include "view/candidate_set.h"
#include "view/crowd.h"

namespace subspace {

// Makes members of a scene the candidates of one view: all of them, or in a crowd only those that
// may be within the view's reach during the current second.
class MemberSelection {
 public:
  MemberSelection(ViewContext& context, RefreshSchedule& schedule, CandidateSet& candidates);

  // `scene` may be null or another one than before; `focus` is null only without a scene. Returns
  // true if it has replaced the members rather than only added some.
  bool follow_scene(const SubscriptionPtr& scene, const MotionSample* focus, double reach_m);

  // False while the crowd is being located. The candidates then stay as they were.
  bool is_ready() const { return is_ready_; }
  // Whether follow_scene() has to be called again, because a view of this reach may need more.
  bool is_too_narrow(double reach_m) const {
    return is_ready_ && crowd_ && focus_offset_m_ + reach_m > radius_m_;
  }

 private:
  bool is_crowd(const SubscriptionPtr& scene) const;
  bool follow_crowd(const MotionSample& focus, double reach_m);
  void advance_slices(UniverseTime time);
  double estimate_radius() const;
  bool is_selected(const CrowdSlice::Bound& bound, float radius_m) const;
  void widen_selection(double radius_m);

  ViewContext& context_;
  RefreshSchedule& schedule_;
  CandidateSet& candidates_;
  SubscriptionPtr scene_;
  bool is_ready_ = true;
  // Whether the candidates are from an earlier scene or slice.
  bool is_outdated_ = false;
  // How many of the scene's members, or of the slice's grown ones, have been considered.
  size_t considered_count_ = 0;

  std::shared_ptr<Crowd> crowd_;
  std::shared_ptr<CrowdSlice> slice_;
  std::shared_ptr<CrowdSlice> next_slice_;
  // Every member whose bound meets this sphere is a candidate.
  std::array<float, 3> centre_{};
  double radius_m_ = 0;
  double focus_offset_m_ = 0;
  Waiter slice_waiter_;
  Waiter next_slice_waiter_;
};

}  // namespace subspace
