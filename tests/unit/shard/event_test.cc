#include "unit/shard/test_universe.h"

namespace subspace {
namespace {

class EventTest : public TestUniverse {
 protected:
  static SubspaceId get_day(int day) { return SubspaceId(kHome.value + day * kDay.count()); }

  OperatorCommand make_ceiling_command(uint64_t request_id, int day) {
    return {2, request_id, now_,
            parse_text<v1::OperatorRequest>(
                "set_event < name: 'season' subspace_id: {} is_ceiling: true >", get_day(day))};
  }

  void keep_warping(const TestPlayer& player, int second_count) {
    for (int second = 0; second < second_count; ++second) {
      advance_time(1s);
      apply(player.shard, KeepaliveCommand{player.id, player.login_id});
    }
  }

  // The shards get two changes in different orders. Returns the ceiling that shard 1 keeps.
  SubspaceId race_ceiling_changes() {
    apply(ShardId(0), make_ceiling_command(1, 1));
    apply(ShardId(0), make_ceiling_command(2, 2));
    apply(ShardId(1), make_ceiling_command(2, 2));
    apply(ShardId(1), make_ceiling_command(1, 1));
    deliver_all();
    return get_shard(ShardId(1)).get_events().at("season").subspace;
  }

  // Returns whether an open-ended warp goes on after its ceiling moved from day 8 to day 6.
  bool lower_ceiling_during_warp() {
    TestPlayer player = add_player(0);
    apply(player.shard, make_ceiling_command(1, 8));
    EXPECT_EQ(run_text(player, "warp < rate: 100000 >"), kAccepted);
    apply(player.shard, make_ceiling_command(2, 6));
    keep_warping(player, 20);
    return get_time(player) > get_subspace_time(get_day(8), now_);
  }
};

TEST_F(EventTest, AllShardsKeepTheChangeThatShardZeroAppliedLast) {
  EXPECT_EQ(race_ceiling_changes(), get_day(2));
  EXPECT_EQ(get_shard(ShardId(2)).get_events().at("season").subspace, get_day(2));
}

TEST_F(EventTest, Version2AppliesChangesInTheOrderOfArrival) {
  command_version_ = 2;
  EXPECT_EQ(race_ceiling_changes(), get_day(1));
}

TEST_F(EventTest, AShardAcknowledgesAChangeOnlyOnceItHasIt) {
  EXPECT_EQ(get_code(apply(ShardId(0), make_ceiling_command(1, 1))), kAccepted);
  EXPECT_EQ(get_code(apply(ShardId(1), make_ceiling_command(1, 1))), v1::OUTCOME_UNKNOWN);
  reload_all();
  deliver_all();
  EXPECT_EQ(get_code(apply(ShardId(1), make_ceiling_command(1, 1))), kAccepted);
}

TEST_F(EventTest, RetryCompletesAChangeOfVersion2AndUndoesNoLaterOne) {
  command_version_ = 2;
  apply(ShardId(0), make_ceiling_command(1, 1));
  apply(ShardId(0), make_ceiling_command(2, 2));
  command_version_ = kShardFormatVersion;
  EXPECT_EQ(get_code(apply(ShardId(0), make_ceiling_command(1, 1))), kAccepted);
  deliver_all();
  ASSERT_EQ(get_code(apply(ShardId(1), make_ceiling_command(1, 1))), kAccepted);
  EXPECT_EQ(get_shard(ShardId(1)).get_events().at("season").subspace, get_day(2));
}

TEST_F(EventTest, LoweredCeilingDoesNotReleaseAnOpenEndedWarp) {
  EXPECT_FALSE(lower_ceiling_during_warp());
}

TEST_F(EventTest, Version2ExtendsAWarpPastALoweredCeiling) {
  command_version_ = 2;
  EXPECT_TRUE(lower_ceiling_during_warp());
}

TEST_F(EventTest, SettingACeilingAgainDoesNotReleaseAWarpThatHasPassedIt) {
  TestPlayer player = add_player(0);
  ASSERT_EQ(run_text(player, "warp < rate: 100000 >"), kAccepted);
  apply(player.shard, make_ceiling_command(1, 2));
  keep_warping(player, 3);
  apply(player.shard, make_ceiling_command(2, 2));
  keep_warping(player, 20);
  EXPECT_FALSE(get_account(player).clock.is_warping(now_));
}

TEST_F(EventTest, SlightlyLoweredCeilingEndsOnlyAWarpThatHadReachedTheFormerOne) {
  TestPlayer slow = add_player(0);
  TestPlayer fast = add_player(0);
  const auto set_ceiling = [&](int lead_ms) {
    run_operator(slow.shard,
                 fmt::format("set_event < name: 'season' subspace_id: {} is_ceiling: true >",
                             kHome.value + lead_ms));
  };
  ASSERT_EQ(run_text(slow, "warp < rate: 2 >"), kAccepted);
  ASSERT_EQ(run_text(fast, "warp < rate: 100 >"), kAccepted);
  set_ceiling(55'000);
  advance_time(3s);
  set_ceiling(1000);
  set_ceiling(900);
  for (int second = 0; second < 20; ++second) {
    keep_warping(slow, 1);
    apply(fast.shard, KeepaliveCommand{fast.id, fast.login_id});
  }
  EXPECT_TRUE(get_account(slow).clock.is_warping(now_));
  EXPECT_FALSE(get_account(fast).clock.is_warping(now_));
}

TEST_F(EventTest, WarpFromAFormerCeilingContinues) {
  TestPlayer player = add_player(0, get_day(2));
  apply(player.shard, make_ceiling_command(1, 2));
  advance_time(1s);
  apply(player.shard, make_ceiling_command(2, 1));
  ASSERT_EQ(run_text(player, "warp < rate: 100 >"), kAccepted);
  keep_warping(player, 20);
  EXPECT_TRUE(get_account(player).clock.is_warping(now_));
}

TEST_F(EventTest, CeilingBehindAWarpingPlayerDoesNotEndTheWarp) {
  TestPlayer player = add_player(0);
  ASSERT_EQ(run_text(player, "warp < rate: 100000 >"), kAccepted);
  keep_warping(player, 5);
  apply(player.shard, make_ceiling_command(1, 2));
  keep_warping(player, 20);
  EXPECT_TRUE(get_account(player).clock.is_warping(now_));
}

using ChannelChargeTest = TestUniverse;

TEST_F(ChannelChargeTest, ShardChargesANewPublicChannelOnceAndOnlySinceVersion3) {
  TestPlayer player = add_player(0);
  const auto send_chat = [&](const char* name) {
    submit(player, parse_text("send_chat < channel < name: '{}' > text: 'x' >", name));
    deliver_all();
    const BudgetState state = get_shard(player.shard).get_budgets().get_state(player.id);
    return std::max(state[kStorageBudget], now_) - now_;
  };
  command_version_ = 2;
  EXPECT_EQ(send_chat("first"), 0ms);
  command_version_ = kShardFormatVersion;
  // 64 KiB of the default 64 MiB an hour.
  EXPECT_EQ(send_chat("second"), Milliseconds(1h) / 1024);
  EXPECT_EQ(send_chat("second"), Milliseconds(1h) / 1024);
}

}  // namespace
}  // namespace subspace
