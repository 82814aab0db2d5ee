#pragma once

#include <memory>
#include <string>
#include <vector>

#include "common/time.h"
#include "net/epoll_loop.h"
#include "net/network.h"
#include "net/tls_context.h"

namespace subspace {

// The loops of one network. Outgoing connections use the first.
struct NetworkLoops : std::vector<EpollLoop*> {
  // NOLINTBEGIN(google-explicit-constructor)
  NetworkLoops(EpollLoop& loop) : vector{&loop} {}
  NetworkLoops(vector loops) : vector(std::move(loops)) {}
  // NOLINTEND(google-explicit-constructor)
};

class ClientAddressPolicy;

struct TcpOptions {
  // Null selects plain TCP.
  std::shared_ptr<TlsContext> tls;
  // The local IP address of outgoing connections. Empty lets the kernel choose.
  std::string source_host;
  // Covers name resolution, the TCP connect and the TLS and WebSocket handshakes.
  Duration handshake_timeout = 10s;
  // How long a destroyed connection keeps sending what it had queued.
  Duration linger_timeout = kLingerTimeout;
  // The size of one read, which a paused connection may have to hold.
  size_t max_receive_bytes = size_t{256} << 10;
  // Of make_datagram_network(): this many outgoing connections may share a UDP socket, and so a
  // source port. A process with thousands of them then sends and receives in batches.
  size_t connections_per_udp_socket = 1;
  // Of a listener. Without it, connections have no client address.
  std::shared_ptr<ClientAddressPolicy> address_policy;
};

// Frames over TCP, each preceded by its length as 4 big-endian bytes. A listener reports a
// connection once its handshake is complete. Connections and listeners may outlive the network,
// but not `loop`.
std::unique_ptr<Network> make_tcp_network(EpollLoop& loop, const TcpOptions& options = {});

}  // namespace subspace
