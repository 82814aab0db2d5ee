#pragma once

#include <vector>

#include "bench/pilot.h"

namespace subspace::bench {

// One bot's requests about vessels, other than the updates of its ship. Each `time` is the
// scheduled time of the action.
class VesselActions {
 public:
  VesselActions(Session& session, Pilot& pilot);

  // To the imported vessels of the session's account.
  void reset_removable_vessels();

  // The new vessel sheds debris while it drifts away from the pilot's site.
  void launch_vessel(MonotonicTime time);
  // The new vessel's flight plan takes it to two stations, and is replaced twice on the way.
  void launch_planned_vessel(MonotonicTime time);
  // Removes the oldest vessel that the bot owns besides its ship.
  void remove_oldest_vessel(MonotonicTime time);
  // These launch a visitor beside a station, and remove it afterwards.
  void dock_at_station(MonotonicTime time) { visit_station(&VesselActions::dock_visitor, time); }
  void trade_at_station(MonotonicTime time) { visit_station(&VesselActions::trade_goods, time); }
  void purchase_at_station(MonotonicTime time) {
    visit_station(&VesselActions::purchase_goods, time);
  }
  // The visitor docks, merges into the station, and is split off again.
  void attach_module(MonotonicTime time) { visit_station(&VesselActions::merge_visitor, time); }
  void change_definition(MonotonicTime time);
  void fetch_definition(MonotonicTime time);

 private:
  struct Visit {
    VesselId visitor;
    VesselId station;
    uint32_t remaining_trade_count = 0;
  };

  using VisitStep = void (VesselActions::*)(Visit, MonotonicTime);

  const UniverseSpec& get_universe() const { return session_.get_plan().scenario.universe; }
  size_t draw_station_index();
  v1::FlightPlan draw_flight_plan(UniverseTime stamp);
  void replace_flight_plan(VesselId vessel, uint32_t remaining_count, MonotonicTime time);
  void schedule_separation(VesselId parent, const Motion& motion, uint32_t debris_count);
  void shed_debris(VesselId parent, Motion motion, uint32_t debris_count, MonotonicTime time);
  void remove_visitor(Visit visit, MonotonicTime time);
  void record_write(RecordedWrite::Kind kind, Visit visit, const v1::Reply& reply);
  void visit_station(VisitStep first_step, MonotonicTime time);
  void schedule_step(VisitStep step, Visit visit, Duration delay);
  void dock_visitor(Visit visit, MonotonicTime time);
  void undock_visitor(Visit visit, MonotonicTime time);
  void trade_goods(Visit visit, MonotonicTime time);
  void purchase_goods(Visit visit, MonotonicTime time);
  void merge_visitor(Visit visit, MonotonicTime time);
  void split_module(Visit visit, MonotonicTime time);

  Session& session_;
  Pilot& pilot_;
  std::vector<VesselId> removable_vessels_;
};

}  // namespace subspace::bench
