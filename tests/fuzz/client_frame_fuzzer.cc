#include <google/protobuf/text_format.h>

#include "fuzz_target.h"
#include "gateway/connection/frame_codec.h"
#include "gateway/connection/update_frame.h"
#include "model/validation.h"
#include "model/version.h"
#include "orbit/trajectory.h"

namespace subspace {
namespace {

// Every replica propagates an accepted state, so one that crashes a node would crash them all.
void check_accepted_state(const v1::VesselState& state, UniverseTime stamp) {
  const SolarSystem& system = SolarSystem::get_built_in();
  const Motion motion = decode_motion(state.motion(), stamp);
  SUBSPACE_CHECK(predict_crash_time(system, motion) > stamp);
  for (const UniverseTime time : {stamp, stamp + 3s, stamp + 400 * kDay, kMaxUniverseTime}) {
    const StateVector result = locate(system, motion, time).state;
    SUBSPACE_CHECK(std::isfinite(norm(result.position)) && std::isfinite(norm(result.velocity)));
  }
}

}  // namespace

std::vector<std::string> make_seed_inputs() {
  const std::string orbit =
      "state <motion <body_id: 5 x_mm: 2000000000 y_mm: 9000000 z_mm: 9000000 vx_um_s: 9000000 "
      "vy_um_s: 1600000000 vz_um_s: 9000000 ax_um_s2: 5000>>";
  std::vector<std::string> inputs;
  for (const std::string& request : std::vector<std::string>{
           "update <vessel_id: 1 update_number: 1 stamp: 100000000000000000 " + orbit + ">",
           "launch <vessel <name: 'a' cargo <good_id: 1 quantity: 2> access <docking "
           "<player_ids: 3>> offers <gives <quantity: 1>> " +
               orbit + ">>",
           "trade <visitor_id: 1 host_id: 2 lot_count: 1 offer <takes <quantity: 1>>>",
           "sync <latest: true focus <surface_point <body_id: 4 x_mm: 6371000000>>>",
           "warp <rate: 10 stop_time: 5>", "track <vessel_ids: [1, 2]>",
           "send_chat <channel <name: 'a'> text: 'b'>", "list_vessels <body_id: 4>",
           "operator_request <create_accounts <accounts <player_id: 1 group_ids: 2>>>",
           "operator_request <create_vessels <vessels <vessel <" + orbit + ">>>>"}) {
    v1::ClientFrame frame;
    SUBSPACE_CHECK(google::protobuf::TextFormat::ParseFromString("request_id: 1 " + request,
                                                                 frame.add_requests()));
    inputs.push_back(frame.SerializeAsString());
  }
  return inputs;
}

void check_input(std::string_view input) {
  const google::protobuf::LogSilencer silencer;
  v1::ClientFrame frame;
  if (parse_client_frame(input, kMaxPlayerFrameFields, frame)) return;
  if (std::vector<UpdateRequest> updates; parse_update_frame(input, input.size(), updates)) {
    SUBSPACE_CHECK(std::equal(updates.begin(), updates.end(), frame.requests().begin(),
                              frame.requests().end(),
                              [](const UpdateRequest& update, const v1::Request& request) {
                                return update.request_id == request.request_id() &&
                                       update.update == decode_update(request.update());
                              }));
  }
  const RequestValidator validator(v1::Settings::default_instance(), SolarSystem::get_built_in());
  std::ignore = validator.check_focus(frame.login().focus());
  for (const v1::Request& request : frame.requests()) {
    if (const Refusal refusal = validator.check_request(request)) {
      SUBSPACE_CHECK(!refusal->message().empty());
    } else if (request.has_update()) {
      check_accepted_state(request.update().state(), UniverseTime(request.update().stamp()));
    }
  }
}

}  // namespace subspace
