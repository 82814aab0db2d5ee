// Only members advance the cluster time.
#include "common/log.h"
#include "unit/node/cluster_fixture.h"

namespace subspace {
namespace {

constexpr Duration kDowntime = 5min;
constexpr Duration kMaxAdvance = 1min;
constexpr std::array kMembers = {NodeId(1), NodeId(2), NodeId(3)};

class NonMemberClock : public testing::Test {
 protected:
  NonMemberClock() { set_log_level(LogLevel::kOff); }

  void start_cluster() {
    SUBSPACE_ASSERT_OK(cluster_.initialize());
    SUBSPACE_ASSERT_OK(cluster_.wait_until_ready());
  }

  void run_without_members() {
    for (const NodeId node : kMembers) cluster_.kill_node(node);
    simulation_.run_for(kDowntime);
    for (const NodeId node : kMembers) SUBSPACE_ASSERT_OK(cluster_.restart_node(node));
    simulation_.run_for(5s);
  }

  int64_t get_cluster_time_ms() { return cluster_.get_status()->cluster_time(); }

  Simulation simulation_{1};
  SimulatedCluster cluster_{simulation_};
};

TEST_F(NonMemberClock, AddedNodeDoesNotContributeItsUptime) {
  start_cluster();
  const NodeId spare = cluster_.create_node();
  run_without_members();
  SUBSPACE_ASSERT_OK(cluster_.add_nodes({spare}));
  simulation_.run_for(5s);
  EXPECT_LT(get_cluster_time_ms(), kMaxAdvance / 1ms);
}

TEST_F(NonMemberClock, MemberWithAnEmptyDiskDoesNotContributeItsUptime) {
  start_cluster();
  const NodeId gateway = cluster_.create_node({}, /*is_gateway_only=*/true);
  SUBSPACE_ASSERT_OK(cluster_.add_nodes({gateway}));
  simulation_.run_for(1s);
  for (const NodeId node : cluster_.list_nodes()) cluster_.kill_node(node);
  cluster_.get_machine(gateway).get_disk().wipe();
  SUBSPACE_ASSERT_OK(cluster_.restart_node(gateway));
  run_without_members();
  EXPECT_LT(get_cluster_time_ms(), kMaxAdvance / 1ms);
}

TEST_F(NonMemberClock, RemovedNodeDoesNotContributeItsUptime) {
  start_cluster();
  const NodeId gateway = cluster_.create_node({}, /*is_gateway_only=*/true);
  SUBSPACE_ASSERT_OK(cluster_.add_nodes({gateway}));
  simulation_.run_for(1s);
  cluster_.kill_node(gateway);
  SUBSPACE_ASSERT_OK(cluster_.drain_nodes({gateway}));
  SUBSPACE_ASSERT_OK(cluster_.remove_nodes({gateway}));
  simulation_.run_for(1s);
  for (const NodeId node : kMembers) cluster_.kill_node(node);
  SUBSPACE_ASSERT_OK(cluster_.restart_node(gateway));
  run_without_members();
  EXPECT_LT(get_cluster_time_ms(), kMaxAdvance / 1ms);
}

// The founders of a restored cluster would otherwise add their wait to every player's time.
TEST_F(NonMemberClock, FoundersStartAtTheTopologysStartTime) {
  simulation_.run_for(kDowntime);
  start_cluster();
  EXPECT_LT(get_cluster_time_ms(), kMaxAdvance / 1ms);
}

}  // namespace
}  // namespace subspace
