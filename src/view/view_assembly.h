#pragma once

#include <optional>

#include "view/candidate_set.h"
#include "view/focus_frame.h"
#include "view/member_selection.h"
#include "view/scene_lease.h"

namespace subspace {

// Computes the view around one focus as time moves forward. It shows nothing by itself, so a
// landing can be assembled while the player still has another view.
class ViewAssembly {
 public:
  // Covers the members that a refresh reads if it only delivers updates.
  static constexpr size_t kPrefetchBytes = 480;

  ViewAssembly(ViewContext& context, const v1::Focus& focus, RefreshSchedule::Owner& owner);

  // From now on, is_assembled() requires every write acknowledged before this call.
  void begin_landing();
  // The player has just warped, and so is likely to warp again before a long window ends.
  void prefer_short_scene() { lease_.prefer_short_scene(); }
  void end_landing() { landing_.reset(); }

  // `time` never decreases. This does nothing before the due time.
  void refresh(UniverseTime time) {
    if (time >= schedule_.get_due_time()) run_refresh(time);
  }
  // Also applies every event up to `time` that would have waited for a survey.
  void apply_events(UniverseTime time);
  // Leaves no lag at all: the versions and the selection are those of `time`.
  void survey_vessels(UniverseTime time);

  // Hints for the next refresh, in this order.
  void prefetch_prompt_candidates() const;
  void prefetch_prompt_versions() const;
  void prefetch_survey() const;

  RefreshSchedule& get_schedule() { return schedule_; }
  bool has_focus() const { return has_focus_; }
  size_t get_scene_size() const {
    return lease_.get_scene() ? lease_.get_scene()->members.size() : 0;
  }
  // False if the view extends beyond its scene, so that vessels may be missing.
  bool is_covered() const { return !has_focus_ || lease_.covers_focus(); }
  // False while a crowd is being located.
  bool has_all_members() const { return has_all_members_; }
  // Exact means covered, with the version of every candidate known.
  const CursorSummary& get_summary() const { return summary_; }
  bool is_assembled() const { return landing_ && landing_->is_assembled; }
  // Requires is_assembled(). No write acknowledged before the landing has a later log time.
  ClusterTime get_barrier_time() const { return *landing_->barrier_time; }

  bool is_near(VesselId vessel) {
    const Candidate* candidate = candidates_.find_candidate(vessel);
    return candidate != nullptr && candidate->is_prompt();
  }
  bool has_pair_change() const { return candidates_.has_pair_change(); }
  void stage_changes(ViewWriter& writer, bool allows_pair_changes) {
    candidates_.stage_changes(writer, allows_pair_changes);
  }
  // It leaves the assembly unusable.
  void stage_empty_view(ViewWriter& writer) { candidates_.stage_empty_view(writer); }

 private:
  struct Landing {
    uint64_t barrier_id = 0;
    // Set once the barrier has passed. No write acknowledged before it has a later pair time.
    std::optional<ClusterTime> barrier_time;
    bool is_assembled = false;
  };

  UniverseTime get_time() const { return schedule_.get_time(); }

  void run_refresh(UniverseTime time);
  void mark_event_candidates(UniverseTime time);
  void advance_prompt_candidates();
  void advance_candidate(Candidate& candidate);
  bool lacks_withheld_visitor(const Candidate& host);

  void update_geometry(bool is_survey);
  void locate_focus(bool is_survey);
  void follow_scene();
  void settle_view();
  void examine_candidate(Candidate& candidate);
  void schedule_dormant_candidate(Candidate& candidate);
  void set_distance(Candidate& candidate, double distance_m);
  void schedule_candidate(Candidate& candidate, UniverseTime survey_time);
  void select_view();
  void select_near_set();

  void require_dependents();
  // Advances `vessel`, and its host if it is docked. Returns the last of them.
  Candidate& require_anchor(VesselId vessel);
  void require_visitors(const Candidate& host);

  void check_landing();

  RefreshSchedule schedule_;
  ViewContext& context_;
  CursorSummary summary_{.is_exact = false};
  std::unique_ptr<Landing> landing_;
  bool has_focus_ = false;
  bool is_covered_ = true;
  bool has_all_members_ = true;
  // Whether require_dependents() and select_view() may give another result than last time.
  bool are_dependents_stale_ = true;
  bool is_selection_stale_ = true;
  CandidateSet candidates_;

  // The focus vessel, and the vessel that gives it its position: itself or its host.
  Candidate* focus_candidate_ = nullptr;
  Candidate* focus_anchor_ = nullptr;
  // That vessel's motion, or a surface point.
  std::optional<Motion> focus_motion_;
  FocusFrame frame_;
  // The part of the frame's shift that is motion since the last survey, and so waits for the next.
  double deferred_shift_m_ = 0;
  SceneLease lease_;
  MemberSelection members_;
  // When require_dependents() has to renew the watches.
  UniverseTime watch_renewal_time_;
  VesselId focus_vessel_;
  VesselId target_vessel_;
  Waiter horizon_waiter_;
  Waiter barrier_waiter_;
};

}  // namespace subspace
