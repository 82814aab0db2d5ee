#include "unit/shard/test_universe.h"

namespace subspace {
namespace {

using LoginTest = TestUniverse;
using ClockTest = TestUniverse;
using DeduplicationTest = TestUniverse;

TEST_F(LoginTest, ResumeKeepsControlsAndFencesOldConnection) {
  TestPlayer player = add_player(0);
  const VesselId vessel = launch(player);
  TestPlayer old_connection = player;
  ASSERT_EQ(log_in(player, player.login_id), kAccepted);
  EXPECT_GT(player.login_id, old_connection.login_id);
  EXPECT_EQ(fences_by_login_id_.at(old_connection.login_id), v1::UNAVAILABLE);
  EXPECT_EQ(update(old_connection, vessel), v1::OUTCOME_UNKNOWN);
  EXPECT_EQ(update(player, vessel), kAccepted);
  EXPECT_EQ(find_head(vessel)->sequence, 2U);
}

TEST_F(LoginTest, AnotherClientEndsLoginAndRefusesReconnection) {
  TestPlayer player = add_player(0);
  const VesselId vessel = launch(player);
  TestPlayer other_client{player.id, player.shard, 2};
  ASSERT_EQ(log_in(other_client), kAccepted);
  EXPECT_EQ(fences_by_login_id_.at(player.login_id), v1::LOGIN_REPLACED);
  EXPECT_EQ(find_pilot(vessel), PlayerId());
  EXPECT_EQ(log_in(player, player.login_id), v1::LOGIN_REPLACED);
  EXPECT_EQ(log_in(player), v1::LOGIN_REPLACED);
  command_version_ = 2;
  EXPECT_EQ(log_in(player), kAccepted);
}

TEST_F(LoginTest, ResentLoginCommandKeepsLoginId) {
  const TestPlayer player = add_player(0);
  apply_encoded(player.shard, encode_command(last_login_.origin, LoginCommand{player.id, 1}));
  EXPECT_EQ(last_login_.login_id, player.login_id);
  EXPECT_TRUE(fences_by_login_id_.empty());
}

TEST_F(LoginTest, KickRefusesReconnectionAndBanRefusesLogin) {
  TestPlayer player = add_player(0);
  run_operator(player.shard, fmt::format("change_account < player_id: {} kick: true >", player.id));
  EXPECT_EQ(log_in(player, player.login_id), v1::LOGIN_REPLACED);
  EXPECT_EQ(log_in(player), kAccepted);
  run_operator(player.shard,
               fmt::format("change_account < player_id: {} is_banned: true >", player.id));
  EXPECT_FALSE(get_account(player).is_online);
  EXPECT_EQ(log_in(player), v1::PERMISSION_DENIED);
}

TEST_F(LoginTest, LogoutIsAcknowledgedAfterRemoteControlsAreReleased) {
  TestPlayer owner = add_player(0);
  TestPlayer pilot = add_player(1);
  const VesselId vessel = launch_unpiloted(owner, kOpenAccess);
  ASSERT_EQ(run_text(pilot, "take_control < vessel_id: {} >", vessel), kAccepted);
  const uint64_t logout = submit(pilot, parse_text("logout <>"));
  EXPECT_FALSE(replies_.contains(logout));
  deliver_all();
  EXPECT_EQ(get_code(logout), kAccepted);
  EXPECT_EQ(find_pilot(vessel), PlayerId());
  EXPECT_FALSE(get_account(pilot).is_online);
}

TEST_F(ClockTest, DelayedWarpStopsExactlyAtStopTime) {
  TestPlayer player = add_player(0);
  const UniverseTime start = get_time(player);
  EXPECT_EQ(run_text(player, "warp < rate: 100 stop_time: {} >", start - 1ms), v1::TARGET_IN_PAST);
  ASSERT_EQ(run_text(player, "warp < rate: 100 stop_time: {} start_delay_ms: 1000 >", start + 101s),
            kAccepted);
  advance_time(1s);
  EXPECT_EQ(get_time(player), start + 1s);
  advance_time(3s);
  EXPECT_EQ(get_time(player), start + 103s);
}

TEST_F(ClockTest, OpenEndedWarpEndsAfterLastActivityOrAtLogout) {
  TestPlayer player = add_player(0);
  const UniverseTime start = get_time(player);
  ASSERT_EQ(run_text(player, "warp < rate: 10 >"), kAccepted);
  advance_time(4s);
  apply(player.shard, KeepaliveCommand{player.id, player.login_id});
  advance_time(11s);
  apply(player.shard, KeepaliveCommand{player.id, player.login_id});
  advance_time(1s);
  EXPECT_EQ(get_time(player), start + 142s);

  ASSERT_EQ(run_text(player, "warp < rate: 10 >"), kAccepted);
  advance_time(1s);
  apply(player.shard, LoginTimeoutCommand{player.id, player.login_id});
  advance_time(1s);
  EXPECT_EQ(get_time(player), start + 153s);
}

TEST_F(ClockTest, WarpNeverPassesMaximumTime) {
  TestPlayer player = add_player(0, get_subspace_at(kMaxUniverseTime - 1h, now_));
  ASSERT_EQ(run_text(player, "warp < rate: 100000 >"), kAccepted);
  EXPECT_EQ(get_account(player).clock.stop_time, kMaxUniverseTime);
  advance_time(1s);
  EXPECT_EQ(run_text(player, "warp < rate: 2 >"), v1::LIMIT_EXCEEDED);
}

TEST_F(ClockTest, CeilingEndsWarpsOfEveryRateInItsSubspace) {
  const SubspaceId ceiling(kHome.value + 25'013);
  run_operator(ShardId(0),
               fmt::format("set_event < name: 'race' subspace_id: {} is_ceiling: true >", ceiling));
  for (const int rate : {2, 3, 7, 1000, 100000}) {
    TestPlayer player = add_player(0);
    ASSERT_EQ(run_text(player, "warp < rate: {} >", rate), kAccepted);
    for (int step = 0; step < 10; ++step) {
      advance_time(3s);
      apply(player.shard, KeepaliveCommand{player.id, player.login_id});
    }
    EXPECT_EQ(get_time(player), get_subspace_time(ceiling, now_)) << "rate " << rate;
    EXPECT_EQ(run_text(player, "warp < rate: 2 >"), v1::TOO_FAR_AHEAD);
  }
}

TEST_F(ClockTest, SyncOnlyMovesForward) {
  TestPlayer player = add_player(0);
  const VesselId vessel = launch(player);
  advance_time(1s);
  EXPECT_EQ(sync(player, SubspaceId(kHome.value - 1)), v1::TARGET_IN_PAST);
  EXPECT_EQ(sync(player, kHome), kAccepted);
  EXPECT_EQ(update(player, vessel, 1ms), kAccepted);
  const v1::Request limited =
      parse_text("sync < latest: true max_time: {} >", get_time(player) + 1h);
  EXPECT_EQ(run(player, limited, Clock::make_running(kDayAhead, now_)).error().code(),
            v1::TARGET_TOO_LATE);
  EXPECT_EQ(sync(player, kDayAhead), kAccepted);
  EXPECT_EQ(get_time(player), get_subspace_time(kDayAhead, now_));
  EXPECT_EQ(update(player, vessel, 1ms), v1::INVALID_STAMP);
}

TEST_F(ClockTest, FollowerLandsInSubspaceOfTarget) {
  TestPlayer target = add_player(0);
  TestPlayer follower = add_player(1);
  const auto sync_to_target = [&](bool follow) {
    const v1::Request request = parse_text("sync < player_id: {} follow: {} >", target.id, follow);
    return run(follower, request, get_account(target).clock).error().code();
  };
  ASSERT_EQ(run_text(target, "warp < rate: 50 >"), kAccepted);
  EXPECT_EQ(sync_to_target(true), v1::TARGET_WARPING);
  ASSERT_EQ(run_text(target, "warp < rate: 777 stop_time: {} >", get_time(target) + 1h), kAccepted);
  advance_time(1s);
  EXPECT_EQ(sync_to_target(false), v1::TARGET_WARPING);
  EXPECT_EQ(sync_to_target(true), kAccepted);
  advance_time(1min);
  EXPECT_EQ(get_time(follower), get_time(target));
}

TEST_F(ClockTest, OfflineClockStopsAfterItsWarpAndResumesAtLogin) {
  TestPlayer player = add_player(0);
  const UniverseTime stop_time = get_time(player) + 1000s;
  run_text(player, "set_offline_clock < stops_offline: true >");
  run_text(player, "warp < rate: 100 stop_time: {} >", stop_time);
  run_text(player, "logout <>");
  advance_time(5s);
  EXPECT_EQ(get_time(player), stop_time - 500s);
  reload_all();
  advance_time(1h);
  EXPECT_EQ(get_time(player), stop_time);
  ASSERT_EQ(log_in(player), kAccepted);
  advance_time(1s);
  EXPECT_EQ(get_time(player), stop_time + 1s);
}

TEST_F(ClockTest, StampAgeIsMeasuredOnEarlierClocks) {
  TestPlayer player = add_player(0);
  const VesselId vessel = launch(player);
  run_text(player, "warp < rate: 100 stop_time: {} >", get_time(player) + kDay);
  advance_time(20s);
  run_text(player, "stop_warp <>");
  advance_time(4s);
  EXPECT_EQ(update(player, vessel, 604'001ms), v1::INVALID_STAMP);
  EXPECT_EQ(update(player, vessel, 604'000ms), kAccepted);
  EXPECT_EQ(update(player, vessel, -1ms), v1::INVALID_STAMP);
}

TEST_F(ClockTest, ClockChangeWaitsForWritesInFlightAndThenTimesOut) {
  TestPlayer owner = add_player(0);
  TestPlayer actor = add_player(1);
  const VesselId vessel = launch_unpiloted(owner, kOpenAccess);
  run_text(actor, "warp < rate: 100 >");
  const uint64_t write =
      submit(actor, parse_text("change_definition < vessel_id: {} definition: 'a' >", vessel));
  const uint64_t first_stop = submit(actor, parse_text("stop_warp <>"));
  advance_time(6s);
  EXPECT_EQ(get_code(first_stop), v1::UNAVAILABLE);
  const uint64_t second_stop = submit(actor, parse_text("stop_warp <>"));
  advance_time(1s);
  deliver_all();
  EXPECT_EQ(get_code(second_stop), kAccepted);
  EXPECT_EQ(replies_.at(write).write().stamp(), get_time(actor).value);
}

TEST_F(DeduplicationTest, RetriedLaunchHasOneEffectAcrossLoginsAndPastTheRetention) {
  TestPlayer player = add_player(0);
  const v1::Request request = parse_text("request_id: 77 launch < stamp: {} vessel < {} > >",
                                         get_time(player), kOrbitState);
  const uint64_t vessel_id = run(player, request).write().vessel_id();
  run_text(player, "logout <>");
  reload_all();
  advance_time(9min);
  ASSERT_EQ(log_in(player), kAccepted);
  EXPECT_EQ(run(player, request).write().vessel_id(), vessel_id);
  advance_time(2min);
  EXPECT_EQ(run(player, request).error().code(), v1::OUTCOME_UNKNOWN);
  EXPECT_EQ(get_account(player).vessel_count, 1U);
}

TEST_F(DeduplicationTest, RetryJoinsRequestInFlight) {
  TestPlayer sender = add_player(0);
  const v1::Request request = parse_text(
      "request_id: 5 send_chat < channel < player_id: {} > text: 'a' >", add_player(1).id);
  const uint64_t first = submit(sender, request);
  const uint64_t second = submit(sender, request);
  deliver_all();
  EXPECT_EQ(replies_.at(first).chat().sequence(), 1U);
  EXPECT_EQ(replies_.at(second).chat().sequence(), 1U);
  EXPECT_EQ(chat_messages_.size(), 1U);
}

TEST_F(DeduplicationTest, GatewayRefusalCountsOnlyForNewRequest) {
  TestPlayer player = add_player(0);
  const Clock target = Clock::make_running(kDayAhead, now_);
  const auto refuse = [&](const v1::Request& request) {
    const RequestKey key{player.id, player.client_id, request.request_id()};
    return get_code(apply(
        player.shard,
        RequestCommand{key, player.login_id, request, {}, make_error(v1::UNAVAILABLE, "test")}));
  };
  const v1::Request refused = parse_text("request_id: 1 sync < latest: true >");
  const v1::Request granted = parse_text("request_id: 2 sync < latest: true >");
  EXPECT_EQ(refuse(refused), v1::UNAVAILABLE);
  EXPECT_EQ(run(player, refused, target).error().code(), v1::UNAVAILABLE);
  EXPECT_EQ(run(player, granted, target).error().code(), kAccepted);
  EXPECT_EQ(refuse(granted), kAccepted);
}

TEST_F(DeduplicationTest, UpdatesKeepTheirOutcomesAcrossClients) {
  TestPlayer player = add_player(0);
  const VesselId vessel = launch(player);
  const v1::Request applied = make_update(vessel, get_time(player), 1);
  const v1::Request refused = make_update(vessel, get_time(player) + 1s, 2);
  EXPECT_EQ(run(player, applied).write().sequence(), 2U);
  EXPECT_EQ(run(player, refused).error().code(), v1::INVALID_STAMP);
  advance_time(2s);
  EXPECT_EQ(run(player, refused).error().code(), v1::INVALID_STAMP);

  TestPlayer other_client{player.id, player.shard, 2};
  log_in(other_client);
  EXPECT_EQ(update(other_client, vessel), v1::NOT_PILOT);
  ASSERT_EQ(run_text(other_client, "remove < vessel_id: {} >", vessel), kAccepted);
  log_in(player, other_client.login_id);
  EXPECT_TRUE(run(player, applied).has_write());
  EXPECT_EQ(find_head(vessel), nullptr);
}

TEST_F(DeduplicationTest, RateLimitSparesRetriesAndRecordsItsRefusals) {
  settings_.set_max_commands_per_second(1);
  TestPlayer player = add_player(0);
  for (int request_id = 1; request_id <= 111; ++request_id) {
    const v1::ErrorCode expected = request_id <= 10    ? kAccepted
                                   : request_id <= 110 ? v1::RATE_LIMITED
                                                       : v1::OUTCOME_UNKNOWN;
    ASSERT_EQ(run_text(player, "request_id: {} stop_warp <>", request_id), expected);
  }
  EXPECT_EQ(run_text(player, "request_id: 10 stop_warp <>"), kAccepted);
  advance_time(1s);
  EXPECT_EQ(run_text(player, "request_id: 11 stop_warp <>"), v1::RATE_LIMITED);
  EXPECT_EQ(run_text(player, "request_id: 111 stop_warp <>"), kAccepted);
}

TEST_F(DeduplicationTest, RateLimitSparesALogout) {
  settings_.set_max_commands_per_second(1);
  TestPlayer player = add_player(0);
  for (int index = 0; index < 10; ++index) ASSERT_EQ(run_text(player, "stop_warp <>"), kAccepted);
  ASSERT_EQ(run_text(player, "stop_warp <>"), v1::RATE_LIMITED);
  EXPECT_EQ(run_text(player, "logout <>"), kAccepted);
}

TEST_F(DeduplicationTest, UpdateRateIsLimited) {
  settings_.set_max_updates_per_second(2);
  TestPlayer player = add_player(0);
  const VesselId vessel = launch(player);
  for (int index = 0; index < 20; ++index) ASSERT_EQ(update(player, vessel), kAccepted);
  EXPECT_EQ(update(player, vessel), v1::RATE_LIMITED);
  advance_time(500ms);
  EXPECT_EQ(update(player, vessel), kAccepted);
  EXPECT_EQ(update(player, vessel), v1::RATE_LIMITED);
}

TEST(UpdateWindowTest, AgreesWithUnboundedModelOrAnswersUnknown) {
  SeededRandom random(1);
  UpdateWindow window;
  std::map<uint64_t, v1::ErrorCode> outcomes;
  size_t unknown_count = 0;
  for (uint64_t step = 0; step < 20'000; ++step) {
    const uint64_t number = 1 + step / 2 + random.generate_below(400);
    if (window.accept_number(number)) {
      const v1::ErrorCode code =
          std::array{kAccepted, v1::STALE, v1::PARADOX}[random.generate_below(3)];
      ASSERT_TRUE(outcomes.emplace(number, code).second) << number << " was accepted twice";
      if (code != kAccepted) window.record_refusal(number, make_error(code, "test"));
    } else if (const v1::ErrorCode code = window.find_error(number).value_or(v1::Error()).code();
               code == v1::OUTCOME_UNKNOWN) {
      ++unknown_count;
    } else {
      ASSERT_EQ(code, outcomes.at(number));
    }
    ASSERT_LE(window.exceptions.size(), UpdateWindow::kMaxExceptionCount);
  }
  EXPECT_GT(unknown_count, 100U);
  EXPECT_GT(outcomes.size(), 4000U);
}

}  // namespace
}  // namespace subspace
