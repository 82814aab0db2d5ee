#include "simulation/faulty_client.h"

#include "model/protocol.h"
#include "simulation/random_choice.h"

namespace subspace {
namespace {

// Just over the gateway's timeout for a slow reader.
constexpr int kStalledSeconds = 17;
constexpr size_t kMinRefusalBytes = 32;

}  // namespace

FaultyClient::FaultyClient(RunContext& context, SimulatedMachine& machine, NodeId node)
    : context_(context),
      expected_code_(choose_value(context.get_random(),
                                  {v1::MALFORMED_FRAME, v1::LIMIT_EXCEEDED, v1::UNSUPPORTED_VERSION,
                                   v1::UNAUTHENTICATED, v1::LOGIN_TIMED_OUT, v1::SLOW_READER})),
      connection_(machine.get_network().connect(context.cluster.get_record(node).client_address())),
      keepalive_timer_(machine.get_loop(), [this] { send_keepalive(); }) {
  connection_->set_handler(*this, kMaxServerFrameBytes);
  connection_->send(make_first_frame());
}

// It logs in as an operator, because a player would appear in the universe but not in the record.
std::string FaultyClient::make_first_frame() const {
  v1::ClientFrame frame;
  v1::Login& login = *frame.mutable_login();
  login.set_client_id(1);
  if (expected_code_ != v1::UNSUPPORTED_VERSION) login.set_protocol_version(kProtocolVersion);
  login.set_token(context_.cluster.sign_token(Identity::make_operator()));
  if (expected_code_ == v1::UNAUTHENTICATED) login.mutable_token()->append("AAAA");
  if (expected_code_ == v1::LIMIT_EXCEEDED) login.mutable_token()->append(kMaxLoginFrameBytes, 'A');
  std::string bytes = frame.SerializeAsString();
  if (expected_code_ == v1::MALFORMED_FRAME)
    bytes.resize(context_.get_random().generate_below(bytes.size()));
  return bytes;
}

void FaultyClient::on_frame(std::string_view bytes) {
  v1::ServerFrame frame;
  SUBSPACE_CHECK(frame.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())));
  is_logged_in_ |= frame.has_welcome();
  if (frame.has_welcome() && expected_code_ == v1::SLOW_READER) stop_reading();
  if (!frame.has_disconnect()) return;
  const v1::ErrorCode code = frame.disconnect().code();
  ++context_.result.counts["error." + v1::ErrorCode_Name(code)];
  // A fault may delay any frame past login_timeout_ms.
  if (code == expected_code_ || code == v1::LOGIN_TIMED_OUT) return;
  // A fault may also isolate the node, which then refuses valid logins.
  const bool has_valid_login =
      expected_code_ == v1::LOGIN_TIMED_OUT || expected_code_ == v1::SLOW_READER;
  if (code == v1::UNAVAILABLE && has_valid_login && !is_logged_in_) return;
  // A clean stop ends every connection, whether or not the node has read its bad frame.
  if (code == v1::UNAVAILABLE && frame.disconnect().message() == "this node is stopping") return;
  context_.add_failure(fmt::format("a faulty client expected {}, and got {}",
                                   v1::ErrorCode_Name(expected_code_), frame.ShortDebugString()));
}

// The refusals of these requests fill the socket buffers and the gateway's queue.
void FaultyClient::stop_reading() {
  connection_->set_reading_paused(true);
  const FabricOptions& network = context_.config.network;
  const size_t reply_bytes = network.send_buffer_bytes + network.receive_window_bytes + (64 << 10);
  v1::ClientFrame frame;
  v1::Request& request = *frame.add_requests();
  for (size_t index = 0; index < reply_bytes / kMinRefusalBytes; ++index) {
    request.set_request_id(index + 1);
    connection_->send(frame.SerializeAsString());
  }
  keepalive_timer_.start_periodic(1s);
}

void FaultyClient::send_keepalive() {
  connection_->send("");
  if (++keepalive_count_ == kStalledSeconds) connection_->set_reading_paused(false);
}

}  // namespace subspace
