#include "simulated_fixture.h"

namespace subspace {
namespace {

using ClockTest = SimulatedClusterTest;

SubspaceId get_subspace(BlockingClient& player) { return player.get_client().get_subspace(); }

TEST_F(ClockTest, WarpChangesRateInFlightAndStops) {
  BlockingClient& player = create_player(1);
  const int64_t start_time = player.warp(10)->time();
  run_for(2s);
  const int64_t change_time = player.warp(1000)->time();
  EXPECT_NEAR(change_time - start_time, 20'000, 1000);
  run_for(30s);
  const v1::ClockResult stopped = player.stop_warp().value();
  EXPECT_NEAR(stopped.time() - change_time, 30'000'000, 100'000);
  EXPECT_FALSE(stopped.is_warping());
  EXPECT_REFUSED(player.warp(10, UniverseTime(change_time)), TARGET_IN_PAST);
  EXPECT_REFUSED(player.warp(10, kEndOfTime), INVALID_ARGUMENT);
  EXPECT_REFUSED(player.warp(1), INVALID_ARGUMENT);
}

TEST_F(ClockTest, StopTimeOutlastsLogoutAndRestartButAnOpenWarpDoesNot) {
  BlockingClient& bounded = create_player(1);
  BlockingClient& open_ended = create_player(2);
  const int64_t final_subspace = bounded.warp(10'000, get_day_start(2))->subspace_id();
  EXPECT_GRANTED(open_ended.warp(10'000));
  EXPECT_GRANTED(open_ended.log_out());
  EXPECT_GRANTED(bounded.log_out());
  for (const NodeId node : get_cluster().list_nodes()) {
    SUBSPACE_ASSERT_OK(get_cluster().restart_node(node));
  }
  run_for(30s);
  BlockingClient& returned = connect_player(1);
  EXPECT_EQ(get_subspace(returned).value, final_subspace);
  EXPECT_NEAR(returned.get_time().value, (get_day_start(2) + 10s).value, 10'000);
  EXPECT_LT(connect_player(2).get_time(), get_day_start(0) + 1h);
}

TEST_F(ClockTest, EqualStopTimesGiveDifferentSubspacesUntilASync) {
  BlockingClient& first = create_player(1);
  BlockingClient& second = create_player(2);
  EXPECT_GRANTED(first.warp_to(get_day_start(1)));
  EXPECT_GRANTED(second.warp_to(get_day_start(1)));
  EXPECT_LT(get_subspace(second), get_subspace(first));
  EXPECT_GRANTED(second.sync_to_player(PlayerId(1)));
  EXPECT_EQ(get_subspace(second), get_subspace(first));
}

TEST_F(ClockTest, SyncReachesEveryKindOfTarget) {
  BlockingClient& player = create_player(9);
  for (const int day : {1, 3, 4, 5}) create_player(day, day);
  EXPECT_GRANTED(call_operator("set_event <name: 'race' subspace_id: {}>", get_day_start(2)));
  run_for(1s);
  EXPECT_REFUSED(player.call(format_message("sync <latest: true max_time: 99999>")),
                 TARGET_TOO_LATE);
  for (const char* target : {"subspace_id: 5", "subspace_name: 'none'", "player_id: 77"}) {
    EXPECT_REFUSED(player.call(format_message("sync <{}>", target)), NOT_FOUND);
  }
  for (int day = 0;
       const char* target : {"subspace_id: 0", "subspace_id: 86400000", "subspace_name: 'race'",
                             "player_id: 3", "at_or_after_time: 300000000", "latest: true"}) {
    EXPECT_GRANTED(player.call(format_message("sync <{}>", target)));
    EXPECT_EQ(get_subspace(player).value, get_day_start(day++).value) << target;
  }
  EXPECT_REFUSED(player.sync_to_player(PlayerId(4)), TARGET_IN_PAST);
}

TEST_F(ClockTest, EmptySubspaceExpiresButAnEventDoesNot) {
  BlockingClient& player = create_player(9);
  for (const int day : {1, 2}) {
    BlockingClient& member = create_player(day, day);
    run_for(1s);
    EXPECT_GRANTED(member.log_out());
  }
  EXPECT_GRANTED(call_operator("set_event <name: 'race' time: {}>", get_day_start(3)));
  run_for(57s);
  EXPECT_GRANTED(player.sync_to_subspace(SubspaceId(get_day_start(1).value)));
  run_for(5s);
  EXPECT_REFUSED(player.sync_to_subspace(SubspaceId(get_day_start(2).value)), NOT_FOUND);
  EXPECT_GRANTED(player.call(format_message("sync <subspace_name: 'race'>")));
}

TEST_F(ClockTest, FollowersLandTogetherAndIgnoreLaterChanges) {
  BlockingClient& leader = create_player(1);
  BlockingClient& early_follower = create_player(2);
  BlockingClient& late_follower = create_player(3);
  const v1::Request follow = format_message("sync <player_id: 1 follow: true>");
  const int64_t subspace = leader.warp(10'000, get_day_start(1), 2s)->subspace_id();
  EXPECT_GRANTED(early_follower.call(follow));
  run_for(4s);
  EXPECT_REFUSED(late_follower.sync_to_player(PlayerId(1)), TARGET_WARPING);
  EXPECT_GRANTED(late_follower.call(follow));
  EXPECT_GRANTED(leader.warp(2));
  EXPECT_REFUSED(create_player(4).call(follow), TARGET_WARPING);
  run_for(10s);
  for (BlockingClient* follower : {&early_follower, &late_follower}) {
    EXPECT_GE(follower->get_time(), get_day_start(1));
    EXPECT_EQ(get_subspace(*follower).value, subspace);
  }
  EXPECT_LT(leader.get_time(), get_day_start(1));
}

TEST_F(ClockTest, CeilingEndsWarpsInItsSubspaceUntilItIsDeleted) {
  BlockingClient& bounded = create_player(1);
  BlockingClient& open_ended = create_player(2);
  EXPECT_GRANTED(call_operator("set_event <name: 'race' subspace_id: 86400000 is_ceiling: true>"));
  EXPECT_GRANTED(bounded.warp(100'000, get_day_start(9)));
  EXPECT_GRANTED(open_ended.warp(5000));
  run_for(25s);
  for (BlockingClient* player : {&bounded, &open_ended}) {
    EXPECT_EQ(get_subspace(*player).value, kDay.count());
    EXPECT_REFUSED(player->warp(2), TOO_FAR_AHEAD);
  }
  EXPECT_GRANTED(call_operator("set_event <name: 'race'>"));
  EXPECT_GRANTED(bounded.warp(2));
}

TEST_F(ClockTest, OfflineClockRunsUnlessThePlayerStopsIt) {
  EXPECT_GRANTED(create_player(1, 1).log_out());
  BlockingClient& stopping = create_player(2, 1);
  EXPECT_GRANTED(stopping.set_offline_clock(true));
  EXPECT_GRANTED(stopping.log_out());
  run_for(20s);
  EXPECT_EQ(get_subspace(connect_player(1)).value, kDay.count());
  EXPECT_NEAR(connect_player(2).get_time().value, stopping.get_time().value + 100, 100);
}

TEST_F(ClockTest, DirectoryIsPagedAndNewAccountsJoinItsLargestSubspace) {
  for (uint64_t player_id = 1; const int day : {1, 2, 2, 3}) create_player(player_id++, day);
  run_for(1s);
  BlockingClient& newcomer = connect_player(9);
  EXPECT_EQ(get_subspace(newcomer).value, get_day_start(2).value);
  run_for(1s);
  auto request = parse_message<v1::ListSubspaces>("limit: 1");
  for (int64_t day = 3; const uint32_t online_count : {1, 3, 1}) {
    const v1::SubspacePage page = newcomer.list_subspaces(request).value();
    ASSERT_EQ(page.subspaces_size(), 1);
    EXPECT_EQ(page.subspaces(0).subspace_id(), get_day_start(day).value);
    EXPECT_EQ(page.subspaces(0).online_count(), online_count);
    EXPECT_EQ(page.has_more(), --day > 0);
    request.set_before_subspace_id(page.subspaces(0).subspace_id());
  }
  EXPECT_EQ(call_operator("list_subspaces <>")->subspaces().total_count(), 3);
}

TEST_F(ClockTest, UnreachableShardMakesViewsIncompleteAndRefusesSyncs) {
  options_.data_node_count = 6;
  std::vector<BlockingClient*> players;
  for (int id = 1; id <= 12; ++id) players.push_back(&create_player(id, 0, make_surface_focus()));
  EXPECT_GRANTED(call_operator("set_event <name: 'race' subspace_id: 86400000>"));
  const auto is_partly_served = [](BlockingClient* player) {
    return player->get_client().is_connected() && !player->get_view().is_complete();
  };
  std::vector<NodeId> killed_nodes;
  while (std::ranges::none_of(players, is_partly_served)) {
    get_cluster().kill_node(killed_nodes.emplace_back(killed_nodes.size() + 1));
    run_for(8s);
  }
  BlockingClient& player = **std::ranges::find_if(players, is_partly_served);
  EXPECT_REFUSED(player.sync_to_latest(), UNAVAILABLE);
  EXPECT_EQ(get_subspace(player).value, 0);

  for (const NodeId node : killed_nodes) SUBSPACE_ASSERT_OK(get_cluster().restart_node(node));
  EXPECT_GRANTED(player.sync_to_latest());
  EXPECT_TRUE(player.get_view().is_complete());
}

}  // namespace
}  // namespace subspace
