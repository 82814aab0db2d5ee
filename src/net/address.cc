#include "net/address.h"

#include <arpa/inet.h>

#include <algorithm>
#include <charconv>

#include <absl/strings/ascii.h>
#include <fmt/core.h>

namespace subspace {
namespace {

constexpr size_t kMaxHostNameLength = 253;

bool parse_ip_address(int family, std::string_view host, void* output) {
  return host.find('\0') == std::string_view::npos &&
         inet_pton(family, std::string(host).c_str(), output) == 1;
}

Status make_address_error(std::string_view text, std::string_view cause) {
  return absl::InvalidArgumentError(fmt::format("address \"{}\" {}", text, cause));
}

}  // namespace

StatusOr<Address> parse_address(std::string_view text) {
  const size_t colon = text.rfind(':');
  if (colon == std::string_view::npos) return make_address_error(text, "is not host:port");

  uint16_t port = 0;
  const auto [end, error] = std::from_chars(text.begin() + colon + 1, text.end(), port);
  if (error != std::errc() || end != text.end()) {
    return make_address_error(text, "must end in a port from 0 to 65535");
  }

  std::string_view host = text.substr(0, colon);
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  if (has_brackets) host = host.substr(1, host.size() - 2);
  in6_addr ipv6;
  if (has_brackets ? !parse_ip_address(AF_INET6, host, &ipv6) : !is_host_name(host)) {
    return make_address_error(
        text, "must start with a host name, an IPv4 address or an IPv6 address in brackets");
  }
  return Address{std::string(host), port};
}

std::string format_address(const Address& address) {
  return address.host.find(':') == std::string::npos
             ? fmt::format("{}:{}", address.host, address.port)
             : fmt::format("[{}]:{}", address.host, address.port);
}

bool is_ip_address(std::string_view host) {
  in6_addr storage;
  return parse_ip_address(AF_INET, host, &storage) || parse_ip_address(AF_INET6, host, &storage);
}

bool is_host_name(std::string_view host) {
  return !host.empty() && host.size() <= kMaxHostNameLength &&
         std::ranges::all_of(host, [](char symbol) {
           return absl::ascii_isalnum(symbol) || symbol == '.' || symbol == '-' || symbol == '_';
         });
}

bool is_loopback(const Address& address) {
  if (in_addr ipv4; parse_ip_address(AF_INET, address.host, &ipv4)) {
    return ntohl(ipv4.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  }
  if (in6_addr ipv6; parse_ip_address(AF_INET6, address.host, &ipv6)) {
    return IN6_IS_ADDR_LOOPBACK(&ipv6);
  }
  return absl::AsciiStrToLower(address.host) == "localhost";
}

}  // namespace subspace
