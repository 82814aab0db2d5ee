#pragma once

#include <span>

#include <absl/functional/function_ref.h>

#include "index/level.h"

namespace subspace {

// Something that collects entries from the sources of an index.
class IndexSearch {
 public:
  virtual void search_source(const CandidateSource& source,
                             absl::FunctionRef<bool(const IndexEntry&)> is_eligible) = 0;

  // Searches the live entries of `levels` whose vessels are selected.
  void search_levels(std::span<const Level> levels, absl::FunctionRef<bool(VesselId)> is_selected);

 protected:
  ~IndexSearch() = default;
};

}  // namespace subspace
