#pragma once

#include <array>
#include <span>

#include "view/vessel_cache.h"

namespace subspace {

// Applying a run follows a chain of pointers from its vessel to each viewer's session, and misses
// the cache at every one. This pipeline requests one level of the chain for each of the next runs,
// so that the loads overlap with applying the current one. No vessel may be removed meanwhile.
class RunPrefetcher {
 public:
  RunPrefetcher(const VesselCache& cache, std::span<const FeedRun> runs, MonotonicTime now);

  // Call it before each run is applied.
  void advance();

 private:
  static constexpr size_t kLevelCount = 8;

  const VesselCache& cache_;
  std::span<const FeedRun> runs_;
  MonotonicTime now_;
  // The run that reaches the first level next.
  size_t next_index_ = 0;
  // Indexed by run, modulo kLevelCount. Null if the vessel is not held.
  std::array<const HeldVessel*, kLevelCount> vessels_{};
};

}  // namespace subspace
