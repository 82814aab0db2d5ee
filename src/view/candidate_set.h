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

  bool has_pair_change() const;
  // Unless `allows_pair_changes`, versions that may reveal a two-vessel write stay behind. Returns
  // false if any did.
  bool stage_changes(ViewWriter& writer, bool allows_pair_changes);
  void stage_empty_view(ViewWriter& writer);

 private:
  ViewContext& context_;
  RefreshSchedule& schedule_;
  // The scenes hold the candidates' vessels, so they are declared first.
  SubscriptionPtr scene_;
  std::vector<SubscriptionPtr> previous_scenes_;
  size_t member_count_ = 0;
  CandidateMap candidates_;
  // The staged versions of pruned candidates.
  std::vector<HeldVersionPtr> departed_;
};

}  // namespace subspace
