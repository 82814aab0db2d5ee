#pragma once

#include <vector>

#include "view/candidate.h"
#include "view/view_context.h"
#include "view/view_writer.h"

namespace subspace {

// The candidates of one view: the members of its scene, and the vessels that it requires by id.
class CandidateSet {
 public:
  CandidateSet(ViewContext& context, RefreshSchedule& schedule)
      : context_(context), schedule_(schedule) {}

  CandidateMap& get_candidates() { return candidates_; }
  Candidate* find_candidate(VesselId vessel);

  // Takes the members of `scene`, which may be null or another one than before. Returns true if the
  // candidates changed.
  bool follow_scene(const SubscriptionPtr& scene);

  // Sets `is_required`. The vessel is watched if the scene does not hold it, or if `needs_watch`.
  Candidate& require_vessel(VesselId vessel, UniverseTime time, bool needs_watch);
  // Drops the candidates and watches that are no longer needed.
  void prune_candidates();

  // Call it after any change of `candidate`. The methods below look only at what it has noted.
  void note_candidate(Candidate& candidate, UniverseTime time);

  // `visit` may not add or remove a candidate.
  template <typename Visitor>
  void visit_due_candidates(UniverseTime time, Visitor visit) {
    const ClusterTime horizon = context_.feeds.get_horizon();
    std::vector<UniverseTime>& due_times = schedule_.get_entries();
    for (const Candidate* candidate : unsettled_) {
      if (candidate->cursor.is_due(time, horizon))
        due_times[candidate->cursor.get_schedule_index()] = time;
    }
    for (size_t index = 0; index < due_times.size(); ++index) {
      if (due_times[index] <= time) visit(*by_schedule_index_[index]);
    }
  }

  CursorSummary summarize_cursors(UniverseTime time);
  UniverseTime get_due_time() const;

  bool has_pair_change() const;
  // Unless `allows_pair_changes`, versions that may reveal a two-vessel write stay behind.
  // `cut_distance_m` is staged only together with the arrivals and departures that it describes.
  void stage_changes(ViewWriter& writer, bool allows_pair_changes,
                     std::optional<double> cut_distance_m);
  void stage_empty_view(ViewWriter& writer);

 private:
  std::unique_ptr<Candidate> create_candidate(HeldVessel& vessel);
  void note_change(Candidate& candidate);

  ViewContext& context_;
  RefreshSchedule& schedule_;
  // The scenes hold the candidates' vessels, so they are declared first.
  SubscriptionPtr scene_;
  std::vector<SubscriptionPtr> previous_scenes_;
  size_t member_count_ = 0;
  CandidateMap candidates_;
  std::vector<Candidate*> by_schedule_index_;
  // Those whose cursors await a fetch or the horizon, and those that the writer may lack.
  std::vector<Candidate*> unsettled_;
  std::vector<Candidate*> changed_;
  // The staged versions of pruned candidates.
  std::vector<HeldVersionPtr> departed_;
  bool has_staged_cut_ = false;
};

}  // namespace subspace
