#include "planned_flight.h"

#include "model/refusal.h"
#include "model/version.h"
#include "orbit/patched_conics.h"

namespace subspace {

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
  std::vector<Burn> burns;
  for (const core::Burn& burn : flight.burns())
    burns.push_back({UniverseTime(burn.time()), {burn.x_m_s(), burn.y_m_s(), burn.z_m_s()}});
  const Motion motion = decode_motion(flight.motion(), UniverseTime(flight.stamp()));
  const StatusOr<std::vector<Motion>> legs = plan_flight(*system, motion, burns, max_leg_count);
  if (!legs.ok()) return refuse(v1::INVALID_ARGUMENT, legs.status().message());
  *result.mutable_flight_plan() = encode_legs(*legs);

  const FlightPath path{motion, *legs};
  const UniverseTime arrival_time =
      path.get_next_leg_time(burns.empty() ? motion.epoch : burns.back().time);
  if (const auto burn = find_circularization_burn(*system, path.get_motion(arrival_time))) {
    core::Burn& message = *result.mutable_circularization_burn();
    message.set_time(burn->time.value);
    message.set_x_m_s(burn->delta_v_m_s.x);
    message.set_y_m_s(burn->delta_v_m_s.y);
    message.set_z_m_s(burn->delta_v_m_s.z);
  }
  return result;
}

}  // namespace subspace
