#pragma once

#include "view/subscriptions.h"
#include "view/vessel_cursor.h"

namespace subspace {

// The cursor of a vessel that is or may come into one view.
struct Candidate : VesselCursor {
  using VesselCursor::VesselCursor;

  bool is_scene_member() const { return first_contact != kEndOfTime; }
  // A dormant candidate needs no version.
  bool is_dormant(UniverseTime time) const { return !is_required && time < first_contact; }
  // Zero unless the vessel is docked.
  VesselId get_host() const { return get_version() ? get_version()->get_host() : VesselId(); }
  // Whether the writer has not been given the vessel's current state.
  bool has_change() const { return staged.get() != (is_shown() ? get_version().get() : nullptr); }

  // Needed wherever it is: the focus, the target, their hosts, and visitors of hosts in range.
  bool is_required : 1 = false;
  // Whether it was dormant when it was last examined.
  bool was_dormant : 1 = true;
  // Whether the CandidateSet has it in these lists.
  bool is_listed_due : 1 = false;
  bool is_listed_unsettled : 1 = false;
  bool is_listed_changed : 1 = false;
  bool is_listed_prunable : 1 = false;
  UniverseTime first_contact = kEndOfTime;
  // The version last given to the writer; null if the vessel is not in the view.
  HeldVersionPtr staged;
};

}  // namespace subspace
