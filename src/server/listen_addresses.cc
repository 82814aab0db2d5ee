#include "server/listen_addresses.h"

#include <netdb.h>

#include <absl/strings/match.h>

#include "net/socket.h"

namespace subspace {
namespace {

// Debian's installer writes this address for the machine's name into /etc/hosts.
constexpr std::string_view kOwnNameAddress = "127.0.1.1";

std::string format_host(const SocketAddress& address) {
  char host[NI_MAXHOST] = {};
  ::getnameinfo(address.get_pointer(), address.size, host, sizeof(host), nullptr, 0,
                NI_NUMERICHOST);
  return host;
}

bool is_own_name(const std::string& host) {
  const auto get_first_label = [](const std::string& name) {
    return name.substr(0, name.find('.'));
  };
  return absl::EqualsIgnoreCase(get_first_label(host), get_first_label(get_host_name()));
}

// A name has passed the same checks for TLS as 0.0.0.0 would.
void replace_loopback_name(std::string& text) {
  const Address address = parse_address(text).value_or(Address{"localhost"});
  if (is_ip_address(address.host) || is_loopback(address)) return;
  const auto candidates = resolve_address(address);
  const std::string host = candidates.ok() ? format_host(candidates->front()) : "";
  if (!is_loopback({host})) return;
  if (host != kOwnNameAddress && !is_own_name(address.host)) {
    return log_warning("{} resolves to the loopback address {}, which no other machine reaches",
                       text, host);
  }
  log_info("{} resolves to the loopback address {}, so the node listens on all addresses", text,
           host);
  text = format_address({"0.0.0.0", address.port});
}

}  // namespace

void replace_loopback_names(NodeConfig& config) {
  for (std::string* address : {&config.client.listen_address, &config.websocket_address,
                               &config.peer.listen_address, &config.admin.listen_address}) {
    replace_loopback_name(*address);
  }
  config.node.mesh.listen_address = config.peer.listen_address;
}

}  // namespace subspace
