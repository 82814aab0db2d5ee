#pragma once

#include "shard/mailbox/mailbox_message.h"
#include "shard/vessels/event_draft.h"

// Decides Dock, Undock, Trade and Merge, in pure functions.

namespace subspace {

struct PairDecision {
  EventDraft visitor;
  EventDraft host;
};

// The checks that precede a lock, so that a player cannot hold back another player's vessel.
Refusal check_visitor(const WriteContext& write, const VesselSnapshot& visitor,
                      const v1::Request& request);

// A docked vessel is wherever its carrier is: the vessel to which it is docked. Returns a carrier
// whose position the range check of a trade needs, and which `message` lacks.
std::optional<VesselId> find_missing_carrier(const DecisionRequest& message,
                                             const VesselSnapshot& host);

// No carrier is missing.
Refusal decide_pair_write(const WriteContext& write, const DecisionRequest& message,
                          const VesselSnapshot& host, PairDecision& decision);

}  // namespace subspace
