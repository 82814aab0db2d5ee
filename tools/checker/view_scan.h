#pragma once

#include "checker/scan_index.h"
#include "checker/visibility.h"

namespace subspace::checker {

// A player's view at one moment.
struct ViewSample {
  Read read;
  v1::ViewStatus status = v1::VIEW_STATUS_INCOMPLETE;
  v1::Focus focus;
  std::optional<uint32_t> cut_distance_m;
  ViewQuality quality;
  HashMap<uint64_t, VersionDigest> versions;
};

// These take a view that is complete or has no focus.

// Checks that each vessel of `view` belongs there.
void check_view_members(const Run& run, const ViewSample& view, Findings& findings);
// Also checks that no vessel of the run is missing, and that the near set is up to date.
void scan_view(const Run& run, const ScanIndex& index, const ViewSample& view, Findings& findings);

}  // namespace subspace::checker
