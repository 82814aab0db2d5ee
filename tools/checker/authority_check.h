#pragma once

#include "checker/visibility.h"

namespace subspace::checker {

// Whether `request` may deserve `code`, which is UNREACHABLE or CRASHED. `read` spans the times at
// which it may have been decided.
bool can_violate_authority(const Run& run, const Outcome& request, v1::ErrorCode code,
                           const Read& read);

}  // namespace subspace::checker
