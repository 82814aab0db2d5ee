#pragma once

#include <cstdint>
#include <vector>

#include <absl/functional/function_ref.h>

#include "index/level.h"

namespace subspace {

// Collects the entries that meet one tube: filters first, then the contact test.
class IndexQuery {
 public:
  // `tube` must outlive the query. A search that would take the number of contact tests past
  // `max_test_count` leaves its candidates untested.
  IndexQuery(const SolarSystem& system, const Tube& tube, size_t max_test_count = SIZE_MAX);

  void search_source(const CandidateSource& source,
                     absl::FunctionRef<bool(const IndexEntry&)> is_eligible);
  // Searches the live entries of `levels` and `newest` whose vessels are selected.
  void search_levels(std::span<const Level> levels, const Level& newest,
                     absl::FunctionRef<bool(VesselId)> is_selected);

  void test_entry(const IndexEntry& entry);

  std::vector<IndexMatch> take_matches() { return std::move(matches_); }
  std::vector<IndexEntry> take_untested_entries() { return std::move(untested_entries_); }

 private:
  const SolarSystem& system_;
  const Tube& tube_;
  PreparedTube prepared_;
  std::vector<Probe> probes_;
  size_t remaining_test_count_;
  std::vector<IndexMatch> matches_;
  std::vector<IndexEntry> untested_entries_;
};

}  // namespace subspace
