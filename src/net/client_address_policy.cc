#include "net/client_address_policy.h"

#include <algorithm>

#include <fmt/core.h>

namespace subspace {
namespace {

// One IPv6 host can use any address of its subnet.
constexpr int kIpv6SubnetBitCount = 64;

}  // namespace

bool ClientAddressPolicy::is_proxy(const IpAddress& address) const {
  return std::ranges::any_of(options_.proxy_networks,
                             [&](const IpNetwork& network) { return network.contains(address); });
}

StatusOr<ClientAddressPolicy::Lease> ClientAddressPolicy::admit_connection(
    const IpAddress& address) {
  const size_t max_count = options_.max_connections_per_address;
  if (max_count == 0) return std::make_shared<const IpAddress>(address);
  const IpAddress prefix = address.is_ipv4() ? address : address.get_prefix(kIpv6SubnetBitCount);
  const std::scoped_lock lock(mutex_);
  size_t& count = connection_counts_[prefix];
  if (count >= max_count) {
    return absl::ResourceExhaustedError(fmt::format(
        "{} has reached client.max_connections_per_address {}", address.format_text(), max_count));
  }
  ++count;
  return Lease(new IpAddress(address), [self = shared_from_this(), prefix](const IpAddress* owned) {
    delete owned;
    self->release_connection(prefix);
  });
}

void ClientAddressPolicy::release_connection(const IpAddress& prefix) {
  const std::scoped_lock lock(mutex_);
  if (--connection_counts_.at(prefix) == 0) connection_counts_.erase(prefix);
}

}  // namespace subspace
