#include "net/address.h"

#include <gtest/gtest.h>

namespace subspace {
namespace {

TEST(AddressTest, RoundTrips) {
  for (const char* text : {"node-1.test:7000", "10.0.0.1:65535", "[::1]:0"}) {
    EXPECT_EQ(format_address(parse_address(text).value()), text);
  }
}

TEST(AddressTest, RejectsMalformedText) {
  for (const char* text :
       {"", "host", ":1", "host:", "host:65536", "host:-1", "host:1x", "::1:1", "[a]:1", "a b:1"}) {
    EXPECT_FALSE(parse_address(text).ok()) << text;
  }
}

TEST(AddressTest, RecognizesLoopback) {
  for (const char* host : {"127.0.0.1", "127.9.8.7", "::1", "LocalHost"}) {
    EXPECT_TRUE(is_loopback({host, 1})) << host;
  }
  for (const char* host : {"0.0.0.0", "::", "128.0.0.1", "127.0.0.1.test", "localhost.test"}) {
    EXPECT_FALSE(is_loopback({host, 1})) << host;
  }
}

}  // namespace
}  // namespace subspace
