#include "shard/operator/shard_status.h"
#include "unit/shard/test_universe.h"

namespace subspace {
namespace {

class OperatorTest : public TestUniverse {
 protected:
  UniverseTime run_floor_command(const Command& command) {
    const v1::Reply& reply = replies_.at(apply(ShardId(0), command));
    return UniverseTime(reply.operator_result().universe_status().cleanup_floor());
  }
};

TEST_F(OperatorTest, RetriedImportHasOneEffect) {
  const TestPlayer owner = add_player(2);
  const OperatorCommand command{
      7, 7, now_,
      parse_text<v1::OperatorRequest>("create_vessels < vessels < owner_id: {} vessel < {} > > "
                                      "vessels < stamp: 5 vessel < {} > > >",
                                      owner.id, kOrbitState, kOrbitState)};
  const v1::OperatorResult first = replies_.at(apply(owner.shard, command)).operator_result();
  const v1::OperatorResult second = replies_.at(apply(owner.shard, command)).operator_result();
  EXPECT_EQ(first.DebugString(), second.DebugString());
  EXPECT_EQ(describe_shard(get_shard(owner.shard)).vessel_count(), 2U);
  EXPECT_EQ(get_slot(VesselId(first.vessel_ids(0))), get_slot(owner.id));
  EXPECT_EQ(find_head(VesselId(first.vessel_ids(1)))->stamp, UniverseTime(5));
  EXPECT_EQ(get_account(owner).vessel_count, 0U);
}

TEST_F(OperatorTest, RelaunchCopiesVersionUnderNewId) {
  TestPlayer owner = add_player(0);
  const VesselId vessel = launch(owner, "name: 'probe'");
  advance_time(1s);
  run_text(owner, "change_definition < vessel_id: {} definition: 'craft' >", vessel);
  OperatorCommand command{7, 7, now_, parse_text<v1::OperatorRequest>("relaunch <>"), {}, "craft"};
  encode_version(*find_head(vessel), command.retained_version);
  const VesselId copy(replies_.at(apply(owner.shard, command)).operator_result().vessel_ids(0));
  EXPECT_NE(copy, vessel);
  EXPECT_EQ(find_head(copy)->sequence, 1U);
  EXPECT_EQ(find_head(copy)->motion, find_head(vessel)->motion);
  EXPECT_EQ(get_attributes(copy).definition_hash(), get_attributes(vessel).definition_hash());
}

TEST_F(OperatorTest, AdvanceMovesOnlyIdleAccountsAndIsAnnouncedOnce) {
  TestPlayer idle = add_player(0);
  TestPlayer recent = add_player(0);
  const TestPlayer online = add_player(0);
  run_text(idle, "logout <>");
  advance_time(1h);
  run_text(recent, "logout <>");
  const UniverseTime time = get_subspace_time(kDayAhead, now_);
  run_operator(ShardId(0),
               fmt::format("advance_idle_accounts < time: {} min_idle_ms: 1000 >", time));
  EXPECT_EQ(get_time(idle), time);
  EXPECT_EQ(get_time(recent), time - kDay);
  EXPECT_EQ(get_time(online), time - kDay);
  const auto advance = [&](const TestPlayer& player, UniverseTime target) {
    return run_operator(ShardId(0),
                        fmt::format("change_account < player_id: {} advance_to_time: {} >",
                                    player.id, target))
        .error()
        .code();
  };
  EXPECT_EQ(advance(online, time), v1::INVALID_ARGUMENT);
  EXPECT_EQ(advance(idle, time - 1ms), v1::TARGET_IN_PAST);

  log_in(idle);
  EXPECT_TRUE(last_login_.was_advanced);
  log_in(idle, idle.login_id);
  EXPECT_FALSE(last_login_.was_advanced);
}

TEST_F(OperatorTest, FloorPromiseAllowsForStampAgeAndBindsNewAccounts) {
  const UniverseTime floor = get_time(add_player(0)) - 10s;
  EXPECT_EQ(run_floor_command(CommitFloorCommand{floor}), UniverseTime()) << "nothing is promised";
  EXPECT_EQ(run_floor_command(PromiseFloorCommand{kMaxUniverseTime}), floor);
  EXPECT_EQ(run_floor_command(PromiseFloorCommand{UniverseTime(1)}), floor);
  EXPECT_EQ(describe_shard(get_shard(ShardId(0))).cleanup_floor(), 0);

  const auto create_accounts = [&](UniverseTime second_time) {
    return run_operator(ShardId(0),
                        fmt::format("create_accounts < accounts < player_id: 1001 time: {} > "
                                    "accounts < player_id: 1002 time: {} > >",
                                    floor, second_time));
  };
  EXPECT_EQ(create_accounts(floor - 1ms).error().code(), v1::INVALID_ARGUMENT);
  EXPECT_EQ(create_accounts(floor).operator_result().account_count(), 2U);
  EXPECT_EQ(create_accounts(floor).operator_result().account_count(), 0U);
  EXPECT_EQ(get_time(add_player(0, SubspaceId(0))), floor);
  EXPECT_EQ(run_floor_command(CommitFloorCommand{floor}), floor);
}

}  // namespace
}  // namespace subspace
