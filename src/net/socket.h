#pragma once

#include <sys/socket.h>

#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "net/address.h"
#include "net/unique_descriptor.h"

namespace subspace {

struct SocketAddress {
  const sockaddr* get_pointer() const { return reinterpret_cast<const sockaddr*>(&storage); }
  sockaddr* get_pointer() { return reinterpret_cast<sockaddr*>(&storage); }
  void set_port(uint16_t port);

  sockaddr_storage storage{};
  socklen_t size = sizeof(storage);
};

// kUnavailable, with the text of `error_number`.
Status make_socket_error(std::string_view operation, int error_number);

// Returns at least one address, IPv4 first. It blocks unless the host is an IP address.
StatusOr<std::vector<SocketAddress>> resolve_address(const Address& address);

// Both return non-blocking sockets with TCP_NODELAY, which accepted sockets inherit.
StatusOr<UniqueDescriptor> open_listening_socket(const Address& address);
StatusOr<UniqueDescriptor> start_connect(const SocketAddress& destination,
                                         const std::string& source_host);

// While the returned socket is open, open_listening_socket() can use its TCP port, but neither an
// outgoing connection nor another reservation can.
StatusOr<UniqueDescriptor> reserve_port(const Address& address);

// Both return non-blocking UDP sockets.
// A server's sockets share the port: the first byte of a datagram is the index of its socket.
StatusOr<std::vector<UniqueDescriptor>> open_udp_server_sockets(const Address& address,
                                                                size_t socket_count);
// A client's is connected to `server`, unless that is null.
StatusOr<UniqueDescriptor> open_udp_client_socket(const SocketAddress& local,
                                                  const SocketAddress* server);

// Call it once the socket from start_connect() is writable.
Status get_connect_status(int socket);
// AF_INET or AF_INET6 if the socket is bound to that family's wildcard address, or else AF_UNSPEC.
int find_wildcard_family(int socket);
uint16_t get_local_port(int socket);
SocketAddress get_local_address(int socket);
SocketAddress get_peer_address(int socket);
// Whether the peer has stopped sending, even if some of its bytes are unread.
bool has_peer_closed(int socket);
// The bytes in the send buffer of a TCP socket, sent or not.
size_t get_unacknowledged_bytes(int socket);
// The bytes in the receive buffer of a TCP socket. Zero if the peer has closed the connection, or
// has acknowledged nothing since a retransmission timeout.
size_t get_unread_bytes(int socket);

}  // namespace subspace
