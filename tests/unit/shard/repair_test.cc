#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/shard/test_universe.h"

namespace subspace {
namespace {

class RepairTest : public TestUniverse {
 protected:
  v1::ErrorCode change_vessel(VesselId vessel, const char* kind, const char* fields = "") {
    const std::string text = fmt::format("{} < vessel_id: {} {} >", kind, vessel, fields);
    return run_operator(find_shard(vessel), text).error().code();
  }

  OperatorCommand make_undock(uint64_t request_id, VesselId visitor, VesselId host) {
    return {7, request_id, now_,
            parse_text<v1::OperatorRequest>("undock_vessel < visitor_id: {} host_id: {} >", visitor,
                                            host)};
  }

  v1::ErrorCode run_undock(const OperatorCommand& command) {
    const uint64_t call_number = apply(find_shard(PlayerId()), command);
    deliver_all();
    return get_code(call_number);
  }

  v1::ErrorCode launch_cargo(TestPlayer& player, const std::string& cargo) {
    return run_text(player, "launch < stamp: {} vessel < {} {} > >", get_time(player), kLandedState,
                    cargo);
  }

  v1::EventPage read_events(ShardId shard, uint64_t after_serial, size_t limit,
                            size_t replica_index = 0) {
    TestReplica& replica = get_replica(shard, replica_index);
    return replica.get_shard()
        .get_event_stream()
        .prepare_read(after_serial, limit)
        .finish_read(EventStreamStore(shard, replica.get_store()))
        .value();
  }
};

TEST_F(RepairTest, UndockTakesTheLaterStampAndHasOneEffect) {
  TestPlayer host_owner = add_player(0);
  TestPlayer visitor_owner = add_player(1);
  const VesselId host = launch(host_owner, fmt::format("port_count: 1 {}", kOpenAccess));
  const VesselId visitor = launch(visitor_owner);
  ASSERT_EQ(run_text(visitor_owner, "dock < visitor_id: {} host_id: {} >", visitor, host),
            kAccepted);
  ASSERT_EQ(sync(host_owner, kDayAhead), kAccepted);
  ASSERT_EQ(update(host_owner, host), kAccepted);
  const UniverseTime host_stamp = find_head(host)->stamp;
  advance_time(1s);
  EXPECT_EQ(change_vessel(visitor, "remove_vessel"), v1::DOCKED);
  EXPECT_EQ(change_vessel(host, "remove_vessel"), v1::DOCKED);

  apply(find_shard(PlayerId()), make_undock(1, visitor, host));
  reload_all();
  EXPECT_EQ(run_undock(make_undock(1, visitor, host)), kAccepted);
  EXPECT_EQ(run_undock(make_undock(1, visitor, host)), kAccepted);
  EXPECT_EQ(run_undock(make_undock(2, visitor, host)), v1::NOT_DOCKED);
  EXPECT_EQ(find_head(visitor)->sequence, 3U);
  for (const VesselId vessel : {visitor, host}) {
    EXPECT_EQ(find_head(vessel)->stamp, host_stamp);
    EXPECT_EQ(change_vessel(vessel, "remove_vessel"), kAccepted);
    EXPECT_EQ(find_pilot(vessel), PlayerId());
  }
  deliver_all();
  EXPECT_EQ(get_account(host_owner).vessel_count, 0U);
  EXPECT_EQ(run_undock(make_undock(3, visitor, host)), v1::NOT_FOUND);
}

TEST_F(RepairTest, OnlyTheOwnerRenamesAndOnlyAPilotDiscards) {
  TestPlayer owner = add_player(0);
  TestPlayer other = add_player(1);
  const char* cargo = "cargo < good_id: 1 quantity: 10 >";
  const VesselId open = launch(owner, fmt::format("{} {}", cargo, kOpenAccess));
  const VesselId shop =
      launch(owner, fmt::format("{} access < trading < everyone: true > >", cargo));
  const auto discard = [&](VesselId vessel, int quantity) {
    return run_text(other, "discard_cargo < vessel_id: {} goods < good_id: 1 quantity: {} > >",
                    vessel, quantity);
  };
  EXPECT_EQ(discard(shop, 1), v1::PERMISSION_DENIED);
  EXPECT_EQ(discard(open, 11), v1::INSUFFICIENT_GOODS);
  EXPECT_EQ(discard(open, 4), kAccepted);
  EXPECT_EQ(change_vessel(open, "take_goods", "goods < good_id: 1 quantity: 7 >"),
            v1::INSUFFICIENT_GOODS);
  EXPECT_EQ(change_vessel(open, "take_goods", "goods < good_id: 1 quantity: 5 >"), kAccepted);
  EXPECT_EQ(get_quantity(open, 1), 1U);
  EXPECT_EQ(run_text(other, "rename < vessel_id: {} name: 'a' >", open), v1::PERMISSION_DENIED);
  EXPECT_EQ(run_text(owner, "rename < vessel_id: {} name: 'b' >", open), kAccepted);
  EXPECT_EQ(get_attributes(open).name(), "b");
}

TEST_F(RepairTest, ListedGoodsHaveTheirOwnDailyAllowance) {
  settings_.MergeFrom(parse_text<v1::Settings>(
      "daily_goods_allowance: 10 good_allowances < good_id: 1 daily_allowance: 50 > "
      "good_allowances < good_id: 2 daily_allowance: 0 >"));
  TestPlayer player = add_player(0);
  EXPECT_EQ(
      launch_cargo(player, "cargo < good_id: 1 quantity: 50 > cargo < good_id: 2 quantity: 1 >"),
      v1::LIMIT_EXCEEDED);
  EXPECT_EQ(
      launch_cargo(player, "cargo < good_id: 1 quantity: 50 > cargo < good_id: 3 quantity: 10 >"),
      kAccepted);
  reload_all();
  EXPECT_EQ(launch_cargo(player, "cargo < good_id: 1 quantity: 1 >"), v1::LIMIT_EXCEEDED);
  EXPECT_EQ(launch_cargo(player, "cargo < good_id: 4 quantity: 1 >"), v1::LIMIT_EXCEEDED);
  advance_time(kDay);
  EXPECT_EQ(launch_cargo(player, "cargo < good_id: 4 quantity: 10 >"), kAccepted);
  EXPECT_EQ(launch_cargo(player, "cargo < good_id: 1 quantity: 50 >"), kAccepted);
}

TEST_F(RepairTest, BanAndMuteExpireUnlessMadePermanent) {
  TestPlayer player = add_player(0);
  const auto change_account = [&](const char* fields) {
    run_operator(player.shard,
                 fmt::format("change_account < player_id: {} {} >", player.id, fields));
  };
  const auto send_chat = [&] {
    return run_text(player, "send_chat < channel < name: 'a' > text: 'b' >");
  };
  change_account("is_banned: true ban_duration_ms: 1000 is_muted: true mute_duration_ms: 2000");
  reload_all();
  advance_time(999ms);
  EXPECT_EQ(log_in(player), v1::PERMISSION_DENIED);
  advance_time(1ms);
  EXPECT_EQ(log_in(player), kAccepted);
  EXPECT_EQ(describe_account(player.id, get_account(player), now_).remaining_mute_ms(), 1000);
  EXPECT_EQ(send_chat(), v1::PERMISSION_DENIED);
  advance_time(1s);
  EXPECT_EQ(send_chat(), kAccepted);
  change_account("is_muted: true");
  EXPECT_EQ(send_chat(), v1::PERMISSION_DENIED);
}

TEST_F(RepairTest, OffsetAtTheLogTimeOfAnEventLeavesItsRealTimeUnchanged) {
  TestPlayer player = add_player(0);
  apply(player.shard, RealTimeCommand{5000});
  launch(player);
  get_replica(player.shard).reload();
  apply(player.shard, RealTimeCommand{9000});
  const RealTimeMap& real_times = get_shard(player.shard).get_real_times();
  EXPECT_EQ(real_times.get_real_time_ms(now_), now_.value + 5000);
  EXPECT_EQ(real_times.get_real_time_ms(now_ + 1ms), now_.value + 9001);
}

TEST_F(RepairTest, EventStreamSpansStoreAndMemoryAndReportsExpiry) {
  TestPlayer player = add_player(0);
  apply(player.shard, RealTimeCommand{5000});
  const VesselId vessel = launch(player);
  const ClusterTime launch_time = now_;
  const auto rename = [&](int count) {
    const std::string name = fmt::format("name: '{}'", std::string(100, 'n'));
    while (count-- > 0) ASSERT_EQ(change_vessel(vessel, "rename_vessel", name.c_str()), kAccepted);
  };
  rename(299);
  get_replica(player.shard).reload();
  advance_time(6 * kDay);
  apply(player.shard, RealTimeCommand{9000});
  rename(2);
  get_replica(player.shard).write_checkpoint();
  rename(2);

  const v1::EventPage page = read_events(player.shard, 150, 153);
  ASSERT_EQ(page.events_size(), 153);
  for (int index = 0; index < 153; ++index)
    EXPECT_EQ(page.events(index).version().sequence(), 151U + index);
  EXPECT_EQ(page.events(0).version().real_time_ms(), launch_time.value + 5000);
  EXPECT_EQ(page.events(152).version().real_time_ms(), now_.value + 9000);
  EXPECT_EQ(page.SerializeAsString(), read_events(player.shard, 150, 153, 1).SerializeAsString());

  for (const auto& [duration, expired_count] : {std::pair(2 * kDay, 290), {6 * kDay, 294}}) {
    get_replica(player.shard).write_checkpoint();
    advance_time(duration);
    get_replica(player.shard).write_checkpoint();
    const v1::EventPage remainder = read_events(player.shard, 10, 1000);
    EXPECT_EQ(remainder.expired_count(), expired_count);
    EXPECT_EQ(remainder.events_size(), 294 - expired_count);
  }
  EXPECT_THAT(get_replica(player.shard).read_table(Table::kEventStream), testing::IsEmpty());
}

}  // namespace
}  // namespace subspace
