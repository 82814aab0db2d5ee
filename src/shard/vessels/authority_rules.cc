#include "shard/vessels/authority_rules.h"

#include <algorithm>
#include <limits>

#include "orbit/frames.h"
#include "orbit/written_state.h"

namespace subspace {
namespace {

// For the integration error of a client. It grows with time, so more writes gain nothing by it.
constexpr double kMaxDriftMS = 10;
// For the rounding of a state.
constexpr double kPositionToleranceM = 0.05;
constexpr double kVelocityToleranceMS = 0.001;
// Of a sphere of influence. Within it, a state may not name a body outside, and so shed gravity.
constexpr double kMinDepartureFraction = 0.9;

struct Universe {
  const v1::Settings& settings;
  const SolarSystem& solar_system;
};

// Where a vessel is that has not thrust since `epoch`.
struct Coast {
  UniverseTime epoch;
  Location location;
  bool is_on_surface = false;
};

// A wreck rests where it crashed.
Coast make_coast(const SolarSystem& system, const Motion& motion, UniverseTime time) {
  Coast coast{motion.epoch, {motion.body}, motion.is_landed};
  const TrajectoryEnd end = predict_trajectory_end(system, motion);
  if (time < end.time) {
    coast.location.state = propagate_without_thrust(system, motion, time);
  } else if (end.kind == TrajectoryEnd::Kind::kEscape) {
    coast = make_coast(system, continue_around_parent(system, motion, end.time), time);
    coast.epoch = motion.epoch;
  } else {
    const Vector3 position = to_body_fixed(system.get_body(motion.body), end.time,
                                           propagate(system, motion, end.time).position);
    const Motion wreck = make_landed_motion(motion.body, end.time, position);
    coast.location = {motion.body, propagate(system, wreck, time), /*is_crashed=*/true};
    coast.is_on_surface = true;
  }
  return coast;
}

Refusal check_thrust(const v1::Settings& settings, const Motion& motion) {
  const double thrust = norm(to_vector(motion.thrust_um_s2, 1e-6));
  if (thrust <= settings.max_acceleration_m_s2() + kVelocityToleranceMS) return std::nullopt;
  return make_error(v1::UNREACHABLE, "thrust {:.3f} m/s^2 exceeds max_acceleration_m_s2 {}", thrust,
                    settings.max_acceleration_m_s2());
}

Refusal check_central_body(const SolarSystem& system, const Location& from, BodyId body) {
  const Body& former = system.get_body(from.body);
  BodyId ancestor = body;
  while (ancestor > former.id) ancestor = system.get_body(ancestor).parent;
  if (ancestor == former.id) return std::nullopt;
  const double distance_m = norm(from.state.position);
  const double min_distance_m = kMinDepartureFraction * former.sphere_of_influence_m;
  if (distance_m >= min_distance_m) return std::nullopt;
  return make_error(v1::UNREACHABLE,
                    "body_id {} is unreachable under max_acceleration_m_s2: the vessel is {:.0f} m "
                    "from the centre of {}, and leaves it only beyond {:.0f} m",
                    body, distance_m, former.name, min_distance_m);
}

// `offset_m` is how far from the coasting vessel the state may start.
Refusal check_reachable(const Universe& universe, const Coast& coast, const Motion& motion,
                        double offset_m) {
  const v1::Settings& settings = universe.settings;
  SUBSPACE_RETURN_IF_REFUSED(check_thrust(settings, motion));
  SUBSPACE_RETURN_IF_REFUSED(
      check_central_body(universe.solar_system, coast.location, motion.body));
  const StateVector expected =
      convert_to_frame(universe.solar_system, coast.location, motion.body, motion.epoch);
  const StateVector actual = propagate_without_thrust(universe.solar_system, motion, motion.epoch);

  const Milliseconds burn =
      std::min(motion.epoch - coast.epoch, Milliseconds(settings.max_burn_ms()));
  const double burn_s = to_seconds(burn);
  const double delta_v = settings.max_acceleration_m_s2() * burn_s;
  const double surface_speed =
      coast.is_on_surface || motion.is_landed ? settings.max_surface_speed_m_s() : 0;
  const auto check_deviation = [&](const char* quantity, const char* unit, double deviation,
                                   double limit) -> Refusal {
    if (deviation <= limit) return std::nullopt;
    return make_error(v1::UNREACHABLE,
                      "{0} is {2:.3f} {1} from that of the coasting vessel, and "
                      "max_acceleration_m_s2 {4} allows {3:.3f} {1} in {5} ms",
                      quantity, unit, deviation, limit, settings.max_acceleration_m_s2(),
                      burn.count());
  };
  SUBSPACE_RETURN_IF_REFUSED(check_deviation(
      "position", "m", norm(actual.position - expected.position),
      (delta_v / 2 + surface_speed + kMaxDriftMS) * burn_s + kPositionToleranceM + offset_m));
  return check_deviation("velocity", "m/s", norm(actual.velocity - expected.velocity),
                         delta_v + surface_speed + kVelocityToleranceMS);
}

Refusal check_step(const Universe& universe, const Motion& previous, const Motion& motion,
                   double offset_m) {
  const Coast coast = make_coast(universe.solar_system, previous, motion.epoch);
  if (coast.location.is_crashed && universe.settings.are_crashes_final()) {
    return make_error(v1::CRASHED,
                      "time {} is not before the crash at time {}, and are_crashes_final is true",
                      motion.epoch, predict_crash_time(universe.solar_system, previous));
  }
  if (universe.settings.max_acceleration_m_s2() == 0) return std::nullopt;
  return check_reachable(universe, coast, motion, offset_m);
}

Refusal check_legs(const Universe& universe, Motion previous, const v1::FlightPlan& plan) {
  for (int index = 0; const Motion& leg : decode_legs(plan)) {
    if (const Refusal refusal = check_step(universe, previous, leg, 0))
      return make_error(refusal->code(), "flight_plan.legs[{}]: {}", index, refusal->message());
    previous = leg;
    ++index;
  }
  return std::nullopt;
}

Refusal check_successor(const WriteContext& write, const Version& head, const Motion& motion,
                        const v1::FlightPlan& plan, double offset_m) {
  if ((write.settings.max_acceleration_m_s2() == 0 && !write.settings.are_crashes_final()) ||
      write.actor.is_service || !write.rules.enforces_authority) {
    return std::nullopt;
  }
  const Universe universe{write.settings, write.solar_system};
  SUBSPACE_RETURN_IF_REFUSED(
      check_step(universe, head.get_path().get_motion(motion.epoch), motion, offset_m));
  return plan.legs().empty() ? Refusal() : check_legs(universe, motion, plan);
}

Refusal check_launch_site(const Universe& universe, const Motion& motion) {
  const Body& body = universe.solar_system.get_body(motion.body);
  const double altitude_m =
      motion.is_landed ? 0 : make_conic(body, motion).get_apoapsis() - body.radius_m;
  // Of the site that the launch misses by least.
  double excess_m = std::numeric_limits<double>::infinity();
  std::string cause = fmt::format("none of the launch_sites is {} {}",
                                  motion.is_landed ? "on" : "in orbit of", body.name);
  const auto& sites = universe.settings.launch_sites();
  for (int index = 0; index < sites.size(); ++index) {
    const v1::LaunchSite& site = sites[index];
    if (site.body_id() != body.id.value || motion.is_landed != (site.radius_m() > 0)) continue;
    const double value_m =
        motion.is_landed
            ? norm(get_written_state(motion).position -
                   get_surface_position(body, site.latitude_deg(), site.longitude_deg()))
            : altitude_m;
    const uint64_t limit_m = motion.is_landed ? site.radius_m() : site.max_orbit_altitude_m();
    if (value_m <= static_cast<double>(limit_m)) return std::nullopt;
    if (value_m - static_cast<double>(limit_m) > excess_m) continue;
    excess_m = value_m - static_cast<double>(limit_m);
    cause = fmt::format("{} {:.0f} m exceeds launch_sites[{}].{} {}",
                        motion.is_landed ? "distance" : "apoapsis altitude", value_m, index,
                        motion.is_landed ? "radius_m" : "max_orbit_altitude_m", limit_m);
  }
  return make_error(v1::UNREACHABLE, "{}", cause);
}

}  // namespace

Refusal check_next_state(const WriteContext& write, const Version& head, const Motion& motion,
                         const v1::FlightPlan& plan) {
  return attribute_refusal(head.vessel, check_successor(write, head, motion, plan, 0));
}

Refusal check_separated_states(const WriteContext& write, const Version& head,
                               const v1::Separate& request) {
  SUBSPACE_RETURN_IF_REFUSED(check_next_state(
      write, head, decode_motion(request.state().motion(), write.stamp), request.flight_plan()));
  const Refusal refusal =
      check_successor(write, head, decode_motion(request.part().state().motion(), write.stamp),
                      request.part().flight_plan(), write.settings.dock_distance_m());
  if (!refusal) return std::nullopt;
  return refuse_vessel(head.vessel, refusal->code(), "part: {}", refusal->message());
}

Refusal check_launch(const ShardContext& context, const v1::Launch& launch) {
  if (!context.rules.enforces_authority) return std::nullopt;
  const Universe universe{context.settings, context.solar_system};
  const Motion motion =
      decode_motion(launch.vessel().state().motion(), UniverseTime(launch.stamp()));
  if (!context.settings.launch_sites().empty())
    SUBSPACE_RETURN_IF_REFUSED(check_launch_site(universe, motion));
  if (context.settings.max_acceleration_m_s2() > 0)
    SUBSPACE_RETURN_IF_REFUSED(check_thrust(context.settings, motion));
  return check_legs(universe, motion, launch.vessel().flight_plan());
}

}  // namespace subspace
