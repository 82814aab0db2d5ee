#include "net/socket.h"

#include <linux/filter.h>
#include <linux/sockios.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <cstring>
#include <system_error>

#include <fmt/core.h>

namespace subspace {
namespace {

// The kernel lowers this to net.core.somaxconn.
constexpr int kListenBacklog = 65535;

// Over half a second of a busy node's datagrams. The kernel lowers this to net.core.rmem_max and
// net.core.wmem_max.
constexpr int kUdpBufferBytes = 4 << 20;

void set_option(const UniqueDescriptor& socket, int level, int option, int value = 1) {
  setsockopt(socket.get(), level, option, &value, sizeof(value));
}

void enlarge_buffers(const UniqueDescriptor& socket) {
  set_option(socket, SOL_SOCKET, SO_RCVBUF, kUdpBufferBytes);
  set_option(socket, SOL_SOCKET, SO_SNDBUF, kUdpBufferBytes);
}

// In network byte order.
in_port_t& get_port_field(SocketAddress& address) {
  static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
  return reinterpret_cast<sockaddr_in*>(address.get_pointer())->sin_port;
}

StatusOr<UniqueDescriptor> open_udp_socket(const SocketAddress& local, std::string_view operation,
                                           bool shares_port = false) {
  UniqueDescriptor descriptor(
      socket(local.storage.ss_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (shares_port) set_option(descriptor, SOL_SOCKET, SO_REUSEPORT);
  if (!descriptor.is_open() || bind(descriptor.get(), local.get_pointer(), local.size) != 0) {
    return make_socket_error(operation, errno);
  }
  // A packet that may not be fragmented needs no IP identification, which costs a shared counter.
  set_option(descriptor, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE);
  return descriptor;
}

StatusOr<UniqueDescriptor> open_socket(const SocketAddress& address) {
  UniqueDescriptor descriptor(
      socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor.is_open()) return make_socket_error("socket", errno);
  set_option(descriptor, IPPROTO_TCP, TCP_NODELAY);
  return descriptor;
}

Status bind_source_host(const UniqueDescriptor& socket, const std::string& host) {
  if (!is_ip_address(host)) {
    return absl::InvalidArgumentError(fmt::format("source_host \"{}\" is not an IP address", host));
  }
  SUBSPACE_ASSIGN_OR_RETURN(const auto sources, resolve_address({host, 0}));
  // The port is then chosen by connect(), and need be unique only per destination.
  set_option(socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT);
  if (bind(socket.get(), sources[0].get_pointer(), sources[0].size) == 0) return absl::OkStatus();
  const int error_number = errno;
  return make_socket_error("bind to source_host " + host, error_number);
}

}  // namespace

void SocketAddress::set_port(uint16_t port) { get_port_field(*this) = htons(port); }

Status make_socket_error(std::string_view operation, int error_number) {
  return absl::UnavailableError(
      fmt::format("{}: {}", operation, std::generic_category().message(error_number)));
}

StatusOr<std::vector<SocketAddress>> resolve_address(const Address& address) {
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  const std::string port = std::to_string(address.port);
  if (const int error = getaddrinfo(address.host.c_str(), port.c_str(), &hints, &list)) {
    return absl::UnavailableError(
        fmt::format("cannot resolve host \"{}\": {}", address.host, gai_strerror(error)));
  }
  std::vector<SocketAddress> results;
  for (const addrinfo* entry = list; entry != nullptr; entry = entry->ai_next) {
    SocketAddress& result = results.emplace_back();
    std::memcpy(&result.storage, entry->ai_addr, entry->ai_addrlen);
    result.size = entry->ai_addrlen;
  }
  freeaddrinfo(list);
  std::ranges::stable_partition(
      results, [](const SocketAddress& result) { return result.storage.ss_family == AF_INET; });
  return results;
}

StatusOr<UniqueDescriptor> open_listening_socket(const Address& address) {
  SUBSPACE_ASSIGN_OR_RETURN(const auto candidates, resolve_address(address));
  const SocketAddress& local = candidates.front();
  SUBSPACE_ASSIGN_OR_RETURN(UniqueDescriptor socket, open_socket(local));
  set_option(socket, SOL_SOCKET, SO_REUSEADDR);
  if (bind(socket.get(), local.get_pointer(), local.size) != 0 ||
      listen(socket.get(), kListenBacklog) != 0) {
    const int error_number = errno;
    return make_socket_error("cannot listen on " + format_address(address), error_number);
  }
  return socket;
}

StatusOr<UniqueDescriptor> reserve_port(const Address& address) {
  SUBSPACE_ASSIGN_OR_RETURN(const auto candidates, resolve_address(address));
  const SocketAddress& local = candidates.front();
  SUBSPACE_ASSIGN_OR_RETURN(UniqueDescriptor socket, open_socket(local));
  if (bind(socket.get(), local.get_pointer(), local.size) != 0) {
    const int error_number = errno;
    return make_socket_error("cannot reserve " + format_address(address), error_number);
  }
  // Two sockets share a port only if both have this option, so the bind above was exclusive.
  set_option(socket, SOL_SOCKET, SO_REUSEADDR);
  return socket;
}

StatusOr<UniqueDescriptor> start_connect(const SocketAddress& destination,
                                         const std::string& source_host) {
  SUBSPACE_ASSIGN_OR_RETURN(UniqueDescriptor socket, open_socket(destination));
  if (!source_host.empty()) SUBSPACE_RETURN_IF_ERROR(bind_source_host(socket, source_host));
  if (connect(socket.get(), destination.get_pointer(), destination.size) != 0 &&
      errno != EINPROGRESS) {
    return make_socket_error("connect", errno);
  }
  return socket;
}

StatusOr<std::vector<UniqueDescriptor>> open_udp_server_sockets(const Address& address,
                                                                size_t socket_count) {
  SUBSPACE_ASSIGN_OR_RETURN(const auto candidates, resolve_address(address));
  const std::string operation = "cannot listen on " + format_address(address) + " (UDP)";
  SocketAddress local = candidates.front();
  std::vector<UniqueDescriptor> sockets;
  while (sockets.size() < socket_count) {
    // The first bind is exclusive, so the sockets join no other process's group.
    SUBSPACE_ASSIGN_OR_RETURN(UniqueDescriptor socket,
                              open_udp_socket(local, operation, /*shares_port=*/!sockets.empty()));
    if (socket_count > 1) set_option(socket, SOL_SOCKET, SO_REUSEPORT);
    enlarge_buffers(socket);
    const int family = find_wildcard_family(socket.get());
    if (family == AF_INET) set_option(socket, IPPROTO_IP, IP_PKTINFO);
    if (family == AF_INET6) set_option(socket, IPPROTO_IPV6, IPV6_RECVPKTINFO);
    local = get_local_address(socket.get());
    sockets.push_back(std::move(socket));
  }
  sock_filter instructions[] = {BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0),
                                BPF_STMT(BPF_RET | BPF_A, 0)};
  const sock_fprog program{.len = std::size(instructions), .filter = instructions};
  if (socket_count > 1 && setsockopt(sockets.front().get(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF,
                                     &program, sizeof(program)) != 0) {
    return make_socket_error(operation, errno);
  }
  return sockets;
}

StatusOr<UniqueDescriptor> open_udp_client_socket(const SocketAddress& local,
                                                  const SocketAddress* server) {
  SUBSPACE_ASSIGN_OR_RETURN(UniqueDescriptor socket, open_udp_socket(local, "bind"));
  if (server == nullptr) {
    enlarge_buffers(socket);
  } else if (connect(socket.get(), server->get_pointer(), server->size) != 0) {
    return make_socket_error("connect", errno);
  }
  return socket;
}

Status get_connect_status(int socket) {
  int error_number = 0;
  socklen_t size = sizeof(error_number);
  getsockopt(socket, SOL_SOCKET, SO_ERROR, &error_number, &size);
  return error_number == 0 ? absl::OkStatus() : make_socket_error("connect", error_number);
}

bool has_peer_closed(int socket) {
  pollfd request{.fd = socket, .events = POLLRDHUP, .revents = 0};
  return poll(&request, 1, 0) > 0;
}

size_t get_unacknowledged_bytes(int socket) {
  int byte_count = 0;
  ioctl(socket, SIOCOUTQ, &byte_count);
  return byte_count;
}

size_t get_unread_bytes(int socket) {
  tcp_info info{};
  socklen_t info_size = sizeof(info);
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &info_size);
  if (info.tcpi_state != TCP_ESTABLISHED || info.tcpi_retransmits > 0) return 0;
  int byte_count = 0;
  ioctl(socket, SIOCINQ, &byte_count);
  return byte_count;
}

int find_wildcard_family(int socket) {
  const SocketAddress address = get_local_address(socket);
  const auto& ipv4 = reinterpret_cast<const sockaddr_in&>(address.storage);
  const auto& ipv6 = reinterpret_cast<const sockaddr_in6&>(address.storage);
  if (ipv4.sin_family == AF_INET) return ipv4.sin_addr.s_addr == INADDR_ANY ? AF_INET : AF_UNSPEC;
  return IN6_IS_ADDR_UNSPECIFIED(&ipv6.sin6_addr) ? AF_INET6 : AF_UNSPEC;
}

uint16_t get_local_port(int socket) {
  SocketAddress address = get_local_address(socket);
  return ntohs(get_port_field(address));
}

SocketAddress get_local_address(int socket) {
  SocketAddress address;
  getsockname(socket, address.get_pointer(), &address.size);
  return address;
}

SocketAddress get_peer_address(int socket) {
  SocketAddress address;
  getpeername(socket, address.get_pointer(), &address.size);
  return address;
}

}  // namespace subspace
