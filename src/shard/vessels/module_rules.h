#pragma once

#include "shard/vessels/write_rules.h"

// Decides the writes that build a vessel from modules and take it apart, in pure functions. The
// ports of a vessel are its own, and then those of each module in order. A module occupies a port
// that precedes its own.

namespace subspace {

// The rights have been checked, and the visitor's head names the host.
Refusal decide_merge(const WriteContext& write, const v1::Merge& request, EventDraft& visitor,
                     EventDraft& host);
Refusal decide_split(WriteContext write, const VesselSnapshot& vessel, const v1::Split& request,
                     const HostReading& reading, EventDecision& decision);
Refusal decide_docked_state(const v1::SetDockedState& request, EventDraft& draft);

Refusal check_no_foreign_modules(VesselId vessel, const v1::VesselAttributes& attributes);
// Call it while `attributes` has the previous owner.
void transfer_modules(v1::VesselAttributes& attributes, PlayerId new_owner);

}  // namespace subspace
