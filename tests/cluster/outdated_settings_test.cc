#include "simulated_fixture.h"

namespace subspace {
namespace {

class OutdatedSettingsTest : public SimulatedClusterTest {
 protected:
  static constexpr NodeId kGateway{4};

  OutdatedSettingsTest() { options_.gateway_node_count = 1; }

  std::unique_ptr<RawClient> connect_to_gateway(const Identity& identity) {
    const ClientOptions options = make_client_options(identity);
    auto client = std::make_unique<RawClient>(get_runtime(), options.addresses.back());
    v1::Login login = make_login(1);
    login.set_token(options.token);
    EXPECT_TRUE(client->log_in(login).has_welcome());
    return client;
  }

  // Sends `request` after a change to `settings` has returned, which the gateway has yet to store.
  v1::Reply call_after_change(RawClient& client, const std::string& settings, v1::Request request) {
    run_for(3s);
    BlockingClient& operator_client = connect_to_node(Identity::make_operator(), 0);
    get_cluster().get_machine(kGateway).pause_process();
    EXPECT_GRANTED(operator_client.call_operator(
        format_message<v1::OperatorRequest>("change_settings <settings <{}>>", settings)));
    const int reply_index = client.get_received().replies_size();
    request.set_request_id(++request_id_);
    client.send_requests({request});
    run_for(50ms);
    get_cluster().get_machine(kGateway).resume_process();
    if (!wait_until([&] { return client.get_received().replies_size() > reply_index; }))
      throw RequestError(client.get_received().disconnect());
    return client.get_received().replies(reply_index);
  }

  uint64_t request_id_ = 100;
};

TEST_F(OutdatedSettingsTest, PlayerGetsNoDecisionByAFormerLimit) {
  const auto client = connect_to_gateway({.player = PlayerId(1)});
  v1::Request warp = format_message("request_id: 200 warp <rate: 100>");
  EXPECT_REFUSED(call_after_change(*client, "max_warp_rate: 10", warp), LIMIT_EXCEEDED);
  EXPECT_REFUSED(call_after_change(*client, "max_warp_rate: 100", warp), UNAVAILABLE);
  run_for(1s);
  EXPECT_GRANTED(client->call(warp));
  EXPECT_GRANTED(call_after_change(*client, "max_chat_bytes: 2",
                                   format_message("send_chat <channel <name: 'all'> text: 'hi'>")));
}

TEST_F(OutdatedSettingsTest, UpdateObeysALoweredPayloadLimit) {
  const auto client = connect_to_gateway({.player = PlayerId(1)});
  v1::Request launch =
      format_message("request_id: 1 launch <stamp: {}>", client->get_received().universe_time());
  *launch.mutable_launch()->mutable_vessel() = make_landed_vessel();
  const v1::Reply launched = client->call(launch);
  EXPECT_GRANTED(launched);
  run_for(2s);
  v1::Request update =
      format_message("update <vessel_id: {} stamp: {} update_number: 1>",
                     launched.write().vessel_id(), client->get_received().universe_time());
  *update.mutable_update()->mutable_state() = make_landed_state(0, std::string(100, 'x'));
  EXPECT_REFUSED(call_after_change(*client, "max_payload_bytes: 99", update), LIMIT_EXCEEDED);
}

TEST_F(OutdatedSettingsTest, UpdateMayUseARaisedPayloadLimitOnceTheClientKnowsIt) {
  BlockingClient& player = connect_to_node({.player = PlayerId(1)}, 3);
  const VesselId vessel = player.launch(make_landed_vessel()).value();
  const auto operator_client = connect_raw_operator();
  for (const NodeId node : get_cluster().list_nodes())
    get_cluster().get_machine(node).set_disk_slow(node != kGateway);
  for (int round = 0; round < 5; ++round) {
    const uint32_t limit = player.get_client().get_settings().max_payload_bytes() + 1;
    operator_client->send_requests({format_message(
        "request_id: {} operator_request <change_settings <settings <max_payload_bytes: {}>>>",
        ++request_id_, limit)});
    ASSERT_TRUE(wait_until(
        [&] { return player.get_client().get_settings().max_payload_bytes() == limit; }));
    EXPECT_GRANTED(player.update(vessel, make_landed_state(0, std::string(limit, 'x'))));
  }
}

TEST_F(OutdatedSettingsTest, OperatorRequestAwaitsTheNewSettings) {
  const auto client = connect_to_gateway(Identity::make_operator());
  v1::Request request;
  for (const char* name : {"a", "b", "c", "probe"}) {
    v1::NewVessel& vessel = *request.mutable_operator_request()
                                 ->mutable_create_vessels()
                                 ->add_vessels()
                                 ->mutable_vessel();
    vessel = make_landed_vessel();
    vessel.set_name(name);
  }
  EXPECT_REFUSED(call_after_change(*client, "max_name_bytes: 2", request), LIMIT_EXCEEDED);
  EXPECT_GRANTED(call_after_change(*client, "max_name_bytes: 20", request));
  EXPECT_EQ(call_operator("get_universe_status <>")->universe_status().vessel_count(), 4);
}

TEST_F(OutdatedSettingsTest, ReadOfSettingsFollowsAnAcknowledgedChange) {
  const auto client = connect_to_gateway(Identity::make_operator());
  const v1::Reply reply = call_after_change(
      *client, "max_warp_rate: 10", format_message("operator_request <change_settings <>>"));
  EXPECT_EQ(reply.operator_result().settings().max_warp_rate(), 10U);
}

TEST_F(OutdatedSettingsTest, ChangeIsValidatedAgainstTheNewestSettings) {
  const auto client = connect_to_gateway(Identity::make_operator());
  const v1::Request request =
      format_message("operator_request <change_settings <settings <request_retention_ms: 9000>>>");
  EXPECT_REFUSED(call_after_change(*client, "request_timeout_ms: 9001", request), INVALID_ARGUMENT);
  EXPECT_GRANTED(call_after_change(*client, "request_timeout_ms: 9000", request));
}

}  // namespace
}  // namespace subspace
