#include "shard/accounts/account_sample.h"
#include "unit/shard/test_universe.h"

namespace subspace {
namespace {

enum class LoginEnd { kOtherClient, kTimeout, kLogout, kKick, kErasure };

constexpr std::array kLoginEnds{LoginEnd::kOtherClient, LoginEnd::kTimeout, LoginEnd::kLogout,
                                LoginEnd::kKick, LoginEnd::kErasure};

class LoginEndTest : public TestUniverse {
 protected:
  const v1::Reply& change_account(const TestPlayer& player, std::string_view fields) {
    return run_operator(player.shard,
                        fmt::format("change_account < player_id: {} {} >", player.id, fields));
  }

  const v1::Reply& erase_account(const TestPlayer& player) {
    return run_operator(player.shard, fmt::format("erase_account < player_id: {} >", player.id));
  }

  void end_login(TestPlayer& player, LoginEnd end) {
    TestPlayer other_client{player.id, player.shard, player.client_id + 1};
    switch (end) {
      case LoginEnd::kOtherClient:
        log_in(other_client);
        break;
      case LoginEnd::kTimeout:
        apply(player.shard, LoginTimeoutCommand{player.id, player.login_id});
        break;
      case LoginEnd::kLogout:
        submit(player, parse_text("logout <>"));
        break;
      case LoginEnd::kKick:
        change_account(player, "kick: true");
        break;
      case LoginEnd::kErasure:
        erase_account(player);
        break;
    }
  }

  // Returns a player in an open-ended warp, with a write that another shard has yet to receive.
  TestPlayer add_warping_writer() {
    TestPlayer owner = add_player(0);
    TestPlayer player = add_player(1);
    const VesselId vessel = launch_unpiloted(owner, kOpenAccess);
    EXPECT_EQ(run_text(player, "warp < rate: 100 >"), kAccepted);
    write_call_ =
        submit(player, parse_text("change_definition < vessel_id: {} definition: 'a' >", vessel));
    return player;
  }

  bool is_warping(const TestPlayer& player) { return get_account(player).clock.is_warping(now_); }

  void pass_retention() {
    advance_time(Milliseconds(settings_.request_retention_ms()) + 11s);
    reload_all();
  }

  void restore_in_epoch(uint64_t epoch) {
    for (uint32_t index = 0; index < 2 * kShardCount; ++index) {
      get_replica(ShardId(index / 2), index % 2).set_epoch(epoch);
    }
    reload_all();
  }

