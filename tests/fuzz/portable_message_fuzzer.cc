#include "fuzz_target.h"
#include "subspace/core/core.pb.h"

namespace subspace {
namespace {

template <typename Message>
void check_round_trip(std::string_view input) {
  Message message;
  if (!message.ParseFromArray(input.data(), static_cast<int>(input.size()))) return;
  const std::string encoded = Message(message).SerializeAsString();
  SUBSPACE_CHECK(message.ParseFromString(encoded) && message.SerializeAsString() == encoded);
}

}  // namespace

std::vector<std::string> make_seed_inputs() {
  v1::ServerFrame server_frame;
  server_frame.mutable_welcome()->add_bodies()->set_mu(1.5);
  server_frame.mutable_welcome()->mutable_settings()->set_chat_retention_ms(-1);
  server_frame.mutable_view()->add_left_vessel_ids(7);
  server_frame.mutable_view()->add_versions()->mutable_state()->mutable_motion()->set_ax_um_s2(-3);
  server_frame.add_replies()->mutable_error()->set_message("é");
  v1::ClientFrame client_frame;
  v1::NewVessel& vessel = *client_frame.add_requests()->mutable_launch()->mutable_vessel();
  vessel.mutable_access()->mutable_docking()->add_player_ids(300);
  return {server_frame.SerializeAsString(), client_frame.SerializeAsString()};
}

void check_input(std::string_view input) {
  check_round_trip<v1::ServerFrame>(input);
  check_round_trip<v1::ClientFrame>(input);
  check_round_trip<core::Options>(input);
}

}  // namespace subspace
