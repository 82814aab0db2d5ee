#pragma once

#include "model/clock.h"
#include "model/refusal.h"
#include "shard/clocks/event.h"
#include "shard/rules.h"
#include "subspace/v1/clock.pb.h"
#include "subspace/v1/settings.pb.h"

namespace subspace {

// Pure functions that change a clock at log time `now`. None lowers the clock's time at `now`, and
// a refusal leaves the clock as it was.
struct ClockRules {
  Refusal start_warp(Clock& clock, const v1::Warp& warp) const;
  void stop_warp(Clock& clock) const;
  // Moves the end of an open-ended warp in progress to warp_timeout_ms from now.
  void extend_warp(Clock& clock) const;
  Refusal sync_clock(Clock& clock, const v1::Sync& sync, const Clock& target) const;

  void apply_login(Clock& clock) const;
  // A warp with a stop_time goes on.
  void apply_logout(Clock& clock, bool stops_offline) const;

  const v1::Settings& settings;
  const EventsByName& events;
  ClusterTime now;
  // As in ShardContext.
  const Rules& rules;
};

}  // namespace subspace
