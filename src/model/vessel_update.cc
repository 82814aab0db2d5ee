#include "model/vessel_update.h"

#include "subspace/v1/write.pb.h"

namespace subspace {

VesselUpdate decode_update(const v1::Update& message) {
  return {.vessel = VesselId(message.vessel_id()),
          .update_number = message.update_number(),
          .expected_sequence = message.expected_sequence(),
          .motion = decode_motion(message.state().motion(), UniverseTime(message.stamp())),
          .attitude = message.state().attitude(),
          .payload = message.state().payload()};
}

void encode_update(const VesselUpdate& update, v1::Update& message) {
  message.set_vessel_id(update.vessel.value);
  message.set_stamp(update.motion.epoch.value);
  message.set_update_number(update.update_number);
  message.set_expected_sequence(update.expected_sequence);
  v1::VesselState& state = *message.mutable_state();
  encode_motion(update.motion, *state.mutable_motion());
  state.set_attitude(update.attitude);
  state.set_payload(std::string(update.payload));
}

}  // namespace subspace
