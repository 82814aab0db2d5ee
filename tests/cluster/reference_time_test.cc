#include "simulated_fixture.h"

namespace subspace {
namespace {

class ReferenceTimeTest : public SimulatedClusterTest {
 protected:
  static constexpr int64_t kDistantDay = 700 * 365;

  static int64_t get_day(BlockingClient& player) { return player.get_time().value / kDay.count(); }

  // Creates an account by a login, and erases it again so that it does not move the median.
  int64_t find_newcomer_day() {
    run_for(3s);
    const int64_t day = get_day(connect_player(++last_newcomer_id_));
    EXPECT_GRANTED(call_operator("erase_account <player_id: {}>", last_newcomer_id_));
    return day;
  }

  int64_t read_reference_day() {
    return call_operator("get_universe_status <>").value().universe_status().reference_time() /
           kDay.count();
  }

  void set_event(const std::string& name, int64_t day, const std::string& fields) {
    EXPECT_GRANTED(call_operator("set_event <name: '{}' subspace_id: {} {}>", name,
                                 get_day_start(day), fields));
  }

  v1::ClockResult read_clock(uint64_t player_id) {
    return call_operator("get_account <player_id: {}>", player_id).value().account().clock();
  }

  uint64_t last_newcomer_id_ = 100'000;
};

TEST_F(ReferenceTimeTest, NewcomerStartsInTheMostPopulatedSubspaceUpToTheMedian) {
  create_player(1, 1);
  create_player(2, 2);
  create_player(3, kDistantDay);
  EXPECT_EQ(find_newcomer_day(), 1);
  create_player(4, 2);
  EXPECT_EQ(find_newcomer_day(), 2);

  // Half of all players, and the largest subspace.
  create_player(5, kDistantDay);
  create_player(6, kDistantDay);
  EXPECT_EQ(find_newcomer_day(), 2);
  create_player(7, kDistantDay);
  EXPECT_EQ(find_newcomer_day(), kDistantDay);
}

TEST_F(ReferenceTimeTest, OfflineAccountsCountWithinTheWindow) {
  options_.settings.set_reference_window_ms(20'000);
  EXPECT_GRANTED(create_player(1, 5).log_out());
  EXPECT_GRANTED(create_player(2, 6).log_out());
  create_player(3, kDistantDay);
  EXPECT_EQ(find_newcomer_day(), 6);
  run_for(20s);
  EXPECT_EQ(find_newcomer_day(), kDistantDay);
}

TEST_F(ReferenceTimeTest, WithoutRecentAccountsAllCount) {
  EXPECT_EQ(read_reference_day(), 0);
  v1::CreateAccounts request;
  for (int64_t day = 1; day <= 3000; ++day) {
    v1::NewAccount& account = *request.add_accounts();
    account.set_player_id(day);
    account.set_time(get_day_start(day).value);
  }
  EXPECT_GRANTED(get_operator().call_operator(request));
  const int64_t reference_day = read_reference_day();
  EXPECT_LE(reference_day, 1500);
  EXPECT_GE(reference_day, 1500 - 3000 / 64);
  EXPECT_EQ(find_newcomer_day(), reference_day);
}

TEST_F(ReferenceTimeTest, EventPinsTheReferenceAndCeilingBoundsNewcomers) {
  create_player(1, 50);
  set_event("first", 10, "is_reference: true");
  EXPECT_EQ(find_newcomer_day(), 10);
  set_event("second", 20, "is_reference: true");
  EXPECT_EQ(read_reference_day(), 20);
  EXPECT_GRANTED(call_operator("set_event <name: 'second'>"));
  EXPECT_EQ(find_newcomer_day(), 50);
  set_event("ceiling", 30, "is_ceiling: true");
  EXPECT_EQ(find_newcomer_day(), 30);
}

TEST_F(ReferenceTimeTest, TokenClaimStartsOnlyANewAccountBesideAPlayer) {
  create_player(1, 1);
  create_player(2, 1);
  const SubspaceId distant_subspace = create_player(3, kDistantDay).get_client().get_subspace();
  const auto connect_beside = [&](uint64_t player_id, uint64_t other_id) -> BlockingClient& {
    return create_client(
        make_client_options({.player = PlayerId(player_id), .start_beside = PlayerId(other_id)}));
  };
  BlockingClient& invited = connect_beside(4, 3);
  EXPECT_GRANTED(invited.log_in());
  EXPECT_EQ(invited.get_client().get_subspace(), distant_subspace);
  EXPECT_EQ(get_day(connect_beside(2, 3)), 1);
  EXPECT_EQ(get_day(connect_beside(5, 999)), 1);
}

TEST_F(ReferenceTimeTest, SyncDoesNotPassACeiling) {
  BlockingClient& player = create_player(1, 0);
  BlockingClient& ahead = create_player(2, 20);
  create_player(3, 30);
  set_event("race", 10, "is_ceiling: true");
  run_for(1s);
  EXPECT_REFUSED(player.sync_to_player(PlayerId(2)), TOO_FAR_AHEAD);
  EXPECT_REFUSED(player.sync_to_latest(), TOO_FAR_AHEAD);
  EXPECT_GRANTED(ahead.warp(2, get_day_start(21)));
  EXPECT_REFUSED(player.call(format_message("sync <player_id: 2 follow: true>")), TOO_FAR_AHEAD);
  EXPECT_EQ(get_day(player), 0);

  EXPECT_GRANTED(player.call(format_message("sync <subspace_name: 'race'>")));
  EXPECT_REFUSED(player.sync_to_player(PlayerId(3)), TOO_FAR_AHEAD);
  EXPECT_GRANTED(ahead.sync_to_player(PlayerId(3)));
}

TEST_F(ReferenceTimeTest, BanAndKickEndAWarp) {
  uint64_t player_id = 0;
  for (const char* action : {"is_banned", "kick"}) {
    for (const bool is_online : {true, false}) {
      BlockingClient& player = create_player(++player_id);
      EXPECT_GRANTED(player.warp(100'000, get_day_start(kDistantDay)));
      run_for(2s);
      if (!is_online) player.log_out().value();
      EXPECT_GRANTED(call_operator("change_account <player_id: {} {}: true>", player_id, action));
      const v1::ClockResult clock = read_clock(player_id);
      EXPECT_FALSE(clock.is_warping());
      EXPECT_GE(clock.time(), player.get_time().value);
      run_for(2s);
      EXPECT_EQ(read_clock(player_id).subspace_id(), clock.subspace_id());
    }
  }
}

}  // namespace
}  // namespace subspace
