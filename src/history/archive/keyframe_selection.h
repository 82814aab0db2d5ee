#pragma once

#include <optional>

#include "history/history_options.h"
#include "model/version.h"
#include "orbit/solar_system.h"

namespace subspace {

// What classification remembers of one vessel's earlier versions.
struct KeyframeState {
  std::optional<Motion> last_keyframe;
  bool was_thrusting = false;
  // When the first leg of the last keyframe starts. Zero if that is unknown.
  UniverseTime first_leg_time;
};

// Decides whether `version` is a keyframe, and updates `state`. Call it for each version in order.
// A version is detail only if the last keyframe stays within tolerance of it until `successor`, so
// the error bound holds at every universe time and errors do not accumulate.
bool select_keyframe(const SolarSystem& system, const HistoryOptions& options,
                     const Version& version, const Version& successor, KeyframeState& state);

}  // namespace subspace
