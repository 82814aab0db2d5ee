#pragma once

#include <set>

#include "history/reads/listing_scan.h"
#include "history/tubes/index_scan.h"

namespace subspace {

// Finds in the orbit index the candidates with the lowest ids for a listing of one body that has
// conditions.
class FilterScan final : public IndexScan {
 public:
  // `shard_ranges` is sorted, and holds the vessels that are eligible.
  FilterScan(const SolarSystem& system, ListingQuery query, std::vector<VesselRange> shard_ranges);

  void search_source(const CandidateSource& source,
                     absl::FunctionRef<bool(const IndexEntry&)> is_eligible) override;

  // There may be more than the query's limit, because a fitted tube says little about an orbit.
  ListingCandidates get_candidates() const;

 private:
  bool may_select(const IndexEntry& entry);
  void add_candidate(const IndexEntry& entry);

  const SolarSystem& system_;
  const ListingQuery query_;
  const Body& body_;
  const std::vector<VesselRange> shard_ranges_;
  EntryFilter filter_;
  // Neither has a vessel after `last_vessel_`. The second has those that are almost sure to be
  // selected.
  std::set<VesselId> candidates_;
  std::set<VesselId> matches_;
  std::optional<VesselId> last_vessel_;
};

}  // namespace subspace
