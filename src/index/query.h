#pragma once

#include <cstdint>
#include <queue>
#include <vector>

#include <absl/functional/function_ref.h>

#include "index/index_search.h"

namespace subspace {

// Limits a query to about the nearest vessels.
struct NearestLimit {
  // The radius shrinks until this many vessels meet the tube at the start of its interval.
  size_t vessel_count = SIZE_MAX;
  double min_radius_m = 0;
};

// Finds the entries that meet one tube. Searches only filter, and copy their candidates, so the
// query may move to another thread for further searches and for the contact tests.
class IndexQuery final : public IndexSearch {
 public:
  IndexQuery(const SolarSystem& system, const Tube& tube, NearestLimit limit = {});

  void search_source(const CandidateSource& source,
                     absl::FunctionRef<bool(const IndexEntry&)> is_eligible) override;

  bool is_landed() const { return prepared_.get_tube().reference.is_landed; }
  // These describe the searches so far.
  std::span<const Probe> get_probes() const { return probes_; }
  double get_radius() const { return prepared_.get_tube().radius_m; }
  size_t get_candidate_count() const { return candidates_.size(); }

  // Runs the contact tests. The result has all searched entries that meet the tube at get_radius().
  std::vector<IndexMatch> find_matches() const;

 private:
  struct Candidate {
    IndexEntry entry;
    // It does not meet the tube at a lower radius.
    double min_radius_m = 0;
  };

  void set_radius(double radius_m);
  // Ranks the new candidates, once there are more than the limit.
  void rank_candidates();
  // Applies the radius of the nearest vessels, if it is at most `factor` times the current one.
  void shrink_radius(double factor);

  const SolarSystem* system_;
  NearestLimit limit_;
  PreparedTube prepared_;
  // Their number and addresses never change.
  std::vector<Probe> probes_;
  std::vector<Candidate> candidates_;
  size_t ranked_count_ = 0;
  // For each of the nearest vessels, the radius at which it meets the start of the tube.
  std::priority_queue<double> contact_radii_m_;
  // A tube that has just been closed may still be among the heads too.
  HashSet<VesselId> counted_vessels_;
};

}  // namespace subspace
