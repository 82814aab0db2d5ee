#include "client/requests.h"

#include "model/version.h"
#include "orbit/propagation.h"

namespace subspace {

v1::Focus make_focus(VesselId vessel) {
  v1::Focus focus;
  focus.set_vessel_id(vessel.value);
  return focus;
}

v1::Channel make_channel(std::string name) {
  v1::Channel channel;
  channel.set_name(std::move(name));
  return channel;
}

v1::Channel make_channel(GroupId group) {
  v1::Channel channel;
  channel.set_group_id(group.value);
  return channel;
}

v1::Channel make_channel(PlayerId recipient) {
  v1::Channel channel;
  channel.set_player_id(recipient.value);
  return channel;
}

v1::Channel make_announcements_channel() {
  v1::Channel channel;
  channel.set_announcements(true);
  return channel;
}

v1::Goods make_goods(uint32_t good_id, uint64_t quantity) {
  v1::Goods goods;
  goods.set_good_id(good_id);
  goods.set_quantity(quantity);
  return goods;
}

v1::VesselState make_vessel_state(const Motion& motion) {
  v1::VesselState state;
  encode_motion(motion, *state.mutable_motion());
  return state;
}

v1::VesselState make_vessel_state(BodyId body, const StateVector& state) {
  return make_vessel_state(make_motion(body, UniverseTime(), state));
}

}  // namespace subspace
