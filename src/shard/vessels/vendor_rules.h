#pragma once

#include "shard/vessels/event_draft.h"
#include "shard/vessels/host_reading.h"

namespace subspace {

// Pure. Everything that it knows about the station is in `reading`.
Refusal decide_purchase(WriteContext write, const VesselSnapshot& buyer,
                        const v1::Purchase& request, const HostReading& reading, EventDraft& draft);

}  // namespace subspace
