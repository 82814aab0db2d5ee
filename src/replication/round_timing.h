#pragma once

#include "common/time.h"

// When the loops that carry an update to its leader wake, relative to the start of a round. See
// journal/decisions/gateway-ticks.md and journal/decisions/relay-ticks.md.

namespace subspace {

// A gateway loop sends its batch this long before the round. That covers reading the pending
// updates, and their way to the leader.
inline constexpr Duration kBatchLeadTime = 1500us;
// Replies wait for the gateway loop's next tick.
inline constexpr Duration kGatewayTickInterval = 2ms;

// A main loop relays the batches of all its gateway loops this long before the round, in one frame
// per leader. A later batch wakes it.
inline constexpr Duration kRelayLeadTime = kBatchLeadTime - 400us;
// Until then it polls at this interval, so only rounds longer than the default take more wake-ups.
inline constexpr Duration kRelayTickInterval = 3ms;

}  // namespace subspace
