#pragma once

#include <limits>
#include <optional>

#include "history/reads/queries.h"
#include "history/tubes/index_scan.h"
#include "index/sampled_arc.h"

namespace subspace {

// Finds the vessels that may approach one, in the orbit index. It extends the tubes that are in
// effect at the reader's time, and ignores later ones: those are the reader's future.
//
// With Radius::kShrinking, it keeps only the nearest candidates so far, and narrows its probes to
// them. Their versions may disqualify them, so the caller checks the result with covers_page().
class ApproachScan final : public IndexScan {
 public:
  struct Candidate {
    friend auto operator<=>(const Candidate&, const Candidate&) = default;

    // The vessel comes no closer.
    double min_distance_m = 0;
    VesselId vessel;
  };

  enum class Radius { kShrinking, kFixed };

  ApproachScan(const SolarSystem& system, ApproachQuery query, Radius radius);

  void search_source(const CandidateSource& source,
                     absl::FunctionRef<bool(const IndexEntry&)> is_eligible) override;

  const ApproachQuery& get_query() const { return query_; }
  // Sorted.
  std::vector<Candidate> list_candidates() const;
  // Whether no vessel beyond the candidates belongs in `page`, which has the nearest of them.
  bool covers_page(const ApproachPage& page) const;
  // The distance is infinite unless the query selects `version`, which is in effect at its start.
  ClosestApproach find_approach(const Version& version) const;

 private:
  // A few minutes of the searching vessel's path.
  struct Arc {
    size_t tube_index = 0;
    TimeInterval interval;
    std::vector<Probe> probes;
    double probe_radius_m = std::numeric_limits<double>::infinity();
    UniverseTime middle_time;
    StateVector middle_state;
    // Absent until an entry passes a probe.
    std::optional<SampledArc> samples = std::nullopt;
  };

  void update_probes(Arc& arc) const;
  void shrink_radius();
  bool may_select(const IndexEntry& entry, BodyId body) const;
  bool may_approach(const Arc& arc, const PreparedTube& other) const;
  void test_entry(const IndexEntry& entry, Arc& arc,
                  absl::FunctionRef<bool(const IndexEntry&)> is_eligible);

  const SolarSystem& system_;
  const ApproachQuery query_;
  // Parallel to query_.tubes.
  std::vector<PreparedTube> tubes_;
  std::vector<Arc> arcs_;
  // Has every vessel whose exact tube comes within radius_m_.
  HashMap<VesselId, double> min_distances_m_;
  HashSet<VesselId> fitted_vessels_;
  double radius_m_;
  // The size of min_distances_m_ at which radius_m_ shrinks next.
  size_t shrink_size_;
};

}  // namespace subspace
