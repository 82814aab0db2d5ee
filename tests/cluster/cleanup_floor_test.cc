#include "simulated_fixture.h"

namespace subspace {
namespace {

using CleanupFloorTest = SimulatedClusterTest;

TEST_F(CleanupFloorTest, DelayContinuesAcrossChangesOfTheCoordinator) {
  options_.settings.set_shard_count(2);
  options_.node.shard_server.floor_delay = 60s;
  create_player(1, 20);
  for (int round = 1; round <= 5; ++round) {
    // Shorter than both the floor_delay and the floor_interval.
    run_for(20s);
    const int64_t floor =
        call_operator("get_universe_status <>").value().universe_status().cleanup_floor();
    if (round <= 2) {
      EXPECT_EQ(floor, 0);
    } else if (round == 5) {
      EXPECT_GE(floor, get_day_start(20).value);
    }
    for (const NodeId node : get_cluster().list_nodes())
      SUBSPACE_ASSERT_OK(get_cluster().restart_node(node));
  }
}

TEST_F(CleanupFloorTest, VisitorIsRelaunchedAfterTheFloorHasPassedItsDock) {
  options_.settings.set_shard_count(2);
  options_.node.shard_server.floor_delay = 5s;
  options_.node.shard_server.floor_interval = 1s;
  options_.node.replication.checkpoint_interval = 2s;
  BlockingClient& player = create_player(1);
  const VesselId station = player.launch(make_station()).value();
  const VesselId ship = player.launch(make_landed_vessel()).value();
  EXPECT_GRANTED(player.dock(ship, station));
  run_for(1s);
  EXPECT_GRANTED(player.rename(station, "Port"));
  run_for(40s);
  ASSERT_EQ(list_versions(station).size(), 1U);
  EXPECT_GRANTED(call_operator("relaunch <vessel_id: {} sequence: {}>", ship.value,
                               list_versions(ship).back().sequence()));
}

TEST_F(CleanupFloorTest, ReadBeforeTheFloorIsRefusedUnlessItFindsTheVersion) {
  options_.settings.set_shard_count(2);
  options_.node.shard_server.floor_delay = 5s;
  options_.node.shard_server.floor_interval = 1s;
  options_.node.replication.checkpoint_interval = 2s;
  BlockingClient& player = create_player(1);
  const VesselId idle = player.launch(make_landed_vessel()).value();
  const VesselId renamed = player.launch(make_landed_vessel()).value();
  const int64_t time = list_versions(renamed)[0].stamp();
  run_for(1s);
  EXPECT_GRANTED(player.rename(renamed, "Port"));
  run_for(40s);
  EXPECT_GRANTED(call_operator("get_vessel <vessel_id: {} time: {}>", idle, time));
  EXPECT_REFUSED(call_operator("get_vessel <vessel_id: {} time: {}>", renamed, time),
                 TARGET_IN_PAST);
  EXPECT_REFUSED(call_operator("list_vessels <listing <owner_id: 1> time: {}>", time),
                 TARGET_IN_PAST);
  EXPECT_EQ(list_vessel_ids(player, "owner_id: 1").size(), 2U);
}

TEST_F(CleanupFloorTest, DockedVersionIsRelaunchedAfterAnOperatorHasRemovedItsHost) {
  options_.settings.set_max_page_size(2);
  BlockingClient& player = create_player(1);
  const VesselId station = player.launch(make_station()).value();
  const VesselId ship = player.launch(make_landed_vessel()).value();
  for (const double offset_m : {10, 20, 30})
    EXPECT_GRANTED(player.update(station, make_landed_state(offset_m)));
  EXPECT_GRANTED(player.dock(ship, station));
  EXPECT_GRANTED(call_operator("undock_vessel <visitor_id: {} host_id: {}>", ship, station));
  EXPECT_GRANTED(call_operator("remove_vessel <vessel_id: {}>", station));
  const auto result = call_operator("relaunch <vessel_id: {} sequence: 2>", ship);
  ASSERT_TRUE(has_error_code(result.error(), v1::ERROR_CODE_UNSPECIFIED));
  EXPECT_EQ(list_versions(VesselId(result.value().vessel_ids(0)))[0].state().motion().z_mm(),
            make_landed_state(30).motion().z_mm());
}

}  // namespace
}  // namespace subspace
