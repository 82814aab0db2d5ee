#pragma once

#include "net/datagram_dispatcher.h"
#include "support/simulated_machine.h"

namespace subspace {

// make_datagram_network() for a machine's running process: production DatagramConnections over
// simulated streams and datagrams. Keys and probe tokens follow the seed.
class SimulatedDatagramNetwork final : public Network {
 public:
  // Listeners accept on `server_loops`, or else on the main loop.
  explicit SimulatedDatagramNetwork(SimulatedMachine& machine,
                                    std::vector<SimulatedEventLoop*> server_loops = {});

  StatusOr<std::unique_ptr<Listener>> listen(std::string_view address,
                                             AcceptHandler on_accept) override;
  std::unique_ptr<Connection> connect(std::string_view address) override;

 private:
  SimulatedNetwork& network_;
  const std::shared_ptr<DatagramDispatcher> dispatcher_;
  std::vector<SimulatedEventLoop*> server_loops_;
};

}  // namespace subspace
