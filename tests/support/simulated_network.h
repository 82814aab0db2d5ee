#pragma once

#include <string_view>

#include "net/network.h"
#include "support/simulated_datagram_socket.h"

namespace subspace {

// One process's access to the fabric. A host runs one process at a time. Addresses are
// "<host name>:<port>"; listen() also takes "0.0.0.0" for the local host name.
class SimulatedNetwork final : public Network {
 public:
  struct Endpoint {
    // Null for an unknown name.
    SimulatedHost* host = nullptr;
    uint16_t port = 0;
  };

  // Creates the host, or powers it on again.
  SimulatedNetwork(NetworkFabric& fabric, std::string_view host_name, SimulatedEventLoop& loop);
  SimulatedNetwork(const SimulatedNetwork&) = delete;
  SimulatedNetwork& operator=(const SimulatedNetwork&) = delete;
  ~SimulatedNetwork() override { handle_process_exit(); }

  StatusOr<std::unique_ptr<Listener>> listen(std::string_view address,
                                             AcceptHandler on_accept) override;
  std::unique_ptr<Connection> connect(std::string_view address) override;

  // The loops between which accepted connections can move.
  void set_client_loops(std::vector<SimulatedEventLoop*> loops) {
    host_.client_loops = std::move(loops);
  }

  // The two steps of connect().
  Endpoint resolve_address(std::string_view address);
  std::unique_ptr<Connection> connect_to(const Endpoint& endpoint);
  // Port 0 selects a free one.
  std::shared_ptr<DatagramSender> open_datagram_socket(uint16_t port,
                                                       SimulatedDatagramSocket::Receiver receiver);

  // Connections are reset and new ones refused. Nothing that the process does has any effect after
  // this, and no callback follows.
  void handle_process_exit();
  // Likewise, but peers observe nothing until the host is powered on and they send to it.
  void handle_power_loss();

 private:
  NetworkFabric& fabric_;
  SimulatedHost& host_;
  bool has_exited_ = false;
};

}  // namespace subspace
