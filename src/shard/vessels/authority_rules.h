#pragma once

#include "shard/shard_context.h"
#include "shard/vessels/vessel_rules.h"
#include "subspace/v1/write.pb.h"

// "Authority" in docs/time-rules.md, as pure functions. They compute with src/orbit and with
// correctly rounded operations alone, so that all replicas decide alike.

namespace subspace {

// `motion` and `plan` are to follow `head`, which is not docked and not later than `motion`.
Refusal check_next_state(const WriteContext& write, const Version& head, const Motion& motion,
                         const v1::FlightPlan& plan);

// `head` is the parent's, as above.
Refusal check_separated_states(const WriteContext& write, const Version& head,
                               const v1::Separate& request);

// It precedes the charge of the allowances, and does not apply to a service account.
Refusal check_launch(const ShardContext& context, const v1::Launch& launch);

}  // namespace subspace
