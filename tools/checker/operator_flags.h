#pragma once

#include "checker/run.h"

// Boolean state that operator requests set and clear.

namespace subspace::checker {

// Each tells whether the state may have had `value` at some real time from `start` to `end`.

bool can_service_role_be(const Run& run, uint64_t player_id, bool value, MonotonicTime start,
                         MonotonicTime end);
// Of the offer that `purchase` names.
bool can_suspension_be(const Run& run, const v1::Purchase& purchase, bool value,
                       MonotonicTime start, MonotonicTime end);

}  // namespace subspace::checker
