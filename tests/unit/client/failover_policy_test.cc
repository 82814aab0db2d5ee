#include "client/failover_policy.h"

#include <set>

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

TEST(FailoverPolicy, TriesTheFormerNodeAfterEachBackoffOfALongOutage) {
  ClientOptions options;
  options.addresses = {"first:1", "former:1", "third:1", "fourth:1"};
  FailoverPolicy policy(options);
  policy.record_welcome("former:1");
  policy.record_failure("former:1");
  std::multiset<std::string> first_addresses;
  std::set<std::string> second_addresses;
  for (int attempt = 0; attempt < 40; ++attempt) {
    const Duration backoff = policy.choose_backoff({}, 0s, 0);
    const std::string address = policy.choose_address(0);
    policy.record_failure(address);
    if (attempt >= 10 && backoff > 0s) first_addresses.insert(address);
    if (attempt >= 10 && backoff == 0s) second_addresses.insert(address);
  }
  EXPECT_EQ(first_addresses.size(), 15);
  EXPECT_EQ(first_addresses.count("former:1"), 15);
  EXPECT_EQ(second_addresses, (std::set<std::string>{"first:1", "third:1", "fourth:1"}));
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
