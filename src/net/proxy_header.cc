#include "net/proxy_header.h"

#include <charconv>
#include <vector>

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "common/bytes.h"

namespace subspace {
namespace {

using namespace std::string_view_literals;
using Result = StatusOr<std::optional<ProxyHeader>>;

constexpr std::string_view kTextSignature = "PROXY ";
constexpr std::string_view kLineEnd = "\r\n";
constexpr size_t kMaxTextBytes = 107;

constexpr std::string_view kBinarySignature = "\r\n\r\n\0\r\nQUIT\n"sv;
constexpr size_t kFixedBinaryBytes = 16;
// Version 2 and the command.
constexpr uint8_t kLocalCommand = 0x20;
constexpr uint8_t kProxyCommand = 0x21;
// The address family and the transport.
constexpr uint8_t kTcpOverIpv4 = 0x11;
constexpr uint8_t kTcpOverIpv6 = 0x21;
constexpr uint8_t kMaxFamily = 3;
constexpr uint8_t kMaxTransport = 2;

bool is_port(const std::string& text) {
  uint16_t port = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), port);
  return error == std::errc() && end == text.data() + text.size();
}

std::optional<IpAddress> parse_host(const std::string& family, const std::string& text) {
  const bool is_ipv6 = text.find(':') != std::string::npos;
  return family == (is_ipv6 ? "TCP6" : "TCP4") ? IpAddress::parse(text) : std::nullopt;
}

Result decode_text_header(std::string_view bytes) {
  const size_t line_bytes = bytes.substr(0, kMaxTextBytes).find(kLineEnd);
  if (line_bytes == std::string_view::npos) {
    if (bytes.size() < kMaxTextBytes) return std::nullopt;
    return absl::InvalidArgumentError(
        fmt::format("the PROXY line exceeds the limit of {} bytes", kMaxTextBytes));
  }
  ProxyHeader header{.byte_count = line_bytes + kLineEnd.size()};
  // PROXY, the family, the source and destination addresses, and their ports.
  const std::vector<std::string> words =
      absl::StrSplit(std::string(bytes.substr(0, line_bytes)), ' ');
  if (words[1] == "UNKNOWN") return header;
  if (words.size() == 6 && parse_host(words[1], words[3]) && is_port(words[4]) && is_port(words[5]))
    header.client_address = parse_host(words[1], words[2]);
  if (header.client_address) return header;
  return absl::InvalidArgumentError(
      "the PROXY line needs UNKNOWN, or TCP4 or TCP6 with two such addresses and two ports");
}

Result decode_binary_header(std::string_view bytes) {
  if (bytes.size() < kFixedBinaryBytes) return std::nullopt;
  ByteReader reader(bytes.substr(kBinarySignature.size()));
  const auto command = reader.read_big_endian<uint8_t>();
  const auto protocol = reader.read_big_endian<uint8_t>();
  const size_t body_bytes = reader.read_big_endian<uint16_t>();
  ProxyHeader header{.byte_count = kFixedBinaryBytes + body_bytes};
  const bool is_known_protocol = protocol >> 4 <= kMaxFamily && (protocol & 0xf) <= kMaxTransport;
  if (command != kLocalCommand && (command != kProxyCommand || !is_known_protocol)) {
    return absl::InvalidArgumentError(fmt::format(
        "the PROXY header has an unknown command {:#04x} or protocol {:#04x}", command, protocol));
  }
  if (header.byte_count > kMaxProxyHeaderBytes) {
    return absl::InvalidArgumentError(
        fmt::format("the PROXY header of {} bytes exceeds the limit of {}", header.byte_count,
                    kMaxProxyHeaderBytes));
  }
  if (bytes.size() < header.byte_count) return std::nullopt;
  if (command == kLocalCommand || (protocol != kTcpOverIpv4 && protocol != kTcpOverIpv6))
    return header;
  const size_t address_bytes = protocol == kTcpOverIpv4 ? 4 : 16;
  if (const size_t min_bytes = 2 * (address_bytes + sizeof(uint16_t)); body_bytes < min_bytes) {
    return absl::InvalidArgumentError(fmt::format(
        "the PROXY header has {} bytes of addresses, expected {}", body_bytes, min_bytes));
  }
  header.client_address = IpAddress::from_bytes(reader.read_bytes(address_bytes));
  return header;
}

}  // namespace

Result decode_proxy_header(std::string_view bytes) {
  if (bytes.starts_with(kTextSignature)) return decode_text_header(bytes);
  if (bytes.starts_with(kBinarySignature)) return decode_binary_header(bytes);
  if (kTextSignature.starts_with(bytes) || kBinarySignature.starts_with(bytes)) return std::nullopt;
  return absl::InvalidArgumentError("the connection does not start with a PROXY header");
}

}  // namespace subspace
