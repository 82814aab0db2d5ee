#include "bench/vessel_actions.h"

#include "bench/vessels.h"
#include "model/version.h"

namespace subspace::bench {
namespace {

constexpr Duration kSeparationInterval = 2s;
constexpr Duration kDockedDuration = 1s;
constexpr Duration kReplanningInterval = 5s;

template <typename Message>
Message make_pair_request(VesselId visitor, VesselId host) {
  Message request;
  request.set_visitor_id(visitor.value);
  request.set_host_id(host.value);
  return request;
}

}  // namespace

VesselActions::VesselActions(Session& session, Pilot& pilot) : session_(session), pilot_(pilot) {
  reset_removable_vessels();
}

void VesselActions::reset_removable_vessels() {
  const std::span<const VesselId> imported = session_.get_imported_vessels();
  removable_vessels_.assign(imported.begin(), imported.end());
}

void VesselActions::launch_vessel(MonotonicTime time) {
  Random& random = session_.get_random();
  const Motion motion =
      draw_launch_motion(pilot_.get_site(), session_.get_client().get_stamp(), random);
  session_.send_request(draw_ship_launch(get_universe(), motion, random), time,
                        [this, motion](const v1::Reply& reply) {
                          if (reply.has_error()) return;
                          schedule_separation(VesselId(reply.write().vessel_id()), motion,
                                              session_.get_cohort().debris_per_launch);
                        });
}

v1::FlightPlan VesselActions::draw_flight_plan(UniverseTime stamp) {
  std::vector<Motion> legs;
  for (const Milliseconds delay : {3s, 20s}) {
    const Site& site = session_.get_plan().sites[draw_station_index()];
    legs.push_back(draw_launch_motion(site, stamp + delay, session_.get_random()));
  }
  return encode_legs(legs);
}

void VesselActions::launch_planned_vessel(MonotonicTime time) {
  Random& random = session_.get_random();
  const UniverseTime stamp = session_.get_client().get_stamp();
  v1::Launch launch = draw_ship_launch(
      get_universe(), draw_launch_motion(pilot_.get_site(), stamp, random), random);
  *launch.mutable_vessel()->mutable_flight_plan() = draw_flight_plan(stamp);
  session_.send_request(std::move(launch), time, [this](const v1::Reply& reply) {
    if (reply.has_error()) return;
    pilot_.schedule_when_ready(session_.get_time() + kReplanningInterval,
                               std::bind_front(&VesselActions::replace_flight_plan, this,
                                               VesselId(reply.write().vessel_id()), 2));
  });
}

void VesselActions::replace_flight_plan(VesselId vessel, uint32_t remaining_count,
                                        MonotonicTime time) {
  if (remaining_count == 0) return removable_vessels_.push_back(vessel);
  const UniverseTime stamp = session_.get_client().get_stamp();
  v1::Update update;
  update.set_vessel_id(vessel.value);
  update.set_stamp(stamp.value);
  *update.mutable_state() =
      make_vessel_state(draw_launch_motion(pilot_.get_site(), stamp, session_.get_random()));
  *update.mutable_flight_plan() = draw_flight_plan(stamp);
  session_.send_request(std::move(update), time, [=, this](const v1::Reply&) {
    pilot_.schedule_when_ready(
        session_.get_time() + kReplanningInterval,
        std::bind_front(&VesselActions::replace_flight_plan, this, vessel, remaining_count - 1));
  });
}

void VesselActions::schedule_separation(VesselId parent, const Motion& motion,
                                        uint32_t debris_count) {
  if (debris_count == 0) return removable_vessels_.push_back(parent);
  pilot_.schedule_when_ready(
      session_.get_time() + kSeparationInterval,
      std::bind_front(&VesselActions::shed_debris, this, parent, motion, debris_count));
}

void VesselActions::shed_debris(VesselId parent, Motion motion, uint32_t debris_count,
                                MonotonicTime time) {
  Random& random = session_.get_random();
  motion = advance_motion(motion, session_.get_client().get_stamp());
  v1::Separate request =
      draw_separation(get_universe(), session_.get_cohort(), parent, motion, random);
  session_.send_request(std::move(request), time, [=, this](const v1::Reply& reply) {
    if (reply.has_error()) return removable_vessels_.push_back(parent);
    removable_vessels_.emplace_back(reply.write().vessel_id());
    schedule_separation(parent, motion, debris_count - 1);
  });
}

void VesselActions::remove_oldest_vessel(MonotonicTime time) {
  if (removable_vessels_.empty()) return;
  v1::Remove request;
  request.set_vessel_id(removable_vessels_.front().value);
  session_.send_request(request, time);
  removable_vessels_.erase(removable_vessels_.begin());
}

void VesselActions::remove_visitor(Visit visit, MonotonicTime time) {
  v1::Remove request;
  request.set_vessel_id(visit.visitor.value);
  session_.send_request(request, time, [this, visit](const v1::Reply& reply) {
    if (!reply.has_error()) record_write(RecordedWrite::Kind::kRemoval, visit, reply);
  });
}

void VesselActions::record_write(RecordedWrite::Kind kind, Visit visit, const v1::Reply& reply) {
  session_.get_meter().get_recorded_writes().add_write(
      kind,
      {visit.visitor, visit.station, UniverseTime(reply.write().stamp()), session_.get_time()});
}

void VesselActions::change_definition(MonotonicTime time) {
  v1::ChangeDefinition request;
  request.set_vessel_id(session_.get_ship().value);
  request.set_definition(draw_definition(get_universe(), session_.get_random()));
  session_.send_request(std::move(request), time);
}

void VesselActions::fetch_definition(MonotonicTime time) {
  v1::GetDefinition request;
  request.set_vessel_id(session_.get_environment().ids.stations[draw_station_index()].value);
  session_.send_request(request, time);
}

size_t VesselActions::draw_station_index() {
  if (session_.get_cohort().visits_hot_station) return session_.get_plan().get_hot_site_index();
  return session_.get_environment().station_distribution.draw_index(session_.get_random());
}

void VesselActions::visit_station(VisitStep first_step, MonotonicTime time) {
  const size_t site_index = draw_station_index();
  const VesselId station = session_.get_environment().ids.stations[site_index];
  const uint32_t trade_count = session_.get_cohort().trades_per_visit;
  const Site& site = session_.get_plan().sites[site_index];
  v1::Launch launch =
      draw_visitor_launch(get_universe(), site.make_motion_at(session_.get_client().get_stamp()),
                          trade_count, session_.get_random());
  session_.send_request(std::move(launch), time, [=, this](const v1::Reply& reply) {
    if (reply.has_error()) return;
    schedule_step(first_step, {VesselId(reply.write().vessel_id()), station, trade_count}, 0s);
  });
}

void VesselActions::schedule_step(VisitStep step, Visit visit, Duration delay) {
  pilot_.schedule_when_ready(session_.get_time() + delay, std::bind_front(step, this, visit));
}

void VesselActions::dock_visitor(Visit visit, MonotonicTime time) {
  const auto request = make_pair_request<v1::Dock>(visit.visitor, visit.station);
  session_.send_request(request, time, [this, visit](const v1::Reply& reply) {
    if (reply.has_error()) return remove_visitor(visit, session_.get_time());
    record_write(RecordedWrite::Kind::kDock, visit, reply);
    schedule_step(&VesselActions::undock_visitor, visit, kDockedDuration);
  });
}

// A visitor stays docked if a later subspace has written to the station meanwhile.
void VesselActions::undock_visitor(Visit visit, MonotonicTime time) {
  const auto request = make_pair_request<v1::Undock>(visit.visitor, visit.station);
  session_.send_request(request, time, [this, visit](const v1::Reply& reply) {
    if (!reply.has_error()) remove_visitor(visit, session_.get_time());
  });
}

void VesselActions::trade_goods(Visit visit, MonotonicTime time) {
  if (visit.remaining_trade_count == 0) return remove_visitor(visit, time);
  --visit.remaining_trade_count;
  session_.send_request(
      make_station_trade(visit.visitor, visit.station), time,
      [this, visit](const v1::Reply&) { schedule_step(&VesselActions::trade_goods, visit, 0s); });
}

void VesselActions::purchase_goods(Visit visit, MonotonicTime time) {
  if (visit.remaining_trade_count == 0) return remove_visitor(visit, time);
  --visit.remaining_trade_count;
  session_.send_request(make_station_purchase(visit.visitor, visit.station), time,
                        [this, visit](const v1::Reply&) {
                          schedule_step(&VesselActions::purchase_goods, visit, 0s);
                        });
}

// The three requests are pipelined, so all are refused if the dock is.
void VesselActions::merge_visitor(Visit visit, MonotonicTime time) {
  session_.send_request(make_pair_request<v1::Dock>(visit.visitor, visit.station), time);
  v1::SetDockedState state;
  state.set_vessel_id(visit.visitor.value);
  state.mutable_pose()->set_attitude(session_.get_random().draw_bits());
  session_.send_request(state, time);
  const auto merge = make_pair_request<v1::Merge>(visit.visitor, visit.station);
  session_.send_request(merge, time, [this, visit](const v1::Reply& reply) {
    if (reply.has_error()) return remove_visitor(visit, session_.get_time());
    schedule_step(&VesselActions::split_module, visit, kDockedDuration);
  });
}

// A module stays if a later subspace has written to the station meanwhile.
void VesselActions::split_module(Visit visit, MonotonicTime time) {
  v1::Split request;
  request.set_vessel_id(visit.station.value);
  request.set_module_id(visit.visitor.value);
  session_.send_request(request, time, [this](const v1::Reply& reply) {
    if (!reply.has_error()) removable_vessels_.emplace_back(reply.write().vessel_id());
  });
}

}  // namespace subspace::bench
