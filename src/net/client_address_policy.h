#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "net/ip_address.h"

namespace subspace {

struct ClientAddressOptions {
  // Connections from these must start with a PROXY header, and no others may.
  std::vector<IpNetwork> proxy_networks;
  // For an IPv4 address or an IPv6 /64. Zero is unlimited.
  size_t max_connections_per_address = 0;
};

// Decides whose address a connection has, and counts the connections of each. All loops and
// listeners of a node share one. Thread-safe.
class ClientAddressPolicy : public std::enable_shared_from_this<ClientAddressPolicy> {
 public:
  // The connection counts until this is destroyed, on any thread.
  using Lease = std::shared_ptr<const IpAddress>;

  explicit ClientAddressPolicy(ClientAddressOptions options) : options_(std::move(options)) {}

  bool is_proxy(const IpAddress& address) const;
  // Fails with kResourceExhausted at max_connections_per_address.
  StatusOr<Lease> admit_connection(const IpAddress& address);

 private:
  void release_connection(const IpAddress& prefix);

  const ClientAddressOptions options_;
  std::mutex mutex_;
  // Has no zero.
  std::map<IpAddress, size_t> connection_counts_;
};

}  // namespace subspace
