#include "model/version.h"

namespace subspace {

Motion decode_motion(const v1::Motion& message, UniverseTime epoch) {
  return {.epoch = epoch,
          .position_mm = {message.x_mm(), message.y_mm(), message.z_mm()},
          .velocity_um_s = {message.vx_um_s(), message.vy_um_s(), message.vz_um_s()},
          .thrust_um_s2 = {message.ax_um_s2(), message.ay_um_s2(), message.az_um_s2()},
          .body = BodyId(message.body_id()),
          .is_landed = message.is_landed()};
}

Motion make_surface_motion(const v1::SurfacePoint& point) {
  return {.position_mm = {point.x_mm(), point.y_mm(), point.z_mm()},
          .body = BodyId(point.body_id()),
          .is_landed = true};
}

void encode_motion(const Motion& motion, v1::Motion& message) {
  message.set_body_id(motion.body.value);
  message.set_is_landed(motion.is_landed);
  message.set_x_mm(motion.position_mm[0]);
  message.set_y_mm(motion.position_mm[1]);
  message.set_z_mm(motion.position_mm[2]);
  message.set_vx_um_s(motion.velocity_um_s[0]);
  message.set_vy_um_s(motion.velocity_um_s[1]);
  message.set_vz_um_s(motion.velocity_um_s[2]);
  message.set_ax_um_s2(motion.thrust_um_s2[0]);
  message.set_ay_um_s2(motion.thrust_um_s2[1]);
  message.set_az_um_s2(motion.thrust_um_s2[2]);
}

std::vector<Motion> decode_legs(const v1::FlightPlan& plan) {
  std::vector<Motion> legs;
  legs.reserve(plan.legs_size());
  for (const v1::Leg& leg : plan.legs())
    legs.push_back(decode_motion(leg.motion(), UniverseTime(leg.start_time())));
  return legs;
}

v1::FlightPlan encode_legs(std::span<const Motion> legs) {
  v1::FlightPlan plan;
  for (const Motion& motion : legs) {
    v1::Leg& leg = *plan.add_legs();
    leg.set_start_time(motion.epoch.value);
    encode_motion(motion, *leg.mutable_motion());
  }
  return plan;
}

Motion decode_motion_at(const v1::VesselVersion& message, UniverseTime time) {
  // The subtraction wraps, because an application may pass any message.
  const uint64_t epoch = static_cast<uint64_t>(message.stamp()) - message.state_age_ms();
  const Motion motion =
      decode_motion(message.state().motion(), UniverseTime(static_cast<int64_t>(epoch)));
  return FlightPath{motion, decode_legs(message.attributes().flight_plan())}.get_motion(time);
}

Version decode_version(const v1::VesselVersion& message) {
  const UniverseTime stamp(message.stamp());
  return {.vessel = VesselId(message.vessel_id()),
          .sequence = message.sequence(),
          .stamp = stamp,
          .write_kind = message.write_kind(),
          .motion =
              decode_motion(message.state().motion(), stamp - Milliseconds(message.state_age_ms())),
          .attitude = message.state().attitude(),
          .payload = message.state().payload(),
          .attributes = message.has_attributes()
                            ? std::make_shared<const Attributes>(message.attributes())
                            : nullptr,
          .actor = PlayerId(message.actor_id()),
          .cluster_time = ClusterTime(message.cluster_time()),
          .partner = VesselId(message.partner_id()),
          .partner_sequence = message.partner_sequence()};
}

void encode_version(const Version& version, v1::VesselVersion& message) {
  encode_version_without_attributes(version, message);
  *message.mutable_attributes() = version.attributes->decode();
}

void encode_version_without_attributes(const Version& version, v1::VesselVersion& message) {
  message.set_vessel_id(version.vessel.value);
  message.set_sequence(version.sequence);
  message.set_stamp(version.stamp.value);
  message.set_write_kind(version.write_kind);
  v1::VesselState& state = *message.mutable_state();
  encode_motion(version.motion, *state.mutable_motion());
  state.set_attitude(version.attitude);
  state.set_payload(version.payload);
  message.set_state_age_ms((version.stamp - version.motion.epoch).count());
  message.set_actor_id(version.actor.value);
  message.set_cluster_time(version.cluster_time.value);
  message.set_partner_id(version.partner.value);
  message.set_partner_sequence(version.partner_sequence);
}

}  // namespace subspace
