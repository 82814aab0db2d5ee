#include "net/datagram_network.h"

#include <cstring>
#include <map>
#include <utility>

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

DatagramAddress to_datagram_address(const SocketAddress& socket_address) {
  DatagramAddress address{};
  std::memcpy(address.data(), &socket_address.storage, kSocketAddressWords * sizeof(uint32_t));
  return address;
}

// The UDP sockets of a network's outgoing connections.
class ClientSockets {
 public:
  ClientSockets(EpollLoop& loop, size_t connections_per_socket)
      : loop_(loop),
        connections_per_socket_(connections_per_socket),
        dispatcher_(std::make_shared<DatagramDispatcher>(loop)) {}

  const std::shared_ptr<DatagramDispatcher>& get_dispatcher() const { return dispatcher_; }

  // The result joins the same hosts as `tcp_socket`. A `port` of zero stands for its peer's.
  StatusOr<DatagramConnection::ClientSocket> acquire_socket(int tcp_socket, uint16_t port) {
    SocketAddress local = get_local_address(tcp_socket);
    SocketAddress server = get_peer_address(tcp_socket);
    local.set_port(0);
    if (port != 0) server.set_port(port);
    std::weak_ptr<UdpSocket>& newest_socket = newest_sockets_[to_datagram_address(local)];
    const bool is_full = std::cmp_greater_equal(newest_socket.use_count(), connections_per_socket_);
    std::shared_ptr<UdpSocket> socket = is_full ? nullptr : newest_socket.lock();
    if (socket == nullptr) {
      const bool is_shared = connections_per_socket_ > 1;
      SUBSPACE_ASSIGN_OR_RETURN(UniqueDescriptor descriptor,
                                open_udp_client_socket(local, is_shared ? nullptr : &server));
      newest_socket = socket = make_udp_socket(
          loop_, std::move(descriptor), is_shared ? UdpSocket::kMaxBatchSize : 1, dispatcher_);
    }
    return DatagramConnection::ClientSocket{std::move(socket), to_datagram_address(server)};
  }

 private:
  EpollLoop& loop_;
  const size_t connections_per_socket_;
  const std::shared_ptr<DatagramDispatcher> dispatcher_;
  // By local address.
  std::map<DatagramAddress, std::weak_ptr<UdpSocket>> newest_sockets_;
};

class DatagramNetwork final : public FramedNetwork {
 public:
  DatagramNetwork(const NetworkLoops& loops, const TcpOptions& options, bool offers_datagrams)
      : FramedNetwork(loops, options, make_length_prefix_codec),
        loops_(loops),
        has_tls_(options.tls != nullptr),
        offers_datagrams_(offers_datagrams),
        client_sockets_(
            std::make_shared<ClientSockets>(*loops.front(), options.connections_per_udp_socket)) {}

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
    auto open_socket = [sockets = client_sockets_, &stream = *stream](uint16_t port) {
      return sockets->acquire_socket(stream.get_descriptor(), port);
    };
    auto connection =
        std::make_unique<DatagramConnection>(std::move(stream), client_sockets_->get_dispatcher());
    connection->start_as_client(std::move(open_socket));
    return connection;
  }

 private:
  const NetworkLoops loops_;
  const bool has_tls_;
  const bool offers_datagrams_;
  const std::shared_ptr<ClientSockets> client_sockets_;
};

}  // namespace

std::unique_ptr<Network> make_datagram_network(const NetworkLoops& loops, const TcpOptions& options,
                                               bool offers_datagrams) {
  return std::make_unique<DatagramNetwork>(loops, options, offers_datagrams);
}

}  // namespace subspace
