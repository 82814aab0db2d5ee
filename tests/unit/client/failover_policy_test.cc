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

}  // namespace
}  // namespace subspace
