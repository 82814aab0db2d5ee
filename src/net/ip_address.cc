#include "net/ip_address.h"

#include <arpa/inet.h>

#include <algorithm>
#include <charconv>

#include <fmt/core.h>

#include "common/check.h"
#include "net/socket.h"

namespace subspace {
namespace {

constexpr int kBitCount = 128;
constexpr int kIpv4BitCount = 32;
constexpr size_t kIpv4Offset = 12;
constexpr IpAddress kIpv4Prefix{{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff}};

template <typename Value>
std::string_view get_bytes(const Value& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

}  // namespace

std::optional<IpAddress> IpAddress::parse(std::string_view text) {
  if (text.find('\0') != std::string_view::npos) return std::nullopt;
  const std::string terminated(text);
  if (in_addr ipv4{}; inet_pton(AF_INET, terminated.c_str(), &ipv4) == 1)
    return from_bytes(get_bytes(ipv4));
  if (in6_addr ipv6{}; inet_pton(AF_INET6, terminated.c_str(), &ipv6) == 1)
    return from_bytes(get_bytes(ipv6));
  return std::nullopt;
}

IpAddress IpAddress::from_bytes(std::string_view bytes) {
  SUBSPACE_CHECK(bytes.size() == sizeof(in_addr) || bytes.size() == sizeof(in6_addr));
  IpAddress address = kIpv4Prefix;
  std::ranges::copy_backward(bytes, address.bytes.end());
  return address;
}

IpAddress IpAddress::from_socket_address(const SocketAddress& address) {
  if (address.storage.ss_family == AF_INET)
    return from_bytes(get_bytes(reinterpret_cast<const sockaddr_in&>(address.storage).sin_addr));
  if (address.storage.ss_family == AF_INET6)
    return from_bytes(get_bytes(reinterpret_cast<const sockaddr_in6&>(address.storage).sin6_addr));
  return {};
}

bool IpAddress::is_ipv4() const { return get_prefix(kBitCount - kIpv4BitCount) == kIpv4Prefix; }

IpAddress IpAddress::get_prefix(int bit_count) const {
  IpAddress prefix = *this;
  for (uint8_t& byte : prefix.bytes) {
    byte &= 0xff00 >> std::clamp(bit_count, 0, 8);
    bit_count -= 8;
  }
  return prefix;
}

std::string IpAddress::format_text() const {
  char text[INET6_ADDRSTRLEN] = {};
  inet_ntop(is_ipv4() ? AF_INET : AF_INET6, &bytes[is_ipv4() ? kIpv4Offset : 0], text,
            sizeof(text));
  return text;
}

StatusOr<IpNetwork> IpNetwork::parse(std::string_view text) {
  const std::string_view host = text.substr(0, text.find('/'));
  const std::optional<IpAddress> address = IpAddress::parse(host);
  if (!address) return absl::InvalidArgumentError("is not an IP address or a CIDR block");
  const unsigned max_length = host.find(':') == std::string_view::npos ? kIpv4BitCount : kBitCount;
  unsigned length = max_length;
  if (host.size() < text.size()) {
    const auto [end, error] = std::from_chars(host.end() + 1, text.end(), length);
    if (error != std::errc() || end != text.end() || length > max_length) {
      return absl::InvalidArgumentError(
          fmt::format("needs a prefix length from 0 to {}", max_length));
    }
  }
  const auto bit_count = static_cast<int>(kBitCount - max_length + length);
  return IpNetwork{address->get_prefix(bit_count), bit_count};
}

}  // namespace subspace
