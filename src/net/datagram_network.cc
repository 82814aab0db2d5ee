#include "net/datagram_network.h"

#include <cstring>

#include "net/datagram_connection.h"
#include "net/framed_connection.h"
#include "net/framed_network.h"
#include "net/udp_socket.h"

namespace subspace {
namespace {

std::shared_ptr<UdpSocket> make_udp_socket(EpollLoop& loop, UniqueDescriptor socket,
                                           size_t batch_size,
                                           const std::shared_ptr<DatagramDispatcher>& dispatcher) {
  return std::make_shared<UdpSocket>(
      loop, std::move(socket), batch_size,
      std::bind_front(&DatagramDispatcher::dispatch_datagrams, dispatcher));
}

class DatagramNetwork final : public FramedNetwork {
 public:
  DatagramNetwork(const NetworkLoops& loops, const TcpOptions& options, bool offers_datagrams)
      : FramedNetwork(loops, options, make_length_prefix_codec),
        loops_(loops),
        has_tls_(options.tls != nullptr),
        offers_datagrams_(offers_datagrams),
        dispatcher_(std::make_shared<DatagramDispatcher>(*loops.front())) {}

  StatusOr<std::unique_ptr<Listener>> listen(std::string_view address,
                                             AcceptHandler on_accept) override {
    const auto server_loops = std::make_shared<std::vector<DatagramConnection::ServerLoop>>();
    for (EpollLoop* loop : loops_) {
      const auto dispatcher = std::make_shared<DatagramDispatcher>(*loop);
      dispatcher->set_loop_index(server_loops->size());
      server_loops->push_back({dispatcher, {}});
    }
    if (has_tls_ && offers_datagrams_) {
      SUBSPACE_ASSIGN_OR_RETURN(const Address local, parse_address(address));
      SUBSPACE_ASSIGN_OR_RETURN(auto descriptors, open_udp_server_sockets(local, loops_.size()));
      for (size_t index = 0; index < loops_.size(); ++index) {
        auto& [dispatcher, socket] = server_loops->at(index);
        if (local.port == 0) socket.port = get_local_port(descriptors[index].get());
        socket.sender = make_udp_socket(*loops_[index], std::move(descriptors[index]),
                                        UdpSocket::kMaxBatchSize, dispatcher);
      }
    }
    return FramedNetwork::listen(address, [server_loops, on_accept = std::move(on_accept)](
                                              std::unique_ptr<Connection> stream) mutable {
      on_accept(DatagramConnection::accept_stream(std::move(stream), server_loops));
    });
  }

  std::unique_ptr<Connection> connect(std::string_view address) override {
    std::unique_ptr<FramedConnection> stream = open_connection(parse_address(address));
    if (!has_tls_) return stream;
    auto open_socket = [&loop = *loops_.front(), dispatcher = dispatcher_, &stream = *stream](
                           uint16_t port) -> StatusOr<DatagramConnection::ClientSocket> {
      SUBSPACE_ASSIGN_OR_RETURN(UniqueDescriptor descriptor,
                                open_udp_client_socket(stream.get_descriptor(), port));
      DatagramConnection::ClientSocket socket{};
      const SocketAddress server = get_peer_address(descriptor.get());
      std::memcpy(socket.server_address.data(), &server.storage,
                  kSocketAddressWords * sizeof(uint32_t));
      socket.sender = make_udp_socket(loop, std::move(descriptor), 1, dispatcher);
      return socket;
    };
    auto connection = std::make_unique<DatagramConnection>(std::move(stream), dispatcher_);
    connection->start_as_client(std::move(open_socket));
    return connection;
  }

 private:
  const NetworkLoops loops_;
  const bool has_tls_;
  const bool offers_datagrams_;
  // Of outgoing connections.
  const std::shared_ptr<DatagramDispatcher> dispatcher_;
};

}  // namespace

std::unique_ptr<Network> make_datagram_network(const NetworkLoops& loops, const TcpOptions& options,
                                               bool offers_datagrams) {
  return std::make_unique<DatagramNetwork>(loops, options, offers_datagrams);
}

}  // namespace subspace
