#include "net/proxy_header.h"

#include <gtest/gtest.h>

#include "net/client_address_policy.h"
#include "support/status_matchers.h"

namespace subspace {
namespace {

using namespace std::string_literals;

std::string make_binary_header(const std::string& command_and_protocol, const std::string& body) {
  return "\r\n\r\n\0\r\nQUIT\n"s + command_and_protocol + static_cast<char>(body.size() >> 8) +
         static_cast<char>(body.size()) + body;
}

// The client's address, or "none".
std::string decode_whole_header(const std::string& bytes) {
  for (size_t size = 0; size < bytes.size(); ++size)
    EXPECT_FALSE(decode_proxy_header(bytes.substr(0, size)).value()) << size;
  const ProxyHeader header = decode_proxy_header(bytes + "\r\nframe").value().value();
  EXPECT_EQ(header.byte_count, bytes.size());
  return header.client_address ? header.client_address->format_text() : "none";
}

IpAddress parse_ip(std::string_view text) { return IpAddress::parse(text).value(); }

TEST(ProxyHeaderTest, DecodesBothVersions) {
  EXPECT_EQ(decode_whole_header("PROXY TCP4 192.0.2.1 10.0.0.1 0 65535\r\n"), "192.0.2.1");
  EXPECT_EQ(decode_whole_header("PROXY TCP6 2001:DB8::1 ::1 1 2\r\n"), "2001:db8::1");
  EXPECT_EQ(decode_whole_header("PROXY UNKNOWN any text\r\n"), "none");
  const std::string ipv4_body = "\xc0\0\2\1"s + std::string(8, '\7');
  EXPECT_EQ(decode_whole_header(make_binary_header("\x21\x11", ipv4_body + "\4\0\0"s)),
            "192.0.2.1");
  EXPECT_EQ(decode_whole_header(make_binary_header("\x21\x21", "\xfd" + std::string(35, '\0'))),
            "fd00::");
  EXPECT_EQ(decode_whole_header(make_binary_header("\x20\x11", ipv4_body)), "none");
  EXPECT_EQ(decode_whole_header(make_binary_header("\x21\x31", std::string(216, 'a'))), "none");
}

TEST(ProxyHeaderTest, RefusesMalformedHeaders) {
  for (const std::string& bytes :
       {"\x16\3\1"s, "PROXY \r\n"s, "PROXY TCP4 ::1 ::1 1 2\r\n"s,
        "PROXY TCP4 1.1.1.1 1.1.1.1 1 65536\r\n"s, "PROXY TCP4 1.1.1.1\0x 1.1.1.1 1 2\r\n"s,
        "PROXY TCP4 1.1.1.1 1.1.1.1 1\r\n"s, "PROXY UNKNOWN" + std::string(93, ' ') + "\r\n",
        make_binary_header("\x22\x11", ""), make_binary_header("\x21\x41", ""),
        make_binary_header("\x21\x11", std::string(11, 'a')),
        make_binary_header("\x21\x11", std::string(kMaxProxyHeaderBytes, 'a'))}) {
    EXPECT_THAT(decode_proxy_header(bytes).status(), FailsWith("PROXY")) << bytes;
  }
}

TEST(IpNetworkTest, ContainsItsPrefixOnly) {
  const IpNetwork network = IpNetwork::parse("10.16.0.0/12").value();
  EXPECT_TRUE(network.contains(parse_ip("10.31.255.255")));
  EXPECT_TRUE(network.contains(parse_ip("::ffff:10.16.0.1")));
  EXPECT_FALSE(network.contains(parse_ip("10.32.0.0")));
  EXPECT_FALSE(IpNetwork::parse("0.0.0.0/0")->contains(parse_ip("2001:db8::1")));
  EXPECT_FALSE(IpNetwork::parse("fd00::1")->contains(parse_ip("fd00::2")));
  for (const char* text : {"", "proxy", "10.0.0.0/", "10.0.0.0/33", "::/129", "10.0.0.0/-1"})
    EXPECT_FALSE(IpNetwork::parse(text).ok()) << text;
}

TEST(ClientAddressPolicyTest, CountsAConnectionUntilItsLeaseEnds) {
  const auto policy =
      std::make_shared<ClientAddressPolicy>(ClientAddressOptions{.max_connections_per_address = 1});
  ClientAddressPolicy::Lease lease = policy->admit_connection(parse_ip("192.0.2.1")).value();
  EXPECT_THAT(policy->admit_connection(parse_ip("192.0.2.1")).status(),
              FailsWith("192.0.2.1 has reached client.max_connections_per_address 1"));
  SUBSPACE_EXPECT_OK(policy->admit_connection(parse_ip("192.0.2.2")).status());
  lease.reset();
  SUBSPACE_EXPECT_OK(policy->admit_connection(parse_ip("192.0.2.1")).status());
}

}  // namespace
}  // namespace subspace
