#include "node/node_lifecycle.h"

#include <gtest/gtest.h>

#include "subspace/internal/topology.pb.h"
#include "support/seeded_random.h"
#include "support/status_matchers.h"

namespace subspace {
namespace {

internal::Topology make_topology(uint32_t data_node_count, bool is_draining = false) {
  internal::Topology topology;
  for (uint32_t id = 1; id <= data_node_count; ++id) {
    internal::NodeRecord& record = *topology.add_nodes();
    record.set_id(id);
    record.set_is_draining(is_draining);
  }
  return topology;
}

class NodeLifecycleTest : public testing::Test {
 protected:
  NodeLifecycle make_lifecycle(bool is_sole_data_node = false) {
    link_permission_ = absl::OkStatus();
    return {NodeId(1), is_sole_data_node,
            [this](const Status& permission) { link_permission_ = permission; }};
  }

  Status link_permission_;
};

TEST_F(NodeLifecycleTest, JoinsServesDrainsAndLeaves) {
  NodeLifecycle lifecycle = make_lifecycle();
  EXPECT_THAT(lifecycle.check_membership(), FailsWith("in no cluster"));
  lifecycle.on_offers_changed(absl::UnavailableError("awaits node 2"));
  EXPECT_THAT(lifecycle.check_membership(), FailsWith("awaits node 2"));
  lifecycle.on_topology(make_topology(3));
  SUBSPACE_EXPECT_OK(lifecycle.check_accepts_players());
  lifecycle.on_topology(make_topology(3, /*is_draining=*/true));
  SUBSPACE_EXPECT_OK(lifecycle.check_trusts_disk());
  EXPECT_THAT(lifecycle.check_accepts_players(), FailsWith("draining"));
  lifecycle.on_topology(make_topology(0));
  EXPECT_THAT(lifecycle.check_membership(), FailsWith("in no cluster"));
}

TEST_F(NodeLifecycleTest, ReleasedSoleDiskNeedsPeersOrTheOperator) {
  NodeLifecycle lifecycle = make_lifecycle();
  lifecycle.on_topology(make_topology(1));
  lifecycle.on_stop_requested();
  EXPECT_THAT(lifecycle.check_trusts_disk(), FailsWith("is_sole_data_node"));
  lifecycle.on_topology(make_topology(3));
  SUBSPACE_EXPECT_OK(lifecycle.check_trusts_disk());

  NodeLifecycle confirmed = make_lifecycle(/*is_sole_data_node=*/true);
  confirmed.on_topology(make_topology(1));
  SUBSPACE_EXPECT_OK(confirmed.check_accepts_players());
}

TEST_F(NodeLifecycleTest, PermissionsNestAndAReplacementIsFinal) {
  SeededRandom random(1);
  for (int run = 0; run < 200; ++run) {
    NodeLifecycle lifecycle = make_lifecycle();
    bool is_replaced = false;
    for (int step = 0; step < 20; ++step) {
      const uint64_t event = random.generate_bits() % 20;
      if (event < 8) lifecycle.on_topology(make_topology(event % 4, event >= 4));
      if (event >= 8 && event < 18)
        lifecycle.on_disk_stall_changed(event < 11 ? absl::UnavailableError("hung") : Status());
      if (event == 18) lifecycle.on_stop_requested();
      if (event == 19) lifecycle.on_replaced(absl::UnavailableError("replaced"));
      is_replaced |= event == 19;
      ASSERT_EQ(link_permission_, lifecycle.check_may_link());
      ASSERT_LE(link_permission_.ok(), !is_replaced);
      ASSERT_LE(lifecycle.check_membership().ok(), link_permission_.ok());
      ASSERT_LE(lifecycle.check_trusts_disk().ok(), lifecycle.check_membership().ok());
      ASSERT_LE(lifecycle.check_accepts_players().ok(), lifecycle.check_trusts_disk().ok());
    }
  }
}

}  // namespace
}  // namespace subspace
