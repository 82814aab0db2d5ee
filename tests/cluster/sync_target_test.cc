#include "simulated_fixture.h"

namespace subspace {
namespace {

using SyncTargetTest = SimulatedClusterTest;

TEST_F(SyncTargetTest, EmptySubspaceStaysATargetAcrossARestartOfAllNodes) {
  options_.node.replication.checkpoint_interval = 1s;
  BlockingClient& early_player = create_player(1);
  BlockingClient& late_player = create_player(2);
  BlockingClient& leaver = create_player(3, 1);
  const SubspaceId subspace(leaver.get_player_clock(PlayerId(3))->subspace_id());
  EXPECT_GRANTED(leaver.log_out());
  run_for(30s);
  for (const NodeId node : get_cluster().list_nodes()) get_cluster().kill_node(node);
  for (const NodeId node : get_cluster().list_nodes())
    SUBSPACE_ASSERT_OK(get_cluster().restart_node(node));
  SUBSPACE_ASSERT_OK(get_cluster().wait_until_ready());
  // The target is resolved, but stays empty.
  EXPECT_REFUSED(
      early_player.sync(format_message<v1::Sync>("subspace_id: {} max_time: 1", subspace)),
      TARGET_TOO_LATE);
  run_for(32s);
  EXPECT_REFUSED(late_player.sync_to_subspace(subspace), NOT_FOUND);
}

}  // namespace
}  // namespace subspace
