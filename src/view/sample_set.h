#pragma once

#include <optional>
#include <span>
#include <vector>

#include "view/proximity_table.h"
#include "view/subscriptions.h"
#include "view/view_writer.h"

namespace subspace {

// A far member of a crowd, as the last survey read it. Unlike a candidate it has no cursor, so its
// updates cost the viewer nothing until the next survey.
struct Sample {
  Subscription::Member member;
  // An update of a vessel with no host or visitor. It reveals no two-vessel write after `staged`.
  HeldVersionPtr version;
  // The version last given to the writer; null if the vessel is not in the view.
  HeldVersionPtr staged;
  // Among the members of the crowd.
  uint32_t member_index = 0;
  float distance_m = 0;
};

// The samples of one view. Those that rank below the view's `rank_limit` are shown.
class SampleSet {
 public:
  // A sample with no version is ignored. `ranks` is sorted, and has get_sample_rank() of the
  // others.
  void assign_samples(std::vector<Sample> samples, std::vector<Rank> ranks);
  // Empties the set. The result is in the order of assign_samples().
  std::vector<Sample> take_samples();
  // The sample of `vessel` and its rank, if it has one.
  std::optional<std::pair<Sample, Rank>> take_sample(VesselId vessel);

  std::span<const Rank> get_ranks() const { return ranks_; }
  bool has_pair_change(Rank rank_limit) const;
  void stage_changes(ViewWriter& writer, Rank rank_limit, bool allows_pair_changes,
                     bool allows_membership_changes);

 private:
  // The samples that the writer may lack.
  std::span<const Rank> get_changed_ranks(Rank rank_limit) const;

  // The limit for which every sample has been staged, if there is one.
  std::optional<Rank> staged_limit_;
  std::vector<Rank> ranks_;
  std::vector<Sample> samples_;
  // Parallel to `samples_`, with zero for those that are ignored.
  std::vector<VesselId> vessels_;
};

}  // namespace subspace
