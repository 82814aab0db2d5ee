#pragma once

#include "history/reads/queries.h"
#include "history/tubes/index_scan.h"

namespace subspace {

// Finds the vessels that may approach one, in the orbit index. It extends the tubes that are in
// effect at the reader's time, and ignores later ones: those are the reader's future.
class ApproachScan final : public IndexScan {
 public:
  struct Candidate {
    friend auto operator<=>(const Candidate&, const Candidate&) = default;

    // The vessel comes no closer.
    double min_distance_m = 0;
    VesselId vessel;
  };

  ApproachScan(const SolarSystem& system, ApproachQuery query);

  void search_source(const CandidateSource& source,
                     absl::FunctionRef<bool(const IndexEntry&)> is_eligible) override;

  const ApproachQuery& get_query() const { return query_; }
  // Sorted.
  std::vector<Candidate> list_candidates() const;
  // The distance is infinite unless the query selects `version`, which is in effect at its start.
  ClosestApproach find_approach(const Version& version) const;

 private:
  // A few minutes of the searching vessel's path.
  struct Arc {
    size_t tube_index = 0;
    TimeInterval interval;
    std::vector<Probe> probes;
    UniverseTime middle_time;
    StateVector middle_state;
  };

  bool may_select(const IndexEntry& entry, BodyId body) const;
  bool may_approach(const Arc& arc, const PreparedTube& other) const;
  void test_entry(const IndexEntry& entry, const Arc& arc,
                  absl::FunctionRef<bool(const IndexEntry&)> is_eligible);

  const SolarSystem& system_;
  const ApproachQuery query_;
  // Parallel to query_.tubes.
  std::vector<PreparedTube> tubes_;
  std::vector<Arc> arcs_;
  HashMap<VesselId, double> min_distances_m_;
};

}  // namespace subspace
