#include "simulated_fixture.h"

namespace subspace {
namespace {

class OperatorTest : public SimulatedClusterTest {
 protected:
  v1::UniverseStatus get_universe_status() {
    return call_operator("get_universe_status <>")->universe_status();
  }
};

TEST_F(OperatorTest, OperatorLeavesAnIsolatedNode) {
  for (const NodeId node : get_cluster().list_nodes()) {
    ClientOptions options = make_client_options(Identity::make_operator());
    options.addresses = {get_cluster().get_record(node).client_address()};
    BlockingClient client(get_runtime(), options);
    EXPECT_GRANTED(client.log_in());
    simulation_.get_network().isolate_host(fmt::format("node{}", node));
    EXPECT_GRANTED(
        client.call_operator(format_message<v1::OperatorRequest>("get_universe_status <>")));
    simulation_.get_network().heal(1);
    SUBSPACE_ASSERT_OK(get_cluster().wait_until_ready());
  }
}

TEST_F(OperatorTest, IsolatedNodeListsNoOutdatedDirectory) {
  OperatorService& service =
      get_cluster().find_node(NodeId(1))->find_gateway_services()->operations;
  simulation_.get_network().isolate_host("node1");
  run_for(2s);
  std::optional<v1::Reply> result;
  service.execute_request(Identity::make_operator(), 1, 1,
                          format_message<v1::OperatorRequest>("list_subspaces <>"),
                          [&](const v1::Reply& reply) { result = reply; });
  ASSERT_TRUE(wait_until([&] { return result.has_value(); }));
  EXPECT_REFUSED(*result, UNAVAILABLE);
}

TEST_F(OperatorTest, IsolatedNodeReturnsNoEmptyPageOfEvents) {
  OperatorService& service =
      get_cluster().find_node(NodeId(1))->find_gateway_services()->operations;
  simulation_.get_network().isolate_host("node1");
  run_for(5s);
  std::optional<v1::Reply> result;
  service.execute_request(Identity::make_operator(), 1, 1,
                          format_message<v1::OperatorRequest>("read_events <>"),
                          [&](const v1::Reply& reply) { result = reply; });
  ASSERT_TRUE(wait_until([&] { return result.has_value(); }));
  EXPECT_REFUSED(*result, UNAVAILABLE);
}

TEST_F(OperatorTest, BulkRequestsAreValidatedAsAWhole) {
  EXPECT_REFUSED(call_operator("create_accounts <accounts [<player_id: 1>, <player_id: 0>]>"),
                 INVALID_ARGUMENT);
  EXPECT_THROW(import_vessels({make_station(), v1::NewVessel()}), RequestError);
  EXPECT_EQ(get_universe_status().account_count() + get_universe_status().vessel_count(), 0);
  for (const uint64_t created_count : {2, 0}) {
    const auto result = call_operator(
        "create_accounts <accounts [<player_id: 1 time: 900000>, <player_id: 2 time: 900000>]>");
    EXPECT_EQ(result->account_count(), created_count);
  }
  EXPECT_EQ(call_operator("get_account <player_id: 1>")->account().clock().subspace_id(),
            connect_player(2).get_client().get_subspace().value);
}

TEST_F(OperatorTest, GrantedGoodsAndRelaunchKeepTheStamp) {
  BlockingClient& owner = create_player(1);
  const VesselId vessel = owner.launch(make_station("definition: 'craft'")).value();
  EXPECT_GRANTED(call_operator("grant_goods <vessel_id: {} goods <quantity: 7>>", vessel));
  EXPECT_GRANTED(owner.remove(vessel));
  EXPECT_REFUSED(call_operator("grant_goods <vessel_id: {} goods <quantity: 7>>", vessel),
                 NOT_FOUND);
  EXPECT_REFUSED(call_operator("relaunch <vessel_id: {} sequence: 3>", vessel), NOT_FOUND);

  const VesselId copy(call_operator("relaunch <vessel_id: {} sequence: 2>", vessel)->vessel_ids(0));
  const v1::VesselVersion version = owner.get_vessel(copy)->version();
  EXPECT_EQ(version.stamp(), list_versions(vessel).front().stamp());
  EXPECT_EQ(version.attributes().cargo(0).quantity(), 7);
  EXPECT_EQ(owner.get_definition(copy)->content(), "craft");
  EXPECT_GRANTED(owner.take_control(copy));
  EXPECT_GRANTED(owner.update(copy, make_landed_state()));
  EXPECT_EQ(call_operator("list_versions <vessel_id: {} events_only: true>", copy)->versions_size(),
            1);
}

TEST_F(OperatorTest, DockedVersionIsRelaunchedAtItsHost) {
  BlockingClient& owner = create_player(1);
  const VesselId host = owner.launch(make_station()).value();
  const VesselId visitor = owner.launch(make_landed_vessel()).value();
  EXPECT_GRANTED(owner.dock(visitor, host));
  EXPECT_GRANTED(owner.update(host, make_landed_state(9000)));
  EXPECT_GRANTED(owner.change_definition(visitor, "craft"));

  const VesselId copy(
      call_operator("relaunch <vessel_id: {} sequence: 3>", visitor)->vessel_ids(0));
  EXPECT_EQ(owner.get_vessel(copy)->motion().DebugString(),
            owner.get_vessel(host)->motion().DebugString());
}

TEST_F(OperatorTest, SecondNameOfASubspaceHidesNoCeiling) {
  EXPECT_GRANTED(call_operator("set_event <name: 'final' subspace_id: 900 is_ceiling: true>"));
  EXPECT_GRANTED(call_operator("set_event <name: 'race' subspace_id: 900>"));
  run_for(1s);
  EXPECT_TRUE(call_operator("list_subspaces <>")->subspaces().subspaces(0).is_ceiling());
}

TEST_F(OperatorTest, MuteKickAndBan) {
  BlockingClient& player = create_player(1);
  EXPECT_GRANTED(player.launch(make_station()));
  EXPECT_GRANTED(call_operator("change_account <player_id: 1 is_muted: true>"));
  EXPECT_REFUSED(player.send_chat(make_channel("all"), "x"), PERMISSION_DENIED);
  EXPECT_GRANTED(call_operator("change_account <player_id: 1 kick: true>"));
  EXPECT_TRUE(wait_until([&] { return player.get_client().is_closed(); }));
  EXPECT_EQ(get_universe_status().piloted_vessel_count(), 0);

  BlockingClient& returned = connect_player(1);
  EXPECT_GRANTED(call_operator("change_account <player_id: 1 is_banned: true>"));
  EXPECT_TRUE(wait_until([&] { return returned.get_client().is_closed(); }));
  EXPECT_REFUSED(create_client(make_client_options({PlayerId(1)})).log_in(), PERMISSION_DENIED);
  EXPECT_GRANTED(call_operator("change_account <player_id: 1 is_banned: false is_muted: false>"));
  EXPECT_GRANTED(connect_player(1).send_chat(make_channel("all"), "x"));
}

TEST_F(OperatorTest, ExportAndErasureCoverAllShards) {
  BlockingClient& player = create_player(1);
  BlockingClient& other = create_player(2);
  const VesselId vessel = other.launch(make_station()).value();
  EXPECT_GRANTED(other.transfer_ownership(vessel, PlayerId(1)));
  EXPECT_GRANTED(other.send_chat(make_channel(PlayerId(1)), "direct"));
  for (const char* name : {"a", "b", "c"})
    EXPECT_GRANTED(player.send_chat(make_channel(name), "x"));
  const v1::OperatorResult exported = call_operator("export_account <player_id: 1>").value();
  EXPECT_EQ(exported.account().player_id(), 1);
  EXPECT_EQ(exported.vessels().vessels_size(), 1);
  EXPECT_EQ(exported.chat().messages_size(), 3);

  EXPECT_GRANTED(call_operator("erase_account <player_id: 1>"));
  run_for(2s);
  EXPECT_REFUSED(call_operator("get_account <player_id: 1>"), NOT_FOUND);
  for (const char* channel : {"name: 'a'", "name: 'b'", "name: 'c'", "player_id: 1"}) {
    EXPECT_EQ(call_operator("read_chat <channel <{}>>", channel)->chat().messages(0).text(), "");
  }
  EXPECT_GRANTED(other.get_vessel(vessel));
}

TEST_F(OperatorTest, RaisedFloorDoesNotRefuseTheRetryOfAnAppliedAccountCreation) {
  options_.node.shard_server.floor_delay = 5s;
  options_.node.shard_server.floor_interval = 1s;
  const auto client = connect_raw_operator();
  const v1::Request creation =
      format_message("request_id: 1 operator_request <create_accounts <accounts <player_id: 1>>>");
  EXPECT_GRANTED(client->call(creation));
  EXPECT_GRANTED(call_operator("advance_idle_accounts <time: {}>", get_day_start(3)));
  run_for(10s);
  ASSERT_TRUE(poll_until([&] { return get_universe_status().cleanup_floor() > kDay.count(); }));
  EXPECT_EQ(connect_raw_operator()->call(creation).operator_result().account_count(), 1);

  // An existing account is left as it is, and does not make another's refusal an unknown outcome.
  EXPECT_GRANTED(call_operator("create_accounts <accounts <player_id: 1>>"));
  for (int player = 2; player <= 5; ++player) {
    const v1::Request request = format_message(
        "request_id: {0} operator_request <create_accounts <accounts <player_id: 1> "
        "accounts <player_id: {0}>>>",
        player);
    EXPECT_EQ(connect_raw_operator()->call(request).error().code(), v1::TARGET_IN_PAST);
  }
}

TEST_F(OperatorTest, AccountCreationThatTheFloorOvertakesHasAFinalOutcome) {
  options_.node.shard_server.floor_delay = 5s;
  options_.node.shard_server.floor_interval = 1s;
  const auto get_player_shard = [this](uint64_t player) {
    return get_shard(get_slot(PlayerId(player)), options_.settings.shard_count());
  };
  uint64_t other_player = 2;
  while (get_player_shard(other_player) == get_player_shard(1)) ++other_player;
  // It stands for an attempt that has reached only one of two shards.
  v1::Request request =
      format_message("request_id: 1 operator_request <create_accounts <accounts <player_id: 1>>>");
  EXPECT_GRANTED(connect_raw_operator()->call(request));
  EXPECT_GRANTED(call_operator("advance_idle_accounts <time: {}>", get_day_start(3)));
  ASSERT_TRUE(poll_until([&] { return get_universe_status().cleanup_floor() > kDay.count(); }));

  request.mutable_operator_request()->mutable_create_accounts()->add_accounts()->set_player_id(
      other_player);
  for (int attempt = 0; attempt < 2; ++attempt)
    EXPECT_EQ(connect_raw_operator()->call(request).error().code(), v1::PARTLY_APPLIED);
  EXPECT_EQ(get_universe_status().account_count(), 1);
}

TEST_F(OperatorTest, AdvancingAnIdleAccountReleasesHistory) {
  options_.node.shard_server.floor_delay = 5s;
  options_.node.shard_server.floor_interval = 1s;
  options_.settings.set_exact_retention_ms(5000);
  EXPECT_GRANTED(create_player(1).log_out());
  BlockingClient& active = create_player(2);
  const VesselId vessel = active.launch(make_station()).value();
  EXPECT_GRANTED(active.warp_to(get_day_start(1)));
  EXPECT_GRANTED(active.remove(vessel));
  EXPECT_GRANTED(active.warp_to(get_day_start(2)));
  run_for(60s);
  EXPECT_EQ(get_universe_status().floor_holders(0).player_id(), 1);
  EXPECT_EQ(list_versions(vessel).size(), 2);

  EXPECT_EQ(call_operator("advance_idle_accounts <time: {}>", get_day_start(3))->account_count(),
            1);
  EXPECT_TRUE(poll_until([&] { return get_universe_status().cleanup_floor() > 2 * kDay.count(); }));
  EXPECT_REFUSED(call_operator("create_accounts <accounts <player_id: 3>>"), TARGET_IN_PAST);
  EXPECT_TRUE(poll_until(
      [&] {
        const auto result = call_operator("list_versions <vessel_id: {}>", vessel);
        return result.code() == v1::NOT_FOUND || result->versions_size() < 2;
      },
      15min));
  EXPECT_REFUSED(active.change_definition(vessel, "x"), NOT_FOUND);
  EXPECT_LT(active.get_time(), get_day_start(3));
  EXPECT_TRUE(connect_player(1).get_client().get_welcome().was_advanced());
}

TEST_F(OperatorTest, ThinnedHistoryStaysWithinTheTolerance) {
  options_.settings.set_exact_retention_ms(5000);
  create_player(1);
  BlockingClient& pilot = create_player(2, 1);
  const VesselId rover = pilot.launch(make_landed_vessel()).value();
  for (int offset_m = 1; offset_m <= 200; ++offset_m) {
    run_for(100ms);
    EXPECT_GRANTED(pilot.update(rover, make_landed_state(offset_m)));
  }
  const std::vector<v1::VesselVersion> exact = list_versions(rover);
  ASSERT_TRUE(poll_until([&] { return list_versions(rover).size() < 50; }, 15min));
  for (const v1::VesselVersion& version : exact) {
    const auto result =
        call_operator("list_vessels <listing <owner_id: 2> time: {}>", version.stamp());
    EXPECT_NEAR(result->vessels().vessels(0).motion().z_mm(), version.state().motion().z_mm(),
                25'000);
  }
}

}  // namespace
}  // namespace subspace
