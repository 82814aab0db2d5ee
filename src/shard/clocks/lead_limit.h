#pragma once

#include "shard/vessels/vessel_rules.h"

// A vessel's shard knows the time at which it last observed the owner. That suffices to accept
// a write; before it refuses one, it reads the owner's clock and decides again.

namespace subspace {

Refusal check_lead_limit(const WriteContext& write, const VesselSnapshot& vessel,
                         const v1::VesselAttributes& attributes);

// If `refusal` is not final until the clock of the owner of `vessel` has been read, that owner.
std::optional<PlayerId> find_unread_owner(const WriteContext& write, const VesselSnapshot& vessel,
                                          const v1::Error& refusal);

// The subspace in which the owner was last observed. For an ownerless vessel, that in which its
// lead limit was set.
std::optional<SubspaceId> find_owner_subspace(const VesselSnapshot& vessel,
                                              const v1::VesselAttributes& attributes);

}  // namespace subspace