  uint64_t write_call_ = 0;
};

TEST_F(LoginEndTest, OpenEndedWarpEndsWithALoginThatHasAWriteInFlight) {
  for (const LoginEnd end : kLoginEnds) {
    SCOPED_TRACE(static_cast<int>(end));
    TestPlayer player = add_warping_writer();
    end_login(player, end);
    const v1::ErrorCode code = log_in(player);
    advance_time(1s);
    deliver_all();
    if (code != kAccepted) {
      EXPECT_EQ(code, v1::UNAVAILABLE);
      ASSERT_EQ(log_in(player), kAccepted);
    }
    EXPECT_FALSE(is_warping(player));
    if (end != LoginEnd::kErasure) {
      EXPECT_LE(replies_.at(write_call_).write().stamp(), get_time(player).value);
    }
  }
}

TEST_F(LoginEndTest, NewLoginWaitsForAnUnreachableShardOnlyUntilTheWarpTimesOut) {
  TestPlayer player = add_warping_writer();
  ++player.client_id;
  EXPECT_EQ(log_in(player), v1::UNAVAILABLE);
  advance_time(Milliseconds(settings_.warp_timeout_ms()));
  EXPECT_EQ(log_in(player), kAccepted);
  EXPECT_FALSE(is_warping(player));
}

TEST_F(LoginEndTest, ResumedLoginKeepsItsWarp) {
  TestPlayer player = add_warping_writer();
  ASSERT_EQ(log_in(player, player.login_id), kAccepted);
  deliver_all();
  EXPECT_TRUE(is_warping(player));
}

TEST_F(LoginEndTest, Version2KeepsTheWarpOfAReplacedLogin) {
  command_version_ = 2;
  TestPlayer player = add_warping_writer();
  ++player.client_id;
  ASSERT_EQ(log_in(player), kAccepted);
  deliver_all();
  EXPECT_TRUE(is_warping(player));
}

TEST_F(LoginEndTest, ExpiredRetryHasNoEffectAfterAnyEndOfTheLogin) {
  for (const LoginEnd end : kLoginEnds) {
    for (const bool expires_first : {false, true}) {
      SCOPED_TRACE(fmt::format("end {}, expires_first {}", static_cast<int>(end), expires_first));
      TestPlayer player = add_player(0);
      const VesselId vessel = launch(player);
      const v1::Request update = make_update(vessel, get_time(player), 1);
      const v1::Request chat = parse_text(
          "request_id: {} send_chat < channel < name: 'a' > text: 'a' >", ++player.last_request_id);
      ASSERT_FALSE(run(player, update).has_error());
      ASSERT_FALSE(run(player, chat).has_error());
      if (expires_first) {
        end_login(player, LoginEnd::kTimeout);
        pass_retention();
        ASSERT_EQ(log_in(player), kAccepted);
      }
      end_login(player, end);
      pass_retention();
      ASSERT_EQ(log_in(player), kAccepted);
      EXPECT_EQ(run(player, chat).error().code(), v1::OUTCOME_UNKNOWN);
      EXPECT_EQ(run(player, update).error().code(), v1::OUTCOME_UNKNOWN);
      EXPECT_EQ(run_text(player, "stop_warp <>"), kAccepted);
    }
  }
}

TEST_F(LoginEndTest, ExpiredIdsOfThe64NewestFormerClientsAreKept) {
  TestPlayer player = add_player(0);
  const v1::Request request = parse_text("request_id: 1 stop_warp <>");
  for (player.client_id = 1; player.client_id <= 66; ++player.client_id) {
    ASSERT_EQ(log_in(player), kAccepted);
    ASSERT_EQ(run(player, request).error().code(), kAccepted);
    advance_time(1s);
  }
  pass_retention();
  const uint64_t first_login_id = 1;
  player.client_id = 1;
  EXPECT_EQ(log_in(player, first_login_id), v1::LOGIN_REPLACED);
  for (player.client_id = 2; player.client_id <= 66; ++player.client_id) {
    ASSERT_EQ(log_in(player, player.login_id), kAccepted);
    EXPECT_EQ(run(player, request).error().code(), v1::OUTCOME_UNKNOWN) << player.client_id;
  }
}

TEST_F(LoginEndTest, Version2ForgetsTheExpiredIdsOfAKickedClient) {
  command_version_ = 2;
  TestPlayer player = add_player(0);
  ASSERT_EQ(run_text(player, "request_id: 1 stop_warp <>"), kAccepted);
  end_login(player, LoginEnd::kKick);
  pass_retention();
  ASSERT_EQ(log_in(player), kAccepted);
  EXPECT_EQ(run_text(player, "request_id: 1 stop_warp <>"), kAccepted);
}

TEST_F(LoginEndTest, ExpiredRetryOfAnOperatorHasNoEffectSinceVersion3) {
  const auto announce = [&](uint64_t client_id, uint64_t request_id) {
    return get_code(
        apply(ShardId(0), OperatorCommand{client_id, request_id, now_,
                                          parse_text<v1::OperatorRequest>(
                                              "announce < channel < name: 'a' > text: 'a' >")}));
  };
  for (const uint8_t version : {2, 3}) {
    command_version_ = version;
    ASSERT_EQ(announce(version, 1), kAccepted);
    pass_retention();
    EXPECT_EQ(announce(version, 1), version == 2 ? kAccepted : v1::OUTCOME_UNKNOWN);
    EXPECT_EQ(announce(version, 2), kAccepted);
  }
}

TEST_F(LoginEndTest, RetriedLogoutEndsTheLoginOfItsReconnectionSinceVersion3) {
  for (const uint8_t version : {2, 3}) {
    command_version_ = version;
    TestPlayer player = add_player(0);
    ASSERT_EQ(run_text(player, "set_offline_clock < stops_offline: true >"), kAccepted);
    ASSERT_EQ(run_text(player, "request_id: 9 logout <>"), kAccepted);
    ASSERT_EQ(log_in(player, player.login_id), kAccepted);
    EXPECT_EQ(run_text(player, "request_id: 9 logout <>"), kAccepted);
    EXPECT_EQ(get_account(player).is_online, version == 2);
    EXPECT_EQ(get_account(player).clock.rate, version == 2 ? 1U : 0U);
  }
}

TEST_F(LoginEndTest, RetryOfALogoutInFlightEndsTheLoginOfItsReconnection) {
  TestPlayer owner = add_player(0);
  TestPlayer pilot = add_player(1);
  const VesselId vessel = launch_unpiloted(owner, kOpenAccess);
  ASSERT_EQ(run_text(pilot, "take_control < vessel_id: {} >", vessel), kAccepted);
  submit(pilot, parse_text("request_id: 9 logout <>"));
  end_login(pilot, LoginEnd::kTimeout);
  ASSERT_EQ(log_in(pilot, pilot.login_id), kAccepted);
  EXPECT_EQ(run_text(pilot, "request_id: 9 logout <>"), kAccepted);
  EXPECT_FALSE(get_account(pilot).is_online);
}

TEST_F(LoginEndTest, ReconnectionAfterARestoreIsReplacedOnlyByEventsOfTheNewEpoch) {
  constexpr uint64_t kLostLoginId = 6;
  TestPlayer replaced = add_player(0);
  TestPlayer erased = add_player(0);
  TestPlayer older = add_player(0);
  TestPlayer newer{find_player_on_shard(ShardId(0), kShardCount, older.id), ShardId(0)};
  restore_in_epoch(1'800'000'000);
  erase_account(erased);
  end_login(replaced, LoginEnd::kOtherClient);
  for (int index = 0; index < 5; ++index) ASSERT_EQ(log_in(older, older.login_id), kAccepted);

  EXPECT_EQ(log_in(newer, kLostLoginId), kAccepted);
  EXPECT_EQ(log_in(erased, 1000), v1::LOGIN_REPLACED);
  EXPECT_EQ(log_in(replaced, 1000), v1::LOGIN_REPLACED);
}

TEST_F(LoginEndTest, LoginAndItsWarpEndWithTheEpochSinceVersion3) {
  for (const uint8_t version : {2, 3}) {
    command_version_ = version;
    TestPlayer player = add_player(0);
    const VesselId vessel = launch(player);
    ASSERT_EQ(run_text(player, "warp < rate: 100 >"), kAccepted);
    restore_in_epoch(1'800'000'000 + version);
    ASSERT_EQ(log_in(player, player.login_id), kAccepted);
    EXPECT_EQ(is_warping(player), version == 2);
    EXPECT_EQ(find_pilot(vessel) == player.id, version == 2);
    ASSERT_EQ(log_in(player, player.login_id), kAccepted);
    EXPECT_NE(last_login_.login_id, last_login_.first_login_id);
  }
}

TEST_F(LoginEndTest, AdvanceKeepsTheEndOfAnOfflineWarp) {
  for (const bool stops_offline : {false, true}) {
    for (const int rate : {2, 7, 1000}) {
      // The last two are in a later subspace than the one in which the warp ends.
      for (const Milliseconds distance : {30'001ms, 99'950ms, 100'000ms, 200'000ms}) {
        SCOPED_TRACE(fmt::format("{} {} {}", stops_offline, rate, distance.count()));
        TestPlayer advanced = add_player(0);
        TestPlayer control = add_player(0);
        const UniverseTime target = get_time(advanced) + distance;
        const UniverseTime stop_time = get_time(advanced) + 100s;
        for (TestPlayer* player : {&advanced, &control}) {
          run_text(*player, "set_offline_clock < stops_offline: {} >", stops_offline);
          ASSERT_EQ(run_text(*player, "warp < rate: {} stop_time: {} >", rate, stop_time),
                    kAccepted);
          run_text(*player, "logout <>");
        }
        ASSERT_FALSE(
            change_account(advanced, fmt::format("advance_to_time: {}", target)).has_error());
        for (Milliseconds elapsed = 0ms; elapsed < 100s;) {
          const UniverseTime limit = stops_offline ? std::max(stop_time, target) : kEndOfTime;
          const UniverseTime expected =
              std::min(limit, std::max(get_time(control), target + elapsed));
          ASSERT_GE(get_time(advanced), std::min(limit, target + elapsed));
          // The warp resumes at a whole millisecond.
          ASSERT_LT(get_time(advanced), expected + Milliseconds(rate));
          ASSERT_GT(get_time(advanced), expected - Milliseconds(rate));
          if (!is_warping(control)) {
            ASSERT_EQ(get_time(advanced), expected);
          }
          const Milliseconds step = elapsed + 13ms;
          advance_time(step);
          elapsed += step;
        }
      }
    }
  }
}

TEST_F(LoginEndTest, AdvanceOfIdleAccountsKeepsAWarpSinceVersion3) {
  for (const uint8_t version : {2, 3}) {
    command_version_ = version;
    TestPlayer player = add_player(version - 2);
    const UniverseTime start = get_time(player);
    run_text(player, "warp < rate: 1000 stop_time: {} >", start + 1000s);
    run_text(player, "logout <>");
    run_operator(player.shard, fmt::format("advance_idle_accounts < time: {} >", start + 500s));
    EXPECT_EQ(get_time(player), start + 500s);
    advance_time(1s);
    EXPECT_EQ(get_time(player), start + (version == 2 ? 501s : 1000s));
  }
}

TEST_F(LoginEndTest, ErasureIsAcknowledgedOnceChatInFlightHasArrivedSinceVersion3) {
  for (const uint8_t version : {2, 3}) {
    command_version_ = version;
    TestPlayer sender = add_player(0);
    submit(sender,
           parse_text("send_chat < channel < player_id: {} > text: 'a' >", add_player(1).id));
    const OperatorCommand erasure{
        7, version, now_,
        parse_text<v1::OperatorRequest>("erase_account < player_id: {} >", sender.id)};
    for (int attempt = 0; attempt < 2; ++attempt) {
      EXPECT_EQ(get_code(apply(sender.shard, erasure)),
                version == 2 ? kAccepted : v1::OUTCOME_UNKNOWN);
    }
    deliver_all();
    EXPECT_EQ(replies_.at(apply(sender.shard, erasure)).operator_result().account_count(), 1U);
  }
}

TEST_F(LoginEndTest, BanOutlastsErasureUntilItIsLiftedSinceVersion3) {
  for (const uint8_t version : {2, 3}) {
    command_version_ = version;
    TestPlayer player = add_player(0);
    change_account(player, "is_banned: true");
    erase_account(player);
    reload_all();
    EXPECT_EQ(log_in(player), version == 2 ? kAccepted : v1::PERMISSION_DENIED);
    EXPECT_FALSE(change_account(player, "is_banned: false").has_error());
    EXPECT_EQ(log_in(player), kAccepted);
  }
}

TEST_F(LoginEndTest, NewAccountInheritsTheTemporaryBanAndTheMuteOfAnErasedOne) {
  for (const bool is_imported : {false, true}) {
    TestPlayer player = add_player(0);
    change_account(player, "is_banned: true ban_duration_ms: 5000 is_muted: true add_group_ids: 1");
    erase_account(player);
    EXPECT_EQ(change_account(player, "add_group_ids: 2").error().code(), v1::NOT_FOUND);
    if (is_imported) {
      run_operator(
          player.shard,
          fmt::format("create_accounts < accounts < player_id: {} time: 0 > >", player.id));
    }
    EXPECT_EQ(log_in(player), v1::PERMISSION_DENIED);
    EXPECT_EQ(get_shard(player.shard).get_players().accounts.find(player.id) != nullptr,
              is_imported);
    advance_time(5s);
    ASSERT_EQ(log_in(player), kAccepted);
    EXPECT_TRUE(get_account(player).get_lists().groups.empty());
    EXPECT_EQ(run_text(player, "send_chat < channel < name: 'a' > text: 'a' >"),
              v1::PERMISSION_DENIED);
  }
}

TEST_F(LoginEndTest, AccountAboveALoweredGroupLimitCanBeChangedSinceVersion3) {
  const TestPlayer player = add_player(0);
  change_account(player, "add_group_ids: [1, 2, 3, 4, 5]");
  settings_.set_max_groups_per_account(3);
  for (const uint8_t version : {2, 3}) {
    command_version_ = version;
    for (const char* fields : {"is_banned: true", "remove_group_ids: 1"}) {
      EXPECT_EQ(change_account(player, fields).error().code(),
                version == 2 ? v1::LIMIT_EXCEEDED : kAccepted);
    }
    EXPECT_EQ(change_account(player, "add_group_ids: 6").error().code(), v1::LIMIT_EXCEEDED);
  }
}

TEST_F(LoginEndTest, OnlyALoginMakesAnAccountCountForTheReferenceTimeSinceVersion3) {
  for (const uint8_t version : {2, 3}) {
    command_version_ = version;
    const ShardId shard(version - 2);
    TestPlayer player{find_player_on_shard(shard, kShardCount, PlayerId()), shard};
    const auto count_sampled = [&] {
      return sample_accounts(get_shard(shard).get_context(), get_shard(shard).get_players(), false)
          .subspaces_size();
    };
    for (int round = 0; round < 2; ++round) {
      run_operator(
          shard, fmt::format("create_accounts < accounts < player_id: {} time: 0 > >", player.id));
      EXPECT_EQ(count_sampled(), 0);
      end_login(player, LoginEnd::kKick);
      EXPECT_EQ(count_sampled(), version == 2 ? 1 : 0);
      ASSERT_EQ(log_in(player), kAccepted);
      end_login(player, LoginEnd::kKick);
      EXPECT_EQ(count_sampled(), 1);
      erase_account(player);
    }
  }
}

TEST_F(LoginEndTest, DelayedFirstLoginOfAReplacedClientEndsNoNewerLogin) {
  TestPlayer player = add_player(0);
  for (int count = 0; count < 1100; ++count) {
    TestPlayer replaced = player;
    if (count % 2 == 0) end_login(player, LoginEnd::kLogout);
    ++player.client_id;
    ASSERT_EQ(log_in(player), kAccepted);
    if (count % 3 == 0) end_login(player, LoginEnd::kTimeout);
    ASSERT_EQ(log_in(replaced), v1::LOGIN_REPLACED);
    ASSERT_EQ(log_in(player, player.login_id), kAccepted);
  }
}

}  // namespace
}  // namespace subspace
