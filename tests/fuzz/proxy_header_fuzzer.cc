#include "fuzz_target.h"
#include "net/proxy_header.h"

namespace subspace {

std::vector<std::string> make_seed_inputs() {
  using namespace std::string_literals;
  const std::string signature = "\r\n\r\n\0\r\nQUIT\n"s;
  return {"PROXY TCP4 192.0.2.1 192.0.2.2 5000 7400\r\nframe",
          "PROXY TCP6 2001:db8::1 ::ffff:192.0.2.2 1 65535\r\n",
          "PROXY UNKNOWN\r\n",
          signature + "\x20\0\0\0"s,
          signature + "\x21\x11\0\x0c"s + std::string(14, '\1'),
          signature + "\x21\x21\0\x28"s + std::string(40, '\2'),
          "10.0.0.0/8",
          "fd00::/13"};
}

// The reader consumes bytes as they arrive, so the result must not depend on how they are divided.
void check_input(std::string_view input) {
  if (const StatusOr<IpNetwork> network = IpNetwork::parse(input); network.ok())
    SUBSPACE_CHECK(network->contains(*IpAddress::parse(input.substr(0, input.find('/')))));

  const auto result = decode_proxy_header(input);
  if (!result.ok()) return;
  const std::optional<ProxyHeader>& header = *result;
  const size_t incomplete_bytes = header ? header->byte_count - 1 : input.size();
  SUBSPACE_CHECK(incomplete_bytes < kMaxProxyHeaderBytes && incomplete_bytes <= input.size());
  for (size_t size = 0; size <= incomplete_bytes; ++size)
    SUBSPACE_CHECK(!decode_proxy_header(input.substr(0, size)).value());
  if (!header) return;
  SUBSPACE_CHECK(header->byte_count <= input.size());
  SUBSPACE_CHECK(decode_proxy_header(input.substr(0, header->byte_count)).value() == header);
  if (const auto& address = header->client_address)
    SUBSPACE_CHECK(IpAddress::parse(address->format_text()) == address);
}

}  // namespace subspace
