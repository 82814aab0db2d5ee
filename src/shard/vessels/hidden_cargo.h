#pragma once

#include "shard/vessels/vessel_rules.h"

namespace subspace {

// Whether a refusal must say nothing about the quantities of this cargo.
bool is_cargo_hidden(const WriteContext& write, const v1::VesselAttributes& attributes);

// Attributes `refusal`, which a change of the cargo has caused, to `vessel`, and drops the
// quantities from its message if the cargo is hidden.
Refusal attribute_cargo_refusal(const WriteContext& write, VesselId vessel,
                                const v1::VesselAttributes& attributes, Refusal refusal);

}  // namespace subspace
