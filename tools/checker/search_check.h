#pragma once

#include <optional>

#include "checker/visibility.h"

namespace subspace::checker {

// Whether the privacy of `version`, and the kinds and bounds of `listing`, let it be listed at
// `time`. Empty if rounding or the record leaves that open.
std::optional<bool> is_selected(const Run& run, const Version& version,
                                const v1::ListVessels& listing, uint64_t player_id, int64_t time);

// The distances and the order of `list`, and that it lacks no vessel that is closer at one of a few
// times. `read` has the time of the search.
void check_approaches(const Run& run, const v1::FindApproaches& search,
                      const v1::ApproachList& list, const Read& read, bool scans_all_vessels,
                      Findings& findings);

}  // namespace subspace::checker
