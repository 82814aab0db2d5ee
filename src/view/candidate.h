#pragma once

#include <memory>
#include <optional>

#include "subspace/v1/settings.pb.h"
#include "view/subscriptions.h"
#include "view/vessel_cursor.h"

namespace subspace {

// A vessel that is or may come into one view.
struct Candidate {
  Candidate(HeldVessel& vessel, RefreshSchedule& schedule) : cursor(vessel, schedule) {}

  bool is_scene_member() const { return first_contact != kEndOfTime; }
  // A dormant candidate needs no version.
  bool is_dormant(UniverseTime time) const { return !is_required && time < first_contact; }
  // Zero unless the vessel is docked.
  VesselId get_host() const {
    return cursor.get_version() ? cursor.get_version()->attributes->get_host() : VesselId();
  }
  // Whether the writer has not been given the vessel's current state.
  bool has_change() const {
    return staged.get() != (is_in_view ? cursor.get_version().get() : nullptr);
  }

  // Holds a required vessel that the scene does not. It outlives the cursor.
  SubscriptionPtr watch;
  UniverseTime first_contact = kEndOfTime;
  // When the vessel may have crossed the view's boundary.
  UniverseTime motion_due_time = kDistantPast;
  // Needed wherever it is: the focus, the target, their hosts, and visitors of hosts in range.
  bool is_required = false;
  // Never cut.
  bool is_pinned = false;
  bool is_in_view = false;
  // Whether the CandidateSet has it in these lists.
  bool is_listed_unsettled = false;
  bool is_listed_changed = false;
  VesselCursor cursor;
  // From the focus, at the last measurement. Infinite for a docked visitor.
  Separation separation;
  // The same distance, but a docked visitor has its host's.
  double distance_m = kInfiniteDistance;
  // The version last given to the writer; null if the vessel is not in the view.
  HeldVersionPtr staged;
};

using CandidateMap = HashMap<VesselId, std::unique_ptr<Candidate>>;

// The distances that divide the candidates of one view.
struct ViewBounds {
  // How far from the focus the view extends.
  double get_reach() const { return cut_distance_m.value_or(radius_m); }
  // How far a vessel at `distance_m` can move without changing the view.
  double get_margin(double distance_m) const;
  // Whether each version of `candidate` has to be delivered without waiting for a survey.
  bool is_near(const Candidate& candidate, UniverseTime time) const;

  double radius_m = 0;
  std::optional<double> cut_distance_m;
  double near_distance_m = kInfiniteDistance;
};

// Sets `is_in_view` of every candidate from its distance.
ViewBounds select_vessels(CandidateMap& candidates, const v1::Settings& settings,
                          UniverseTime time);

}  // namespace subspace
