#include "shard/vessels/position_rules.h"

#include "orbit/frames.h"

namespace subspace {

Refusal check_range(const WriteContext& write, const VesselMotion& visitor,
                    const VesselMotion& host, const RangeLimit& limit) {
  const Location first = locate(write.solar_system, visitor.motion, write.stamp);
  const Location second = locate(write.solar_system, host.motion, write.stamp);
  if (first.is_crashed || second.is_crashed) {
    return refuse_vessel(first.is_crashed ? visitor.id : host.id, v1::OUT_OF_RANGE,
                         "the vessel has crashed by time {}", write.stamp);
  }
  const StateVector state = convert_to_frame(write.solar_system, first, second.body, write.stamp);
  const double distance = norm(state.position - second.state.position);
  if (distance > limit.distance_m) {
    return make_error(v1::OUT_OF_RANGE, "distance {:.1f} m exceeds {} {}", distance, limit.name,
                      limit.distance_m);
  }
  const double speed = norm(state.velocity - second.state.velocity);
  if (speed > limit.speed_m_s) {
    return make_error(v1::OUT_OF_RANGE, "relative speed {:.2f} m/s exceeds dock_speed_m_s {}",
                      speed, limit.speed_m_s);
  }
  return std::nullopt;
}

Refusal stamp_at_reading(WriteContext& write, const VesselSnapshot& vessel,
                         const HostReading& reading, const char* parameter, VesselId read_id) {
  const UniverseTime stamp =
      write.rules.stamps_detach_at_host_read ? reading.time.value_or(kEndOfTime) : write.stamp;
  if (reading.host != vessel.head->attributes->get_host() ||
      reading.subspace != write.get_actor_subspace() || stamp > write.stamp) {
    return refuse_vessel(vessel.id, v1::UNAVAILABLE, "{} {} could not be read at time {}",
                         parameter, read_id, write.stamp);
  }
  if (stamp < vessel.head->stamp) {
    return refuse_vessel(vessel.id, v1::UNAVAILABLE,
                         "a write with stamp {} followed the read of {} {} at time {}",
                         vessel.head->stamp, parameter, read_id, stamp);
  }
  write.stamp = stamp;
  return std::nullopt;
}

VesselMotion get_carrier_motion(const WriteContext& write, const VesselSnapshot& vessel,
                                const HostReading& reading) {
  return vessel.head->attributes->is_docked() ? VesselMotion{reading.host, reading.motion}
                                              : get_vessel_motion(*vessel.head, write.stamp);
}

}  // namespace subspace
