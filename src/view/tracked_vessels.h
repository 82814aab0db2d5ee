#pragma once

#include <map>
#include <optional>
#include <span>

#include "view/vessel_cursor.h"
#include "view/view_context.h"
#include "view/view_writer.h"
#include "view/viewer.h"

namespace subspace {

// Samples a player's tracked vessels twice a second. A sample keeps its universe time until every
// vessel is known at that time, so it completes at any warp rate and never splits a two-vessel
// write.
class TrackedVessels {
 public:
  TrackedVessels(ViewContext& context, ViewerHost& host, ViewWriter& writer);

  void set_vessels(std::span<const VesselId> vessels);

 private:
  struct Tracked {
    Tracked(SubscriptionPtr subscription, RefreshSchedule& schedule)
        : watch(std::move(subscription)), cursor(*watch->members[0].vessel, schedule) {}

    SubscriptionPtr watch;
    VesselCursor cursor;
    uint64_t written_sequence = 0;
  };

  void take_sample();

  ViewContext& context_;
  ViewerHost& host_;
  ViewWriter& writer_;
  // Only the cursors use it: sampling is periodic.
  RefreshSchedule schedule_{0, nullptr};
  std::map<VesselId, Tracked> vessels_;
  std::optional<UniverseTime> sample_time_;
  Timer sample_timer_;
};

}  // namespace subspace
