#pragma once

#include "shard/vessels/vessel_rules.h"
#include "subspace/v1/write.pb.h"

// The steps of accepting an offer, in the order in which they are called.

namespace subspace {

Refusal check_offer_permission(const Actor& actor, const v1::Trade& trade,
                               const v1::VesselAttributes& host);

Refusal check_offer(const WriteContext& write, const v1::Trade& trade,
                    const v1::VesselAttributes& host);

// Moves the goods, and deletes the offer unless it is a standing offer.
Refusal exchange_goods(const WriteContext& write, const v1::Trade& trade,
                       v1::VesselAttributes& visitor, v1::VesselAttributes& host);

}  // namespace subspace
