#pragma once

#include <span>
#include <vector>

#include "view/candidate.h"
#include "view/proximity_table.h"
#include "view/sample_set.h"
#include "view/view_context.h"
#include "view/view_writer.h"

namespace subspace {

// The candidates of one view: the members of its scene, and the vessels that it requires by id.
// In a crowd, a member is either a candidate or a sample.
class CandidateSet {
 public:
  CandidateSet(ViewContext& context, RefreshSchedule& schedule)
      : context_(context), schedule_(schedule), proximities_(context.settings) {}

  ProximityTable& get_proximities() { return proximities_; }
  Proximity& get_proximity(const Candidate& candidate) {
    return proximities_.get_rows()[candidate.get_schedule_index()];
  }
  Candidate* find_candidate(VesselId vessel);
  Candidate& get_candidate(uint32_t index) { return *candidates_[index]; }

  const HashMap<VesselId, SubscriptionPtr>& get_watches() const { return watches_; }

  template <typename Visitor>
  void visit_candidates(Visitor visit) {
    visit_prefetched(candidates_, visit);
  }

  // Replaces the members by none. Their vessels stay held until the next prune_candidates().
  void reset_members(SubscriptionPtr scene);
  void add_members(std::span<const Subscription::Member> members);
  // add_members() for a vessel that has a candidate which is not required. False for any other.
  bool retain_member(const Subscription::Member& member);

  SampleSet& get_samples();
  // Call it before the scene of the samples is released.
  void promote_samples();
  // Makes `sample` a member and a candidate that continues from the same versions.
  Candidate& promote_sample(Sample sample, bool is_shown);
  // `candidate` must not be required. The caller takes over the returned staged version.
  HeldVersionPtr remove_candidate(Candidate& candidate);
  // ProximityTable::select_vessels() for the candidates and the samples.
  std::vector<uint32_t> select_vessels();

  // Sets `is_required`. The vessel is watched if the scene does not hold it, or if `needs_watch`.
  Candidate& require_vessel(VesselId vessel, bool needs_watch);
  // Clears every `is_required`. Returns those candidates, and any other that has left the scene.
  std::span<Candidate* const> clear_requirements();
  const std::vector<Candidate*>& get_unsettled_candidates() const { return unsettled_; }
  // Follows clear_requirements(). Drops the candidates and watches that are no longer needed, and
  // marks as due those that have become dormant or ceased to be.
  void prune_candidates();

  // A due candidate has to be advanced and measured in this refresh.
  void mark_due(Candidate& candidate);
  // Those whose schedule entry has been reached. It requests the next survey for the others.
  void mark_surveyed_candidates();
  void mark_shifted_candidates(double shift_m);
  void mark_unblocked_candidates();
  bool has_due_candidates() const { return !due_.empty(); }

  // `examine` must give the candidate a new schedule entry and call set_max_shift().
  template <typename Examine>
  void examine_due_candidates(Examine examine) {
    visit_prefetched(due_, [&](Candidate& candidate) {
      schedule_.get_entries()[candidate.get_schedule_index()] = kEndOfTime;
      examine(candidate);
      candidate.is_listed_due = false;
    });
    due_.clear();
  }
  void set_max_shift(const Candidate& candidate, double shift_m);
  // No candidate is due before the shift exceeds this.
  double get_max_shift() const { return max_shift_m_; }

  // Call it after any change of `candidate`. The methods below look only at what it has noted.
  void note_candidate(Candidate& candidate);
  CursorSummary summarize_cursors();
  bool has_pair_change() const;
  // Unless `allows_pair_changes`, versions that may reveal a two-vessel write stay behind. The cut
  // distance is staged only together with the arrivals and departures that it describes.
  void stage_changes(ViewWriter& writer, bool allows_pair_changes);
  // It leaves the set unusable.
  void stage_empty_view(ViewWriter& writer);

 private:
  using List = absl::InlinedVector<Candidate*, 4>;

  // A two-stage pipeline: a candidate is loaded first, and then the versions that it points to.
  template <typename Pointers, typename Visitor>
  static void visit_prefetched(const Pointers& candidates, Visitor visit) {
    constexpr size_t kDistance = 6;
    const auto get = [&](size_t index) {
      return index < candidates.size() ? std::to_address(candidates[index]) : nullptr;
    };
    for (size_t index = 0; index < candidates.size() + 2 * kDistance; ++index) {
      prefetch_object(get(index));
      if (const Candidate* upcoming = get(index - kDistance)) upcoming->prefetch_versions();
      if (Candidate* candidate = get(index - 2 * kDistance)) visit(*candidate);
    }
  }

  Candidate& create_candidate(HeldVessel& vessel);
  // Promotes the vessel if it is a sample.
  Candidate* find_or_promote_vessel(VesselId vessel);
  void mark_prunable(Candidate& candidate);
  void destroy_candidate(Candidate& candidate);
  void compact_rows();
  bool has_sample_pair_change() const;

  // A refresh that only delivers updates reads the members up to `proximities_`.
  ViewContext& context_;
  RefreshSchedule& schedule_;
  // Those that the writer may lack.
  List changed_;
  // Those whose cursors await a fetch or the horizon.
  std::vector<Candidate*> unsettled_;
  std::vector<Candidate*> due_;
  // The staged versions of pruned candidates.
  std::vector<HeldVersionPtr> departed_;
  // Null outside a crowd.
  std::unique_ptr<SampleSet> samples_;
  bool has_staged_cut_ = false;
  // At most the lowest Proximity::max_shift_m.
  float max_shift_m_ = kInfiniteDistance;
  ProximityTable proximities_;

  // These hold the candidates' vessels, so they are declared first. The last scene is the current.
  std::vector<SubscriptionPtr> scenes_;
  HashMap<VesselId, SubscriptionPtr> watches_;
  // By schedule index, with null where that is free.
  std::vector<std::unique_ptr<Candidate>> candidates_;
  HashMap<VesselId, Candidate*> candidates_by_vessel_;
  // Those that prune_candidates() examines, which include all that are required.
  std::vector<Candidate*> prunable_;
  bool are_members_reset_ = false;
};

}  // namespace subspace
