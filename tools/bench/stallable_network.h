#pragma once

#include <set>

#include "net/network.h"

namespace subspace::bench {

// A network whose outgoing connections can stop reading, like those of a hung game client. It must
// outlive its connections.
class StallableNetwork final : public Network {
 public:
  explicit StallableNetwork(Network& network) : network_(network) {}

  Network& get_wrapped_network() const { return network_; }
  // The connections that exist now never read again.
  void stall_connections();

  StatusOr<std::unique_ptr<Listener>> listen(std::string_view address,
                                             AcceptHandler on_accept) override {
    return network_.listen(address, std::move(on_accept));
  }
  std::unique_ptr<Connection> connect(std::string_view address) override;

 private:
  Network& network_;
  std::set<Connection*> connections_;
};

}  // namespace subspace::bench
