#include <set>

#include "model/protocol.h"
#include "simulated_fixture.h"

namespace subspace {
namespace {

class OperatorRetryTest : public SimulatedClusterTest {
 protected:
  static constexpr uint64_t kPlayerCount = 20;

  OperatorRetryTest() {
    options_.settings.set_shard_count(2);
    options_.settings.set_request_retention_ms(60'000);
  }

  // Without `shard`, all players.
  static std::string format_accounts(std::optional<ShardId> shard = {}) {
    std::string accounts;
    for (uint64_t id = 1; id <= kPlayerCount; ++id) {
      if (!shard || get_shard(get_slot(PlayerId(id)), 2) == shard)
        accounts += fmt::format("accounts <player_id: {} time: 1000> ", id);
    }
    return fmt::format("create_accounts <{}>", accounts);
  }

  // As if the gateway of the first attempt had died once shard 0 had `first_part`.
  void retry_partial_request(const std::string& first_part, const std::string& request) {
    GatewayServices& services = *get_cluster().find_node(NodeId(1))->find_gateway_services();
    const ClusterTime now(
        call_operator("get_universe_status <>").value().universe_status().cluster_time());
    int reply_count = 0;
    const auto count_reply = [&](const v1::Reply& reply) {
      EXPECT_GRANTED(reply);
      ++reply_count;
    };
    services.shards.run_operator_command(
        ShardId(), {7, 1, now, parse_message<v1::OperatorRequest>(first_part)}, count_reply);
    run_for(5s);
    services.operations.execute_request(Identity::make_operator(), 7, 1,
                                        parse_message<v1::OperatorRequest>(request), count_reply);
    EXPECT_TRUE(wait_until([&] { return reply_count == 2; }));
  }

  size_t count_subspaces() {
    std::set<int64_t> subspaces;
    for (uint64_t id = 1; id <= kPlayerCount; ++id) {
      subspaces.insert(
          call_operator("get_account <player_id: {}>", id).value().account().clock().subspace_id());
    }
    return subspaces.size();
  }
};

TEST_F(OperatorRetryTest, RetriedCreationPutsEqualTimesIntoOneSubspace) {
  retry_partial_request(format_accounts(ShardId()), format_accounts());
  EXPECT_EQ(count_subspaces(), 1U);
}

TEST_F(OperatorRetryTest, RetriedAdvancePutsAllAccountsIntoOneSubspace) {
  EXPECT_GRANTED(call_operator("{}", format_accounts()));
  const std::string advance = "advance_idle_accounts <time: 86400000>";
  retry_partial_request(advance, advance);
  EXPECT_EQ(count_subspaces(), 1U);
}

TEST_F(OperatorRetryTest, ExpiredChangeOfSettingsIsNotAppliedAgain) {
  v1::Request change = format_message(
      "request_id: 1 operator_request <change_settings <settings <max_warp_rate: 10>>>");
  EXPECT_GRANTED(connect_raw_operator()->call(change));
  run_for(2min);
  for (int rate = 101; rate <= 200; ++rate)
    EXPECT_GRANTED(call_operator("change_settings <settings <max_warp_rate: {}>>", rate));
  EXPECT_REFUSED(connect_raw_operator()->call(change), OUTCOME_UNKNOWN);
  EXPECT_EQ(call_operator("change_settings <>").value().settings().max_warp_rate(), 200U);
  change.set_request_id(2);
  EXPECT_GRANTED(connect_raw_operator()->call(change));
}

TEST_F(OperatorRetryTest, ExpiredIdempotencyKeyStartsANewChangeOfSettings) {
  const v1::Request change = format_message(
      "request_id: {} operator_request <change_settings <settings <max_warp_rate: 10>>>",
      kMaxSequentialRequestId + 1);
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(connect_raw_operator()->call(change).operator_result().settings().max_warp_rate(),
              10U);
    EXPECT_GRANTED(call_operator("change_settings <settings <max_warp_rate: 20>>"));
    EXPECT_EQ(connect_raw_operator()->call(change).operator_result().settings().max_warp_rate(),
              20U);
    run_for(2min);
  }
}

TEST_F(OperatorRetryTest, RestartedNodeKnowsThatAnIdempotencyKeyHasExpired) {
  options_.gateway_node_count = 1;
  for (int round = 0; round < 2; ++round) {
    EXPECT_GRANTED(call_operator("change_settings <settings <max_warp_rate: 20>>"));
    run_for(2min);
    SUBSPACE_ASSERT_OK(get_cluster().restart_node(NodeId(4)));
    std::optional<uint32_t> rate;
    get_cluster().find_node(NodeId(4))->find_gateway_services()->operations.execute_request(
        Identity::make_operator(), 7, kMaxSequentialRequestId + 1,
        parse_message<v1::OperatorRequest>("change_settings <settings <max_warp_rate: 10>>"),
        [&](const v1::Reply& reply) { rate = reply.operator_result().settings().max_warp_rate(); });
    ASSERT_TRUE(wait_until([&] { return rate.has_value(); }));
    EXPECT_EQ(rate, 10U);
  }
}

TEST_F(OperatorRetryTest, RestartedNodeDoesNotShiftTheTimesOfARequest) {
  options_.gateway_node_count = 1;
  const int64_t time = get_day_start(10).value;
  EXPECT_GRANTED(call_operator("{}", format_accounts()));
  run_for(1min);
  SUBSPACE_ASSERT_OK(get_cluster().restart_node(NodeId(4)));
  uint64_t request_count = 0;
  uint64_t reply_count = 0;
  for (const std::string& request :
       {fmt::format("create_accounts <accounts <player_id: 100 time: {}>>", time),
        fmt::format("change_account <player_id: 1 advance_to_time: {}>", time),
        fmt::format("advance_idle_accounts <time: {}>", time)}) {
    get_cluster().find_node(NodeId(4))->find_gateway_services()->operations.execute_request(
        Identity::make_operator(), 7, ++request_count, parse_message<v1::OperatorRequest>(request),
        [&](const v1::Reply& reply) {
          EXPECT_GRANTED(reply);
          ++reply_count;
        });
  }
  ASSERT_TRUE(wait_until([&] { return reply_count == request_count; }));
  for (const int player : {1, 2, 3, 4, 100}) {
    const v1::OperatorResult result = call_operator("get_account <player_id: {}>", player).value();
    EXPECT_NEAR(result.account().clock().time() - time, 10'000, 10'000) << player;
  }
}

}  // namespace
}  // namespace subspace
