#include "simulated_fixture.h"

namespace subspace {
namespace {

// A player on node 4, which holds no data, tracks a vessel whose stamp is before the cleanup floor.
class TrackedRemovalTest : public SimulatedClusterTest {
 protected:
  void SetUp() override {
    options_.gateway_node_count = 1;
    options_.node.shard_server.floor_delay = 1s;
    options_.node.shard_server.floor_interval = 1s;
    options_.node.replication.checkpoint_interval = 50ms;
    operator_ = &connect_to_node(Identity::make_operator(), 0);
    EXPECT_GRANTED(
        call_operator("create_accounts <accounts <player_id: 1 time: {}>>", kDay.count()));
    vessels_ = import_vessels({make_landed_vessel(), make_landed_vessel()});
    player_ = &connect_to_node({PlayerId(1)}, 3);
    EXPECT_GRANTED(player_->track(vessels_));
    run_for(5s);
    ASSERT_EQ(player_->get_view().get_tracked_vessels().size(), 2);
  }

  void remove_vessel_and_wait_for_cleanup() {
    EXPECT_GRANTED(operator_->call_operator(
        format_message<v1::RemoveVessel>("vessel_id: {}", vessels_[0].value)));
    const auto listing = format_message<v1::ListVersions>("vessel_id: {}", vessels_[0].value);
    EXPECT_TRUE(poll_until([&] { return operator_->call_operator(listing)->versions().empty(); }));
    // The other replicas have their own checkpoint times.
    run_for(200ms);
  }

  void expect_tracked_removal() {
    const ViewMirror& view = player_->get_view();
    ASSERT_TRUE(wait_until([&] {
      return view.find_tracked_vessel(vessels_[0])->write_kind() == v1::WRITE_KIND_REMOVE;
    }));
    EXPECT_EQ(view.find_tracked_vessel(vessels_[0])->sequence(), 0);
    run_for(3s);
    EXPECT_EQ(view.find_tracked_vessel(vessels_[1])->write_kind(), v1::WRITE_KIND_LAUNCH);
  }

  BlockingClient* operator_ = nullptr;
  BlockingClient* player_ = nullptr;
  std::vector<VesselId> vessels_;
};

TEST_F(TrackedRemovalTest, IsReportedAfterCleanupDuringADisconnection) {
  get_cluster().kill_node(NodeId(4));
  remove_vessel_and_wait_for_cleanup();
  SUBSPACE_ASSERT_OK(get_cluster().restart_node(NodeId(4)));
  expect_tracked_removal();
}

TEST_F(TrackedRemovalTest, IsReportedAfterCleanupWhileTheGatewayWasPartitioned) {
  const uint64_t login_id = player_->get_client().get_welcome().login_id();
  simulation_.get_network().partition({"node1", "node2", "node3"}, {"node4"});
  remove_vessel_and_wait_for_cleanup();
  simulation_.get_network().heal(/*reset_probability=*/1);
  expect_tracked_removal();
  EXPECT_EQ(player_->get_client().get_welcome().login_id(), login_id);
}

}  // namespace
}  // namespace subspace
