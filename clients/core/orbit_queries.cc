#include "orbit_queries.h"

#include "model/refusal.h"
#include "model/version.h"
#include "model/welcome.h"
#include "orbit/elements.h"
#include "orbit/frames.h"
#include "orbit/patched_conics.h"

namespace subspace {
namespace {

Refusal to_refusal(const Status& status) {
  if (status.ok()) return std::nullopt;
  return make_error(v1::INVALID_ARGUMENT, "{}", status.message());
}

Motion decode_start(const core::Flight& flight) {
  return decode_motion(flight.motion(), UniverseTime(flight.stamp()));
}

StatusOr<std::vector<Motion>> plan_legs(const SolarSystem& system, const core::Flight& flight,
                                        uint32_t max_leg_count) {
  std::vector<Burn> burns;
  for (const core::Burn& burn : flight.burns())
    burns.push_back({UniverseTime(burn.time()), {burn.x_m_s(), burn.y_m_s(), burn.z_m_s()}});
  return plan_flight(system, decode_start(flight), burns, max_leg_count);
}

void encode_burn(const Burn& burn, core::Burn& message) {
  message.set_time(burn.time.value);
  message.set_x_m_s(burn.delta_v_m_s.x);
  message.set_y_m_s(burn.delta_v_m_s.y);
  message.set_z_m_s(burn.delta_v_m_s.z);
}

void encode_location(const Location& location, core::OrbitState& message) {
  message.set_body_id(location.body.value);
  message.set_x_m(location.state.position.x);
  message.set_y_m(location.state.position.y);
  message.set_z_m(location.state.position.z);
  message.set_vx_m_s(location.state.velocity.x);
  message.set_vy_m_s(location.state.velocity.y);
  message.set_vz_m_s(location.state.velocity.z);
  message.set_is_crashed(location.is_crashed);
}

Refusal check_body(const SolarSystem& system, uint32_t body_id) {
  if (system.find_body(BodyId(body_id)) != nullptr) return std::nullopt;
  return make_error(v1::INVALID_ARGUMENT, "body {} is outside the range 1 to {}", body_id,
                    system.get_bodies().size());
}

Refusal check_range(std::string_view name, double value, double min, double max) {
  if (value >= min && value <= max) return std::nullopt;
  return make_error(v1::INVALID_ARGUMENT, "{} {} is outside the range {} to {}", name, value, min,
                    max);
}

// The ranges are those of a bodies file.
Refusal check_bodies(const SolarSystem& system) {
  for (const Body& body : system.get_bodies()) {
    SUBSPACE_RETURN_IF_REFUSED(check_range("radius_m", body.radius_m, 1, 1e12));
    SUBSPACE_RETURN_IF_REFUSED(
        check_range("mu", body.mu, 1, body.radius_m * kMaxSpeedMS * kMaxSpeedMS / 2));
    if (body.rotation_period_s != 0) {
      SUBSPACE_RETURN_IF_REFUSED(
          check_range("|rotation_period_s|", std::abs(body.rotation_period_s), 1, 1e12));
    }
    if (!body.has_parent()) continue;
    SUBSPACE_RETURN_IF_REFUSED(check_range("sphere_of_influence_m", body.sphere_of_influence_m,
                                           body.radius_m, kMaxDistanceM));
    SUBSPACE_RETURN_IF_REFUSED(to_refusal(validate_motion(system, body.orbit)));
  }
  return std::nullopt;
}

Refusal convert_elements(const SolarSystem& system, const core::OrbitalElements& message,
                         v1::Motion& result) {
  SUBSPACE_RETURN_IF_REFUSED(check_body(system, message.parent_id()));
  const OrbitalElements elements{message.semi_major_axis_m(),      message.eccentricity(),
                                 message.inclination_deg(),        message.ascending_node_deg(),
                                 message.periapsis_argument_deg(), message.mean_anomaly_deg()};
  SUBSPACE_RETURN_IF_REFUSED(
      check_range("semi_major_axis_m", elements.semi_major_axis_m, 1, kMaxDistanceM));
  SUBSPACE_RETURN_IF_REFUSED(
      check_range("eccentricity", elements.eccentricity, 0, kMaxEccentricity));
  for (const double angle_deg : {elements.inclination_deg, elements.ascending_node_deg,
                                 elements.periapsis_argument_deg, elements.mean_anomaly_deg})
    SUBSPACE_RETURN_IF_REFUSED(check_range("an angle", angle_deg, -360, 360));
  const Body& parent = system.get_body(BodyId(message.parent_id()));
  encode_motion(make_motion(parent.id, UniverseTime(), compute_state(elements, parent.mu)), result);
  return std::nullopt;
}

Refusal convert_state(const SolarSystem& system, const core::OrbitQuery& query,
                      core::OrbitState& result) {
  const core::OrbitState& state = query.convert_to_frame();
  SUBSPACE_RETURN_IF_REFUSED(check_body(system, state.body_id()));
  SUBSPACE_RETURN_IF_REFUSED(check_body(system, query.body_id()));
  const Location source{
      BodyId(state.body_id()),
      {{state.x_m(), state.y_m(), state.z_m()}, {state.vx_m_s(), state.vy_m_s(), state.vz_m_s()}}};
  const BodyId body(query.body_id());
  encode_location({body, convert_to_frame(system, source, body, UniverseTime(query.time())),
                   state.is_crashed()},
                  result);
  return std::nullopt;
}

Refusal run_query(std::string_view encoded_query, core::OrbitResult& result) {
  core::OrbitQuery query;
  if (!query.ParseFromString(encoded_query))
    return make_error(v1::INVALID_ARGUMENT, "query is not a core.OrbitQuery");
  const std::optional<SolarSystem> system = decode_bodies(query.system());
  if (!system) return make_error(v1::INVALID_ARGUMENT, "system.bodies is not a tree of bodies");
  SUBSPACE_RETURN_IF_REFUSED(check_bodies(*system));
  if (query.time() < -kMaxUniverseTime.value || query.time() > kMaxUniverseTime.value) {
    return make_error(v1::INVALID_ARGUMENT, "time {0} is outside the range -{1} to {1}",
                      query.time(), kMaxUniverseTime.value);
  }
  switch (query.kind_case()) {
    case core::OrbitQuery::kConvertElements:
      return convert_elements(*system, query.convert_elements(), *result.mutable_motion());
    case core::OrbitQuery::kConvertToFrame:
      return convert_state(*system, query, *result.mutable_state());
    case core::OrbitQuery::kLocate: {
      const Motion motion = decode_start(query.locate());
      SUBSPACE_RETURN_IF_REFUSED(to_refusal(validate_motion(*system, motion)));
      encode_location(locate(*system, motion, UniverseTime(query.time())), *result.mutable_state());
      return std::nullopt;
    }
    case core::OrbitQuery::kPlanFlight: {
      const auto legs = plan_legs(*system, query.plan_flight(), query.max_leg_count());
      if (!legs.ok()) return to_refusal(legs.status());
      *result.mutable_flight_plan() = encode_legs(*legs);
      return std::nullopt;
    }
    case core::OrbitQuery::kCircularize: {
      const Motion motion = decode_start(query.circularize());
      SUBSPACE_RETURN_IF_REFUSED(to_refusal(validate_motion(*system, motion)));
      if (const auto burn = find_circularization_burn(*system, motion))
        encode_burn(*burn, *result.mutable_burn());
      return std::nullopt;
    }
    case core::OrbitQuery::KIND_NOT_SET:
      break;
  }
  return make_error(v1::INVALID_ARGUMENT, "OrbitQuery.kind is not set");
}

}  // namespace

core::PlannedFlight make_planned_flight(const SolarSystem* system, uint32_t max_leg_count,
                                        std::string_view encoded_flight) {
  core::PlannedFlight result;
  const auto refuse = [&](v1::ErrorCode code, std::string_view message) {
    *result.mutable_error() = make_error(code, "{}", message);
    return result;
  };
  if (system == nullptr) return refuse(v1::UNAVAILABLE, "no Welcome has stated the bodies yet");
  core::Flight flight;
  if (!flight.ParseFromString(encoded_flight))
    return refuse(v1::INVALID_ARGUMENT, "flight is not a core.Flight");
  const StatusOr<std::vector<Motion>> legs = plan_legs(*system, flight, max_leg_count);
  if (!legs.ok()) return refuse(v1::INVALID_ARGUMENT, legs.status().message());
  *result.mutable_flight_plan() = encode_legs(*legs);

  const Motion motion = decode_start(flight);
  const FlightPath path{motion, *legs};
  const UniverseTime arrival_time = path.get_next_leg_time(
      flight.burns().empty() ? motion.epoch : UniverseTime(flight.burns().back().time()));
  if (const auto burn = find_circularization_burn(*system, path.get_motion(arrival_time)))
    encode_burn(*burn, *result.mutable_circularization_burn());
  return result;
}

core::OrbitResult answer_orbit_query(std::string_view encoded_query) {
  core::OrbitResult result;
  if (Refusal refusal = run_query(encoded_query, result)) *result.mutable_error() = *refusal;
  return result;
}

}  // namespace subspace
