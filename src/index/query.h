#pragma once

#include <vector>

#include <absl/functional/function_ref.h>

#include "index/level.h"

namespace subspace {

// Collects the entries that meet one tube: filters first, then the contact test.
class IndexQuery {
 public:
  // `tube` must outlive the query.
  IndexQuery(const SolarSystem& system, const Tube& tube);

  void search_source(const CandidateSource& source,
                     absl::FunctionRef<bool(const IndexEntry&)> is_eligible);
  // Searches the live entries of `levels` and `newest`.
  void search_levels(std::span<const Level> levels, const Level& newest);

  std::vector<IndexMatch> take_matches() { return std::move(matches_); }

 private:
  const SolarSystem& system_;
  const Tube& tube_;
  PreparedTube prepared_;
  std::vector<Probe> probes_;
  std::vector<IndexMatch> matches_;
};

}  // namespace subspace
