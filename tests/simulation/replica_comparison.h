#pragma once

#include "simulation/run_context.h"

namespace subspace {

// Captures every replica at one cluster time, and requires that the replicas of a shard have equal
// state records. That exposes a state machine that diverges after a restart or a snapshot, even if
// the divergent replica never leads.
void compare_replicas(RunContext& context);

}  // namespace subspace
