#pragma once

#include <optional>
#include <string_view>

#include "net/ip_address.h"

namespace subspace {

// Of a version 2 header with its extensions. Load balancers send a few hundred bytes at most.
inline constexpr size_t kMaxProxyHeaderBytes = 4096;

// What a proxy sends before a client's bytes, in version 1 or 2 of the PROXY protocol.
struct ProxyHeader {
  bool operator==(const ProxyHeader&) const = default;

  size_t byte_count = 0;
  // Empty for the proxy's own connection, such as a health check, or one that is not TCP over IP.
  std::optional<IpAddress> client_address;
};

// Decodes the header that `bytes` start with. Empty if more bytes may complete one, which implies
// that there are fewer than kMaxProxyHeaderBytes.
StatusOr<std::optional<ProxyHeader>> decode_proxy_header(std::string_view bytes);

}  // namespace subspace
