#include "simulated_fixture.h"

namespace subspace {
namespace {

class LateRetryTest : public SimulatedClusterTest {
 protected:
  static constexpr char kOffer[] = "offer_id: 1 is_standing: true gives <good_id: 1 quantity: 1>";
  static constexpr Milliseconds kRetention = 60s;

  LateRetryTest() {
    options_.settings.set_shard_count(2);
    options_.settings.set_request_retention_ms(kRetention.count());
    const auto vessels = import_vessels(
        {make_landed_vessel(0, "access <piloting <player_ids: 1> trading <player_ids: 1>>"),
         make_station(fmt::format("cargo <good_id: 1 quantity: 9> offers <{}>", kOffer))});
    visitor_ = vessels[0];
    trade_ =
        format_message("request_id: 2 trade <visitor_id: {} host_id: {} lot_count: 1 offer <{}>>",
                       visitor_, vessels[1], kOffer);
  }

  // Sends `request`, loses the reply, and sleeps until the server has forgotten the outcome. The
  // client's monotonic clock omits the sleep.
  v1::Reply call_across_sleep(const Identity& identity, const v1::Request& request) {
    SimulatedMachine laptop(simulation_, "laptop");
    Client client(laptop.get_loop(), laptop.get_network(), make_client_options(identity));
    EXPECT_TRUE(wait_until([&] { return client.is_connected(); }));
    simulation_.get_network().partition_one_way({"node1", "node2", "node3"}, {"laptop"});
    std::optional<v1::Reply> outcome;
    client.send(request, [&](const v1::Reply& reply) { outcome = reply; });
    EXPECT_TRUE(poll_until([&] { return list_versions(visitor_).size() == 2; }));

    laptop.get_loop().pause();
    simulation_.get_network().heal(/*reset_probability=*/1);
    run_for(2 * kRetention);
    laptop.get_loop().step_clock(-2 * kRetention);
    laptop.get_loop().resume();
    EXPECT_TRUE(wait_until([&] { return outcome.has_value(); }, 10s));
    return outcome.value_or(v1::Reply());
  }

  VesselId visitor_;
  v1::Request trade_;
};

TEST_F(LateRetryTest, SdkDoesNotRepeatATradeAfterASleep) {
  EXPECT_REFUSED(call_across_sleep({PlayerId(1)}, trade_), OUTCOME_UNKNOWN);
  EXPECT_EQ(list_versions(visitor_).size(), 2U);
}

TEST_F(LateRetryTest, SdkDoesNotRepeatAnOperatorsGrantAfterASleep) {
  const v1::Request grant = format_message(
      "operator_request <grant_goods <vessel_id: {} goods <good_id: 1 quantity: 1>>>", visitor_);
  EXPECT_REFUSED(call_across_sleep(Identity::make_operator(), grant), OUTCOME_UNKNOWN);
  EXPECT_EQ(list_versions(visitor_).size(), 2U);
}

TEST_F(LateRetryTest, ServerNeitherRepeatsNorRefusesAForgottenRequest) {
  auto client = connect_raw_player(1);
  const int64_t stamp = client->get_received().universe_time();
  auto launch = format_message("request_id: 1 launch <stamp: {}>", stamp);
  *launch.mutable_launch()->mutable_vessel() = make_landed_vessel();
  auto update = format_message("request_id: 3 update <vessel_id: {} stamp: {} update_number: 1>",
                               client->call(launch).write().vessel_id(), stamp);
  *update.mutable_update()->mutable_state() = make_landed_state();
  EXPECT_GRANTED(client->call(trade_));
  EXPECT_GRANTED(client->call(update));

  run_for(2 * kRetention);
  client = connect_raw_player(1);
  for (const v1::Request& request : {launch, trade_, update}) {
    EXPECT_REFUSED(client->call(request), OUTCOME_UNKNOWN);
  }
  EXPECT_EQ(list_versions(visitor_).size(), 2U);
  trade_.set_request_id(4);
  EXPECT_GRANTED(client->call(trade_));
}

TEST_F(LateRetryTest, StaleIsRepeatedAfterTheVesselIsRemoved) {
  const auto client = connect_raw_player(1);
  auto launch =
      format_message("request_id: 1 launch <stamp: {}>", client->get_received().universe_time());
  *launch.mutable_launch()->mutable_vessel() = make_landed_vessel();
  const uint64_t vessel = client->call(launch).write().vessel_id();
  const v1::Request stale =
      format_message("request_id: 2 remove <vessel_id: {} expected_sequence: 9>", vessel);
  EXPECT_REFUSED(client->call(stale), STALE);
  EXPECT_GRANTED(client->call(format_message("request_id: 3 remove <vessel_id: {}>", vessel)));
  const v1::Reply reply = client->call(stale);
  EXPECT_REFUSED(reply, STALE);
  EXPECT_EQ(reply.error().current_version().write_kind(), v1::WRITE_KIND_REMOVE);
}

TEST_F(LateRetryTest, ServerDoesNotRepeatAnOperatorsForgottenGrant) {
  v1::Request grant = format_message(
      "request_id: 1 operator_request <grant_goods <vessel_id: {} goods <good_id: 1 quantity: 1>>>",
      visitor_);
  EXPECT_GRANTED(connect_raw_operator()->call(grant));
  run_for(2 * kRetention);
  const auto client = connect_raw_operator();
  client->send_requests({grant});
  EXPECT_TRUE(poll_until([&] {
    client->send_requests({});
    return client->get_received().replies_size() == 1;
  }));
  EXPECT_REFUSED(client->get_received().replies(0), OUTCOME_UNKNOWN);
  EXPECT_EQ(list_versions(visitor_).size(), 2U);
  grant.set_request_id(2);
  EXPECT_GRANTED(client->call(grant));
}

}  // namespace
}  // namespace subspace
