#include "harness/simulated_datagram_network.h"

#include "net/datagram_connection.h"

namespace subspace {
namespace {

std::shared_ptr<DatagramSender> open_socket(SimulatedNetwork& network, uint16_t port,
                                            const std::shared_ptr<DatagramDispatcher>& dispatcher) {
  return network.open_datagram_socket(
      port, std::bind_front(&DatagramDispatcher::dispatch_datagrams, dispatcher));
}

std::shared_ptr<DatagramDispatcher> make_dispatcher(EventLoop& loop) {
  return std::make_shared<DatagramDispatcher>(loop, [&loop] { return loop.generate_random(); });
}

}  // namespace

SimulatedDatagramNetwork::SimulatedDatagramNetwork(SimulatedMachine& machine,
                                                   std::vector<SimulatedEventLoop*> server_loops)
    : network_(machine.get_network()),
      dispatcher_(make_dispatcher(machine.get_loop())),
      server_loops_(std::move(server_loops)) {
  if (server_loops_.empty()) server_loops_.push_back(&machine.get_loop());
}

// The simulated kernel delivers everything to the main loop, which stands in for its steering.
StatusOr<std::unique_ptr<Listener>> SimulatedDatagramNetwork::listen(std::string_view address,
                                                                     AcceptHandler on_accept) {
  network_.set_client_loops(server_loops_);
  std::vector<std::shared_ptr<DatagramDispatcher>> dispatchers;
  for (SimulatedEventLoop* loop : server_loops_) {
    dispatchers.push_back(make_dispatcher(*loop));
    dispatchers.back()->set_loop_index(dispatchers.size() - 1);
  }
  const auto steer_datagrams = [dispatchers,
                                loops = server_loops_](std::span<const Datagram> datagrams) {
    for (const Datagram& datagram : datagrams) {
      const size_t index = datagram.bytes.empty() ? 0 : datagram.bytes.front() % loops.size();
      loops[index]->post([dispatcher = dispatchers[index], source = datagram.address,
                          bytes = std::string(datagram.bytes)] {
        const Datagram copy{source, bytes};
        dispatcher->dispatch_datagrams({&copy, 1});
      });
    }
  };
  const DatagramConnection::ServerSocket socket{
      network_.open_datagram_socket(network_.resolve_address(address).port, steer_datagrams)};
  const auto servers = std::make_shared<std::vector<DatagramConnection::ServerLoop>>();
  for (const auto& dispatcher : dispatchers) servers->push_back({dispatcher, socket});
  return network_.listen(address, [servers, loops = server_loops_,
                                   on_accept = std::make_shared<AcceptHandler>(
                                       std::move(on_accept))](std::unique_ptr<Connection> stream) {
    const size_t index = loops.front()->generate_random() % loops.size();
    loops[index]->post(
        [index, servers, handler = std::weak_ptr(on_accept), stream = std::move(stream)]() mutable {
          stream->attach_to_loop(index);
          if (const auto accept = handler.lock())
            (*accept)(DatagramConnection::accept_stream(std::move(stream), servers));
        });
  });
}

std::unique_ptr<Connection> SimulatedDatagramNetwork::connect(std::string_view address) {
  const SimulatedNetwork::Endpoint server = network_.resolve_address(address);
  auto connection = std::make_unique<DatagramConnection>(network_.connect_to(server), dispatcher_);
  connection->start_as_client([&network = network_, dispatcher = dispatcher_, server](uint16_t) {
    return DatagramConnection::ClientSocket{
        open_socket(network, 0, dispatcher),
        SimulatedDatagramSocket::make_address(*server.host, server.port)};
  });
  return connection;
}

}  // namespace subspace
