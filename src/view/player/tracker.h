#pragma once

#include <span>
#include <string>
#include <vector>

#include "view/player/view_owner.h"
#include "view/player/visible_set.h"
#include "view/table/cursor_table.h"

namespace subspace {

// The tracked vessels of one player. At a high warp rate the player's time outruns any fetch, so it
// then reads all of them at one recent time, about twice a second.
class Tracker final : private CursorTable::Owner {
 public:
  // The client holds what `previous`, which may be null, has sent.
  Tracker(ViewContext& context, ViewOwner& owner, std::span<const VesselId> vessels,
          UniverseTime time, const Tracker* previous);

  // `time` never decreases. A `sampling_interval` of zero follows it exactly.
  void refresh(UniverseTime time, ClusterTime log_time, Milliseconds sampling_interval);

  UniverseTime get_due_time() const;
  ClusterTime get_correction_deadline() const { return cursors_.get_correction_deadline(); }
  bool is_exact() const { return cursors_.is_exact(); }

  bool has_changes(ChangeScope scope) const;
  // Appends ServerFrame.tracked_versions, and returns their number.
  size_t append_changes(ChangeScope scope, UniverseTime player_time, PlayerId player,
                        std::string& frame);

 private:
  struct TrackedVessel {
    SubscriptionPtr watch;
    HeldVersionPtr sent;
  };

  void on_due_earlier() override { owner_.request_refresh(); }
  void on_version_changed(RowIndex /*row*/, const HeldVersion* /*previous*/) override {}

  UniverseTime get_tick_time() const;
  void run_tick(UniverseTime time);
  bool has_missed_removal(RowIndex row) const;
  bool has_change(RowIndex row, ChangeScope scope) const;

  ViewContext& context_;
  ViewOwner& owner_;
  // Parallel to the rows, whose vessels the watches hold.
  std::vector<TrackedVessel> vessels_;
  CursorTable cursors_;
  Milliseconds sampling_interval_{0};
  UniverseTime last_tick_time_ = kDistantPast;
};

}  // namespace subspace
