#include "unit/shard/test_universe.h"

namespace subspace {
namespace {

// Interleavings that tests/cluster cannot produce on demand.
using TimeRulesTest = TestUniverse;

TEST_F(TimeRulesTest, KickEndsAWarpOnlyAfterTheWritesInFlight) {
  TestPlayer owner = add_player(0, kDayAhead);
  TestPlayer player = add_player(1, kDayAhead);
  const VesselId vessel = launch_unpiloted(owner, kOpenAccess);
  run_text(player, "warp < rate: 100 stop_time: {} >", get_time(player) + kDay);
  submit(player, parse_text("change_definition < vessel_id: {} >", vessel));
  run_operator(player.shard, fmt::format("change_account < player_id: {} kick: true >", player.id));
  reload_all();
  EXPECT_EQ(log_in(player), v1::UNAVAILABLE);

  advance_time(1s);
  deliver_all();
  EXPECT_FALSE(get_account(player).clock.is_warping(now_));
  EXPECT_EQ(find_head(vessel)->stamp, get_time(player));
  EXPECT_EQ(log_in(player), kAccepted);
}

TEST_F(TimeRulesTest, RequestIsNotRefusedByAClockThatWasReadBeforeItArrived) {
  TestPlayer pilot = add_player(0, kDayAhead);
  TestPlayer owner = add_player(1);
  const VesselId vessel = launch(pilot, "access < piloting < everyone: true > lead_limit_ms: 0 >");
  run_text(pilot, "transfer_ownership < vessel_id: {} new_owner_id: {} >", vessel, owner.id);
  const v1::Request request = parse_text("take_control < vessel_id: {} >", vessel);
  const uint64_t early_call = submit(pilot, request);
  deliver(pilot.shard, owner.shard);
  submit(owner, parse_text("sync < latest: true >"), Clock::make_running(kDayAhead, now_));
  advance_time(1ms);
  const uint64_t late_call = submit(pilot, request);
  reload_all();
  deliver_all();
  EXPECT_EQ(get_code(early_call), v1::TOO_FAR_AHEAD);
  EXPECT_EQ(get_code(late_call), kAccepted);
}

TEST_F(TimeRulesTest, DetachWithoutAMatchingReadingHasNoEffect) {
  TestPlayer player = add_player(0);
  const VesselId host = launch(player, "port_count: 1");
  const VesselId visitor = launch(player);
  run_text(player, "dock < visitor_id: {} host_id: {} >", visitor, host);
  const Motion motion = find_head(host)->motion;
  const auto run_detach = [&](const std::optional<HostReading>& reading) {
    const uint64_t call_number = submit(player, parse_text("detach < visitor_id: {} >", visitor));
    const RequestKey key{player.id, player.client_id, player.last_request_id};
    if (reading) apply(player.shard, HostReadingCommand{key, *reading});
    advance_time(6s);
    return get_code(call_number);
  };
  EXPECT_EQ(run_detach(std::nullopt), v1::UNAVAILABLE);
  EXPECT_EQ(run_detach(HostReading{kHome}), v1::UNAVAILABLE);
  EXPECT_EQ(run_detach(HostReading{kDayAhead, host, motion, {}, get_time(player)}),
            v1::UNAVAILABLE);
  EXPECT_EQ(run_detach(HostReading{kHome, host, motion, {}, get_time(player)}), kAccepted);
}

TEST_F(TimeRulesTest, DetachOfAnEndedConnectionDelaysNoLaterRequest) {
  TestPlayer player = add_player(0);
  const uint64_t detach_call =
      submit(player, parse_text("detach < visitor_id: {} >", launch(player)));
  ASSERT_EQ(log_in(player, player.login_id), kAccepted);
  const uint64_t later_call = submit(player, parse_text("stop_warp <>"));
  deliver_all();
  EXPECT_EQ(get_code(detach_call), v1::UNAVAILABLE);
  EXPECT_EQ(get_code(later_call), kAccepted);
}

TEST_F(TimeRulesTest, OlderMedianIsIgnored) {
  apply(ShardId(0), SetMedianCommand{kHome, now_});
  apply(ShardId(0), SetMedianCommand{kDayAhead, now_ - 1ms});
  EXPECT_EQ(get_shard(ShardId(0)).get_reference().get_subspace(), kHome);
}

}  // namespace
}  // namespace subspace
