#include "metadata/control_channel.h"

namespace subspace {
namespace {

constexpr Duration kBroadcastTimeout = 2s;

Status make_unreachable_error(NodeId node) {
  return absl::UnavailableError(fmt::format("node {} did not answer", node));
}

}  // namespace

ControlChannel::ControlChannel(EventLoop& loop, PeerNetwork& peers, RequestHandler on_request)
    : loop_(loop),
      peers_(peers),
      on_request_(std::move(on_request)),
      next_call_id_(loop.generate_random()),
      scope_(loop) {
  peers_.set_handler(Service::kControl, this);
}

ControlChannel::~ControlChannel() { peers_.set_handler(Service::kControl, nullptr); }

void ControlChannel::call_node(NodeId node, const internal::ControlRequest& request,
                               Duration timeout, ControlCallback on_done) {
  const uint64_t call_id = next_call_id_++;
  pending_calls_[call_id] = {node, std::move(on_done)};
  internal::ControlMessage message;
  message.set_call_id(call_id);
  *message.mutable_request() = request;
  peers_.send(node, Service::kControl, message);
  loop_.start_timer(peers_.is_link_up(node) ? timeout : 0s, scope_.guard([this, call_id, node] {
    finish_call(call_id, make_unreachable_error(node));
  }));
}

void ControlChannel::call_nodes(const std::vector<NodeId>& nodes,
                                const internal::ControlRequest& request,
                                Callback<void(const ControlResults&)> on_done) {
  struct Collection {
    size_t remaining_count;
    Callback<void(const ControlResults&)> on_done;
    ControlResults results;
  };
  const auto collection = std::make_shared<Collection>(nodes.size(), std::move(on_done));
  if (nodes.empty()) scope_.post([collection] { collection->on_done({}); });
  for (const NodeId node : nodes) {
    call_node(node, request, kBroadcastTimeout,
              [collection, node](StatusOr<internal::ControlResult> result) {
                if (result.ok()) collection->results[node] = *std::move(result);
                if (--collection->remaining_count == 0) collection->on_done(collection->results);
              });
  }
}

bool ControlChannel::on_message(Endpoint sender, std::string_view bytes) {
  internal::ControlMessage message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return false;
  const uint64_t call_id = message.call_id();
  if (message.has_request()) {
    on_request_(message.request(),
                scope_.guard([this, sender, call_id](StatusOr<internal::ControlResult> result) {
                  send_answer(sender.node, call_id, std::move(result));
                }));
  } else if (message.error_code() != 0) {
    const auto code = static_cast<absl::StatusCode>(message.error_code());
    finish_call(call_id, Status(code, message.error_message()));
  } else {
    finish_call(call_id, std::move(*message.mutable_result()));
  }
  return true;
}

void ControlChannel::on_link_down(NodeId peer) {
  std::vector<uint64_t> call_ids;
  for (const auto& [call_id, call] : pending_calls_) {
    if (call.node == peer) call_ids.push_back(call_id);
  }
  for (const uint64_t call_id : call_ids) finish_call(call_id, make_unreachable_error(peer));
}

void ControlChannel::send_answer(NodeId caller, uint64_t call_id,
                                 StatusOr<internal::ControlResult> result) {
  internal::ControlMessage message;
  message.set_call_id(call_id);
  message.set_error_code(result.status().raw_code());
  message.set_error_message(std::string(result.status().message()));
  if (result.ok()) *message.mutable_result() = *std::move(result);
  peers_.send(caller, Service::kControl, message);
}

void ControlChannel::finish_call(uint64_t call_id, StatusOr<internal::ControlResult> result) {
  if (auto call = pending_calls_.extract(call_id)) call.mapped().on_done(std::move(result));
}

}  // namespace subspace
