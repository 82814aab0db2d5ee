#include "client/failover_policy.h"

#include <gtest/gtest.h>

namespace subspace {
namespace {

TEST(FailoverPolicy, RetriesAnAdvertisedAddressAfterEachConfiguredAddress) {
  ClientOptions options;
  options.addresses = {"first:1", "second:1"};
  FailoverPolicy policy(options);
  v1::ServerFrame frame;
  frame.add_addresses("advertised:1");
  policy.record_addresses(frame);
  policy.record_failure("advertised:1");
  policy.record_failure("first:1");
  EXPECT_EQ(policy.choose_address(0), "advertised:1");
  policy.record_failure("advertised:1");
  EXPECT_EQ(policy.choose_address(0), "second:1");
}

TEST(FailoverPolicy, TriesTheStandbyAddressOnce) {
  ClientOptions options;
  options.addresses = {"first:1", "standby:1", "third:1"};
  FailoverPolicy policy(options);
  policy.record_standby_address("standby:1");
  policy.record_failure("first:1");
  EXPECT_EQ(policy.choose_address(0), "standby:1");
  EXPECT_EQ(policy.choose_address(1), "standby:1");
  policy.record_failure("standby:1");
  EXPECT_EQ(policy.choose_address(0), "third:1");
}

TEST(FailoverPolicy, TriesTheDnsNameAfterThreeAdvertisedNodesAndBeforeRemovedOnes) {
  ClientOptions options;
  options.addresses = {"removed:1", "name:1"};
  FailoverPolicy policy(options);
  v1::ServerFrame frame;
  frame.add_addresses("removed:1");
  policy.record_addresses(frame);
  frame.clear_addresses();
  for (int index = 0; index < 16; ++index)
    frame.add_addresses("node" + std::to_string(index) + ":1");
  policy.record_addresses(frame);
  for (int attempt = 0; attempt < 3; ++attempt) {
    const std::string address = policy.choose_address(0);
    EXPECT_TRUE(address.starts_with("node"));
    policy.record_failure(address);
  }
  EXPECT_EQ(policy.choose_address(0), "name:1");
}

}  // namespace
}  // namespace subspace
