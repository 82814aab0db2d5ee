#include "shard/vessels/hidden_cargo.h"

#include "model/privacy.h"

namespace subspace {

bool is_cargo_hidden(const WriteContext& write, const v1::VesselAttributes& attributes) {
  return write.rules.hides_cargo_in_refusals && hides_cargo_from(write.actor.player, attributes);
}

Refusal attribute_cargo_refusal(const WriteContext& write, VesselId vessel,
                                const v1::VesselAttributes& attributes, Refusal refusal) {
  if (!refusal || !is_cargo_hidden(write, attributes))
    return attribute_refusal(vessel, std::move(refusal));
  return refuse_vessel(vessel, refusal->code(), "the hidden cargo {} the goods",
                       refusal->code() == v1::INSUFFICIENT_GOODS ? "lacks" : "has no capacity for");
}

}  // namespace subspace
