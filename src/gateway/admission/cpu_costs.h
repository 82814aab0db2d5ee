#pragma once

#include <cstddef>

#include "common/time.h"
#include "subspace/v1/request.pb.h"

// Estimates of the CPU time that a player's request takes on all nodes together. The measurements
// are in journal/decisions/account-budgets.md.

namespace subspace {

// A landing that was never written has an unknown size, and counts as a large one.
inline constexpr Duration kAbandonedLandingCost = 10ms;
// The same for a page whose connection closes during its read.
inline constexpr Duration kAbandonedPageCost = 10ms;

Duration estimate_transfer_cost(size_t byte_count);
// Of reading or subscribing to `count` single vessels or channels.
Duration estimate_lookup_cost(size_t count);
// Of reading definitions by hash. `byte_count` is uncompressed.
Duration estimate_definition_cost(size_t count, size_t byte_count);
Duration estimate_chat_cost(size_t message_count);
Duration estimate_read_cost(const v1::Reply& reply);
Duration estimate_landing_cost(size_t scene_size);

}  // namespace subspace
