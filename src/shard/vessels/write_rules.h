#pragma once

#include <optional>

#include "shard/records/command.h"
#include "shard/vessels/event_draft.h"

// Decides requests that name one vessel. The functions are pure; after a refusal, their output
// parameters are meaningless.

namespace subspace {

struct EventDecision {
  EventDraft draft;
  // Separate and Split only.
  std::optional<EventDraft> part;
  bool ends_control = false;
};

Refusal check_update(const WriteContext& write, const VesselSnapshot& vessel,
                     const VesselUpdate& update);

// Separate, and every write to one existing vessel other than Update and those with a HostReading.
Refusal decide_event(const WriteContext& write, const VesselSnapshot& vessel,
                     const v1::Request& request, EventDecision& decision);

Refusal decide_detach(const WriteContext& write, const VesselSnapshot& visitor,
                      const HostReading& reading, EventDraft& draft);

Refusal check_take_control(const WriteContext& write, const VesselSnapshot& vessel);
// `ownership_stamp` is as in VesselTable::find_ownership_stamp().
Refusal check_release_control(const WriteContext& write, const VesselSnapshot& vessel,
                              std::optional<UniverseTime> ownership_stamp);

}  // namespace subspace
