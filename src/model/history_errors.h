#pragma once

#include "common/ids.h"
#include "common/time.h"
#include "model/refusal.h"

// The refusals of a write that conflicts with its vessel's history.
//
// A shard holds only live vessels in memory, so it refuses a write to any other with a provisional
// NOT_FOUND. The gateway then reads the vessel's removal, if any, and states the final reason. A
// removal never changes, so that is the reason which held at the decision.

namespace subspace {

// Makes `error` name `vessel`.
v1::Error attribute_error(VesselId vessel, v1::Error error);

v1::Error make_paradox_error(VesselId vessel, UniverseTime newest_stamp, UniverseTime actor_time);
// STALE, without its current_version.
v1::Error make_overtaken_error(VesselId vessel, UniverseTime newest_stamp, UniverseTime stamp);

v1::Error make_provisional_error(VesselId vessel, UniverseTime stamp, UniverseTime actor_time);
bool is_provisional_error(const v1::Error& error);
// `removal` is null if the vessel has none.
v1::Error finalize_error(v1::Error provisional, const v1::VesselVersion* removal);

}  // namespace subspace
