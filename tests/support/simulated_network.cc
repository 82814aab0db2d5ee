#include "support/simulated_network.h"

#include <charconv>
#include <optional>
#include <utility>

#include <fmt/core.h>

#include "common/check.h"
#include "support/simulated_socket.h"

namespace subspace {
namespace {

constexpr uint16_t kFirstEphemeralPort = 32768;

struct HostAndPort {
  std::string_view host_name;
  uint16_t port = 0;
};

std::optional<HostAndPort> split_address(std::string_view address) {
  const size_t colon = address.rfind(':');
  if (colon == std::string_view::npos) return std::nullopt;
  HostAndPort result{address.substr(0, colon)};
  const char* end = address.data() + address.size();
  const auto [parsed_end, error] = std::from_chars(address.data() + colon + 1, end, result.port);
  if (error != std::errc() || parsed_end != end) return std::nullopt;
  return result;
}

// The host refers to the handler weakly, so destroying the listener frees its port.
class SimulatedListener final : public Listener {
 public:
  SimulatedListener(std::string address, std::shared_ptr<Network::AcceptHandler> on_accept)
      : address_(std::move(address)), on_accept_(std::move(on_accept)) {}

  std::string get_address() const override { return address_; }

 private:
  std::string address_;
  std::shared_ptr<Network::AcceptHandler> on_accept_;
};

}  // namespace

SimulatedNetwork::SimulatedNetwork(NetworkFabric& fabric, std::string_view host_name,
                                   SimulatedEventLoop& loop)
    : fabric_(fabric), host_(fabric.find_or_add_host(host_name)) {
  const bool is_host_name_in_use = host_.loop != nullptr;
  SUBSPACE_CHECK(!is_host_name_in_use);
  host_.loop = &loop;
  if (!std::exchange(host_.is_powered, true)) fabric_.retry_stalled_sockets(0);
}

StatusOr<std::unique_ptr<Listener>> SimulatedNetwork::listen(std::string_view address,
                                                             AcceptHandler on_accept) {
  if (has_exited_) return absl::AbortedError("the simulated process has crashed");
  const std::optional<HostAndPort> local = split_address(address);
  if (!local || (local->host_name != host_.name && local->host_name != "0.0.0.0")) {
    return absl::InvalidArgumentError(
        fmt::format("listen address {} must be {}:<port> or 0.0.0.0:<port>", address, host_.name));
  }
  uint16_t port = local->port == 0 ? kFirstEphemeralPort : local->port;
  for (; !host_.listeners[port].expired(); ++port) {
    if (local->port != 0) {
      return absl::AlreadyExistsError(fmt::format("listen address {} is in use", address));
    }
  }
  auto handler = std::make_shared<AcceptHandler>(std::move(on_accept));
  host_.listeners[port] = handler;
  return std::make_unique<SimulatedListener>(fmt::format("{}:{}", host_.name, port),
                                             std::move(handler));
}

std::unique_ptr<Connection> SimulatedNetwork::connect(std::string_view address) {
  return connect_to(resolve_address(address));
}

SimulatedNetwork::Endpoint SimulatedNetwork::resolve_address(std::string_view address) {
  const HostAndPort remote = split_address(address).value_or(HostAndPort{});
  return {fabric_.resolve_name(remote.host_name), remote.port};
}

std::unique_ptr<Connection> SimulatedNetwork::connect_to(const Endpoint& endpoint) {
  const auto socket = std::make_shared<SimulatedSocket>(fabric_, host_, endpoint.host);
  if (!has_exited_) socket->connect(endpoint.port);
  return socket->create_connection();
}

std::shared_ptr<DatagramSender> SimulatedNetwork::open_datagram_socket(
    uint16_t port, SimulatedDatagramSocket::Receiver receiver) {
  // Ports are reused at once, so a new connection receives the datagrams of an old one.
  if (port == 0) {
    port = kFirstEphemeralPort;
    while (!host_.datagram_sockets[port].expired()) ++port;
  }
  auto socket =
      std::make_shared<SimulatedDatagramSocket>(fabric_, host_, port, std::move(receiver));
  if (!has_exited_) host_.datagram_sockets[port] = socket;
  return socket;
}

void SimulatedNetwork::handle_process_exit() {
  if (std::exchange(has_exited_, true)) return;
  host_.loop = nullptr;
  host_.listeners.clear();
  host_.datagram_sockets.clear();
  const auto cause = host_.is_powered ? SimulatedSocket::CloseCause::kProcessKill
                                      : SimulatedSocket::CloseCause::kPowerLoss;
  while (!host_.open_sockets.empty()) host_.open_sockets.begin()->second->close(cause);
}

void SimulatedNetwork::handle_power_loss() {
  host_.is_powered = false;
  ++host_.power_loss_count;
  handle_process_exit();
}

}  // namespace subspace
