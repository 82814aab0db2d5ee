#include "bench/socket_traffic.h"

#include <linux/inet_diag.h>
#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <string>

#include "net/unique_descriptor.h"

namespace subspace::bench {
namespace {

// With the timestamp option.
constexpr uint64_t kTcpAndIpHeaderBytes = 52;
// TCP_ESTABLISHED, which only the conflicting <netinet/tcp.h> defines.
constexpr int kEstablishedState = 1;

Traffic make_tcp_traffic(uint64_t payload_bytes, uint64_t segment_count) {
  return {payload_bytes + segment_count * kTcpAndIpHeaderBytes, segment_count};
}

template <typename Struct>
void append_struct(std::string& bytes, const Struct& value) {
  bytes.append(reinterpret_cast<const char*>(&value), sizeof(value));
}

// A sock_diag(7) filter accepts a socket by jumping to its end, and rejects it by jumping beyond.
std::string make_port_filter(const std::vector<uint16_t>& ports) {
  constexpr size_t kStep = sizeof(inet_diag_bc_op);
  const size_t filter_size = (3 * ports.size() + 1) * kStep;
  std::string filter;
  for (const uint16_t port : ports) {
    append_struct(filter, inet_diag_bc_op{INET_DIAG_BC_S_EQ, 2 * kStep, 3 * kStep});
    append_struct(filter, inet_diag_bc_op{0, 0, port});
    const auto remaining_size = static_cast<uint16_t>(filter_size - filter.size());
    append_struct(filter, inet_diag_bc_op{INET_DIAG_BC_JMP, kStep, remaining_size});
  }
  append_struct(filter, inet_diag_bc_op{INET_DIAG_BC_JMP, kStep, 2 * kStep});
  return filter;
}

std::string make_dump_request(const std::vector<uint16_t>& ports) {
  const std::string filter = make_port_filter(ports);
  const rtattr attribute{static_cast<uint16_t>(sizeof(rtattr) + filter.size()),
                         INET_DIAG_REQ_BYTECODE};
  const uint32_t size = sizeof(nlmsghdr) + sizeof(inet_diag_req_v2) + attribute.rta_len;
  std::string request;
  append_struct(request, nlmsghdr{.nlmsg_len = size,
                                  .nlmsg_type = SOCK_DIAG_BY_FAMILY,
                                  .nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP});
  append_struct(request, inet_diag_req_v2{.sdiag_family = AF_INET,
                                          .sdiag_protocol = IPPROTO_TCP,
                                          .idiag_ext = 1 << (INET_DIAG_INFO - 1),
                                          .idiag_states = 1 << kEstablishedState});
  append_struct(request, attribute);
  return request + filter;
}

Traffic decode_socket_traffic(inet_diag_msg& socket, size_t message_size) {
  tcp_info info{};
  auto size = static_cast<ssize_t>(message_size - NLMSG_LENGTH(sizeof(socket)));
  for (auto* attribute = reinterpret_cast<rtattr*>(&socket + 1); RTA_OK(attribute, size);
       attribute = RTA_NEXT(attribute, size)) {
    if (attribute->rta_type != INET_DIAG_INFO) continue;
    std::memcpy(&info, RTA_DATA(attribute), std::min(sizeof(info), RTA_PAYLOAD(attribute)));
  }
  return make_tcp_traffic(info.tcpi_bytes_received, info.tcpi_segs_in) +
         make_tcp_traffic(info.tcpi_bytes_sent, info.tcpi_segs_out);
}

}  // namespace

Traffic read_received_tcp_traffic(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  ::getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  return make_tcp_traffic(info.tcpi_bytes_received, info.tcpi_segs_in);
}

StatusOr<Traffic> ListenerMonitor::sample_traffic(const std::vector<uint16_t>& listener_ports) {
  SUBSPACE_RETURN_IF_ERROR(read_sockets(listener_ports));
  return get_traffic(listener_ports);
}

Traffic ListenerMonitor::get_traffic(const std::vector<uint16_t>& listener_ports) const {
  Traffic total;
  for (const auto& [cookie, socket] : sockets_by_cookie_) {
    if (std::ranges::count(listener_ports, socket.listener_port) != 0)
      total = total + socket.traffic;
  }
  return total;
}

Status ListenerMonitor::read_sockets(const std::vector<uint16_t>& listener_ports) {
  constexpr char kFailure[] = "cannot read socket statistics";
  const UniqueDescriptor netlink(::socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  const std::string request = make_dump_request(listener_ports);
  if (!netlink.is_open() || ::send(netlink.get(), request.data(), request.size(), 0) < 0) {
    return absl::ErrnoToStatus(errno, kFailure);
  }
  alignas(nlmsghdr) std::array<char, 32 << 10> buffer;
  while (true) {
    ssize_t size = ::recv(netlink.get(), buffer.data(), buffer.size(), 0);
    if (size < 0) return absl::ErrnoToStatus(errno, kFailure);
    for (auto* message = reinterpret_cast<nlmsghdr*>(buffer.data()); NLMSG_OK(message, size);
         message = NLMSG_NEXT(message, size)) {
      // Both begin with a negated errno, which is zero on success.
      if (message->nlmsg_type == NLMSG_DONE || message->nlmsg_type == NLMSG_ERROR) {
        return absl::ErrnoToStatus(-*static_cast<int*>(NLMSG_DATA(message)), kFailure);
      }
      auto& socket = *static_cast<inet_diag_msg*>(NLMSG_DATA(message));
      const uint64_t cookie = uint64_t{socket.id.idiag_cookie[1]} << 32 | socket.id.idiag_cookie[0];
      sockets_by_cookie_[cookie] = {ntohs(socket.id.idiag_sport),
                                    decode_socket_traffic(socket, message->nlmsg_len)};
    }
  }
}

}  // namespace subspace::bench
