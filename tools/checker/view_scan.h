#pragma once

#include "checker/visibility.h"

namespace subspace::checker {

// A player's view at one moment.
struct ViewSample {
  Read read;
  v1::ViewStatus status = v1::VIEW_STATUS_INCOMPLETE;
  v1::Focus focus;
  std::optional<uint32_t> cut_distance_m;
  HashMap<uint64_t, VersionDigest> versions;
};

// Compares a view that is complete or has no focus with a scan of every vessel of the run.
void scan_view(const Run& run, const ViewSample& view, Findings& findings);

}  // namespace subspace::checker
