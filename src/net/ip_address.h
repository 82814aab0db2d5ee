#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/status.h"

namespace subspace {

struct SocketAddress;

// An IPv4 address is held in its IPv4-mapped form, as a listener on [::] sees it.
struct IpAddress {
  static std::optional<IpAddress> parse(std::string_view text);
  // `bytes` has 4 or 16 of them, in network order.
  static IpAddress from_bytes(std::string_view bytes);
  // The unspecified address unless the family is AF_INET or AF_INET6.
  static IpAddress from_socket_address(const SocketAddress& address);

  bool is_ipv4() const;
  // Clears all but the first `bit_count` of the 128 bits.
  IpAddress get_prefix(int bit_count) const;
  std::string format_text() const;
  auto operator<=>(const IpAddress&) const = default;

  std::array<uint8_t, 16> bytes{};
};

struct IpNetwork {
  // Accepts "10.0.0.0/8", "fd00::/8" and a single address. An error continues "which ...".
  static StatusOr<IpNetwork> parse(std::string_view text);

  bool contains(const IpAddress& address) const { return address.get_prefix(bit_count) == prefix; }

  IpAddress prefix;
  // Of 128.
  int bit_count = 0;
};

}  // namespace subspace
