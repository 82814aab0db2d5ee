#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/status.h"

namespace subspace {

struct Address {
  // A host name or an IP address, without brackets.
  std::string host;
  uint16_t port = 0;
};

// Accepts "name:port", "1.2.3.4:port" and "[::1]:port". It resolves nothing.
StatusOr<Address> parse_address(std::string_view text);
std::string format_address(const Address& address);

bool is_ip_address(std::string_view host);
bool is_host_name(std::string_view host);
// True for "localhost", 127.0.0.0/8 and ::1.
bool is_loopback(const Address& address);

}  // namespace subspace
