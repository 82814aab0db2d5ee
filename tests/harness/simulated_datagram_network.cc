#include "harness/simulated_datagram_network.h"

#include "net/datagram_connection.h"

namespace subspace {
namespace {

std::shared_ptr<DatagramSender> open_socket(SimulatedNetwork& network, uint16_t port,
                                            const std::shared_ptr<DatagramDispatcher>& dispatcher) {
  return network.open_datagram_socket(
      port, std::bind_front(&DatagramDispatcher::dispatch_datagrams, dispatcher));
}

}  // namespace

StatusOr<std::unique_ptr<Listener>> SimulatedDatagramNetwork::listen(std::string_view address,
                                                                     AcceptHandler on_accept) {
  const DatagramConnection::ServerSocket socket{
      open_socket(network_, network_.resolve_address(address).port, dispatcher_)};
  return network_.listen(
      address, [dispatcher = dispatcher_, socket,
                on_accept = std::move(on_accept)](std::unique_ptr<Connection> stream) mutable {
        auto connection = std::make_unique<DatagramConnection>(std::move(stream), dispatcher);
        connection->start_as_server(socket);
        on_accept(std::move(connection));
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
