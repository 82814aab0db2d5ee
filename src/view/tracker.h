#pragma once

#include <map>
#include <span>

#include "view/vessel_cursor.h"
#include "view/view_context.h"
#include "view/view_writer.h"

namespace subspace {

// The tracked vessels of one player. At a high warp rate the player's time outruns any fetch, so it
// then reads all of them at one recent time, about twice a second.
class Tracker {
 public:
  Tracker(ViewContext& context, RefreshSchedule::Owner& owner);

  void set_vessels(std::span<const VesselId> vessels, UniverseTime time, ViewWriter& writer);

  // `time` never decreases. This does nothing before the due time. A `sampling_interval` of zero
  // follows the player's time exactly.
  void refresh(UniverseTime time, Milliseconds sampling_interval);
  // Also applies the versions that would have waited for a survey.
  void survey_vessels(UniverseTime time);

  UniverseTime get_due_time() const;
  bool is_exact() const { return is_exact_; }

  bool has_pair_change() const;
  // Unless `allows_pair_changes`, versions that may reveal a two-vessel write stay behind.
  void stage_changes(ViewWriter& writer, bool allows_pair_changes);

 private:
  struct TrackedVessel {
    TrackedVessel(SubscriptionPtr vessel_watch, RefreshSchedule& schedule)
        : watch(std::move(vessel_watch)), cursor(*watch->members[0].vessel, schedule) {}

    bool has_change() const { return cursor.get_version() && cursor.get_version() != staged; }
    bool has_pair_change() const {
      return has_change() && reveals_pair_write(staged.get(), *cursor.get_version());
    }

    SubscriptionPtr watch;
    VesselCursor cursor;
    HeldVersionPtr staged;
  };

  UniverseTime get_next_sample_time() const;

  // Most players track nothing, and their frames read only these three members.
  bool is_exact_ = true;
  bool has_changes_ = false;
  bool is_empty_ = true;
  ViewContext& context_;
  RefreshSchedule schedule_;
  std::map<VesselId, TrackedVessel> vessels_;
  Milliseconds sampling_interval_{0};
  // The time at which the cursors were last read.
  UniverseTime time_ = kDistantPast;
  Waiter horizon_waiter_;
};

}  // namespace subspace
