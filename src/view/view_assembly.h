#pragma once

#include <optional>

#include "view/candidate_set.h"
#include "view/scene_lease.h"

namespace subspace {

// Computes the view around one focus as time moves forward. It shows nothing by itself, so a
// landing can be assembled while the player still has another view.
class ViewAssembly {
 public:
  // `on_due_earlier` runs when get_due_time() is lowered from outside a refresh.
  ViewAssembly(ViewContext& context, const v1::Focus& focus,
               RefreshSchedule::EarlierCallback on_due_earlier);

  // From now on, is_assembled() requires every write acknowledged before this call.
  void begin_landing();
  void end_landing() { landing_.reset(); }

  // `time` never decreases. This does nothing before the due time.
  void refresh(UniverseTime time) {
    if (time >= get_due_time()) run_refresh(time);
  }
  // Also applies every event up to `time` that would have waited for a survey.
  void apply_events(UniverseTime time);
  // Leaves no lag at all: every version and distance is that of `time`.
  void survey_vessels(UniverseTime time);

  UniverseTime get_time() const { return time_; }
  UniverseTime get_due_time() const { return schedule_.get_due_time(); }

  bool has_focus() const { return focus_sample_.has_value(); }
  // False if the view extends beyond its scene, so that vessels may be missing.
  bool is_covered() const;
  // Exact means covered, with the version of every candidate known.
  const CursorSummary& get_summary() const { return summary_; }
  bool is_assembled() const { return landing_ && landing_->is_assembled; }

  bool has_pair_change() const { return candidates_.has_pair_change(); }
  void stage_changes(ViewWriter& writer, bool allows_pair_changes);
  void stage_empty_view(ViewWriter& writer) { candidates_.stage_empty_view(writer); }

 private:
  struct Landing {
    uint64_t barrier_id = 0;
    // Set once the barrier has passed. No write acknowledged before it has a later pair time.
    std::optional<ClusterTime> barrier_time;
    bool is_assembled = false;
  };

  void run_refresh(UniverseTime time);
  void locate_focus();
  // Advances the cursor of `vessel`, and of its host if it is docked. Returns the last of them.
  Candidate& require_anchor(VesselId vessel);
  void advance_cursor(Candidate& candidate);
  void evaluate_due_candidates();
  void evaluate_candidate(Candidate& candidate);
  void schedule_candidate(Candidate& candidate);
  void select_view();
  void require_dependents();
  void require_visitors(const Candidate& host, bool is_pinned);

  void check_landing();

  ViewContext& context_;
  VesselId focus_vessel_;
  VesselId target_vessel_;
  RefreshSchedule schedule_;
  SceneLease lease_;
  CandidateSet candidates_;
  UniverseTime time_ = kDistantPast;
  // The version that gives the focus its position: its own, its host's, or a surface point.
  HeldVersionPtr focus_version_;
  std::optional<MotionSample> focus_sample_;
  ViewBounds bounds_;
  // When every distance has to be measured again, because the focus has a new motion.
  UniverseTime full_survey_time_ = kEndOfTime;
  // When the bounds have to be recomputed, because distances have changed.
  UniverseTime selection_time_ = kDistantPast;
  // The versions applied since they were last computed.
  size_t unranked_version_count_ = 0;
  CursorSummary summary_{.is_exact = false};

  std::optional<Landing> landing_;
  Waiter horizon_waiter_;
  Waiter barrier_waiter_;
};

}  // namespace subspace
