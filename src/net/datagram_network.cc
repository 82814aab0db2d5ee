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
  DatagramNetwork(EpollLoop& loop, const TcpOptions& options, bool offers_datagrams)
      : FramedNetwork(loop, options, make_length_prefix_codec),
        loop_(loop),
        has_tls_(options.tls != nullptr),
        offers_datagrams_(offers_datagrams),
        dispatcher_(std::make_shared<DatagramDispatcher>(loop)) {}

  StatusOr<std::unique_ptr<Listener>> listen(std::string_view address,
                                             AcceptHandler on_accept) override {
    DatagramConnection::ServerSocket socket;
    if (has_tls_ && offers_datagrams_) {
      SUBSPACE_ASSIGN_OR_RETURN(const Address local, parse_address(address));
      SUBSPACE_ASSIGN_OR_RETURN(UniqueDescriptor descriptor, open_udp_server_socket(local));
      if (local.port == 0) socket.port = get_local_port(descriptor.get());
      socket.sender =
          make_udp_socket(loop_, std::move(descriptor), UdpSocket::kMaxBatchSize, dispatcher_);
    }
    return FramedNetwork::listen(
        address, [dispatcher = dispatcher_, socket,
                  on_accept = std::move(on_accept)](std::unique_ptr<Connection> stream) mutable {
          auto connection = std::make_unique<DatagramConnection>(std::move(stream), dispatcher);
          connection->start_as_server(socket);
          on_accept(std::move(connection));
        });
  }

  std::unique_ptr<Connection> connect(std::string_view address) override {
    std::unique_ptr<FramedConnection> stream = open_connection(parse_address(address));
    if (!has_tls_) return stream;
    auto open_socket = [&loop = loop_, dispatcher = dispatcher_, &stream = *stream](
                           uint16_t port) -> StatusOr<DatagramConnection::ClientSocket> {
      SUBSPACE_ASSIGN_OR_RETURN(UniqueDescriptor descriptor,
                                open_udp_client_socket(stream.get_descriptor(), port));
      DatagramConnection::ClientSocket socket;
      const SocketAddress server = get_peer_address(descriptor.get());
      std::memcpy(socket.server_address.data(), &server.storage, sizeof(socket.server_address));
      socket.sender = make_udp_socket(loop, std::move(descriptor), 1, dispatcher);
      return socket;
    };
    auto connection = std::make_unique<DatagramConnection>(std::move(stream), dispatcher_);
    connection->start_as_client(std::move(open_socket));
    return connection;
  }

 private:
  EpollLoop& loop_;
  const bool has_tls_;
  const bool offers_datagrams_;
  const std::shared_ptr<DatagramDispatcher> dispatcher_;
};

}  // namespace

std::unique_ptr<Network> make_datagram_network(EpollLoop& loop, const TcpOptions& options,
                                               bool offers_datagrams) {
  return std::make_unique<DatagramNetwork>(loop, options, offers_datagrams);
}

}  // namespace subspace
