#pragma once

#include "view/candidate_set.h"
#include "view/crowd.h"

namespace subspace {

// Makes members of a scene the candidates of one view: all of them, or in a crowd only those that
// are near or irregular. Each survey of a crowd samples the others that are within the view's
// reach.
class MemberSelection {
 public:
  MemberSelection(ViewContext& context, RefreshSchedule& schedule, CandidateSet& candidates);

  // `scene` may be null or another one than before; `focus` is null only without a scene. Returns
  // true if it has replaced the members rather than only added some.
  bool follow_scene(const SubscriptionPtr& scene, const MotionSample* focus, double reach_m);

  // Hints for the next follow_scene(). Without one, it considers only the crowd's events.
  void request_survey() { needs_survey_ = true; }
  void note_possible_jump() { may_have_jumped_ = true; }
  // Whether follow_scene() may find an event up to `time` that no candidate has.
  bool may_lack_event(UniverseTime time) const {
    return crowd_ && is_ready_ && (time >= expiry_ || event_count_ != crowd_->get_event_count());
  }

  // False while the crowd is being located. The candidates then stay as they were.
  bool is_ready() const { return is_ready_; }
  // Whether follow_scene() has to be called again, because a view of this reach may need more.
  bool is_too_narrow(double reach_m) const { return is_ready_ && crowd_ && reach_m > radius_m_; }

 private:
  bool is_crowd(const SubscriptionPtr& scene) const;
  bool follow_crowd(const MotionSample& focus, double reach_m);
  // Those that the last survey read.
  bool are_slices_ready() const;
  void advance_slices(UniverseTime time);
  // Relative to the centre of the scene.
  StateVector get_relative_state(const MotionSample& focus) const;
  bool has_focus_jumped(const MotionSample& focus, double reach_m) const;
  void apply_events(std::span<const CrowdEvent> events, const MotionSample& focus);
  void survey_crowd(const MotionSample& focus, double reach_m);
  double estimate_radius() const;
  std::vector<uint32_t> select_members() const;

  ViewContext& context_;
  RefreshSchedule& schedule_;
  CandidateSet& candidates_;
  SubscriptionPtr scene_;
  bool is_ready_ = true;
  // Whether the candidates are from an earlier scene.
  bool is_outdated_ = false;
  bool needs_survey_ = false;
  bool may_have_jumped_ = false;
  // Outside a crowd: how many of the scene's members are candidates.
  size_t considered_count_ = 0;

  std::shared_ptr<Crowd> crowd_;
  std::shared_ptr<CrowdSlice> slice_;
  std::shared_ptr<CrowdSlice> next_slice_;
  // The last survey read every member that may be within `radius_m_` of `centre_` until `expiry_`.
  StateVector centre_;
  double radius_m_ = 0;
  UniverseTime survey_time_ = kDistantPast;
  UniverseTime expiry_ = kDistantPast;
  // How many of the crowd's events have been considered.
  uint64_t event_count_ = 0;
  Waiter slice_waiter_;
  Waiter next_slice_waiter_;
};

}  // namespace subspace
