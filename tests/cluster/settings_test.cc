#include "simulated_fixture.h"

namespace subspace {
namespace {

class SettingsTest : public SimulatedClusterTest {
 protected:
  Result<v1::OperatorResult> change_settings(const std::string& fields) {
    return call_operator("change_settings <settings <{}>>", fields);
  }

  void restart_all_nodes() {
    for (const NodeId node : get_cluster().list_nodes())
      SUBSPACE_ASSERT_OK(get_cluster().restart_node(node));
    SUBSPACE_ASSERT_OK(get_cluster().wait_until_ready());
  }
};

TEST_F(SettingsTest, ChangeReachesGatewaysAndConnectedClients) {
  options_.gateway_node_count = 1;
  BlockingClient& player = create_player(1);
  EXPECT_EQ(change_settings("max_warp_rate: 10").value().settings().max_warp_rate(), 10U);
  EXPECT_REFUSED(player.warp(11), LIMIT_EXCEEDED);
  EXPECT_EQ(player.get_client().get_settings().max_warp_rate(), 10U);
  EXPECT_GRANTED(call_operator("change_settings <reset_names: 'max_warp_rate'>"));
  EXPECT_GRANTED(player.warp(11));
  EXPECT_EQ(player.get_client().get_settings().max_warp_rate(), 100'000U);
}

TEST_F(SettingsTest, ImpossibleChangeIsRefusedWhole) {
  for (const char* fields :
       {"shard_count: 7", "bodies_toml: 'x'", "max_view_size: 0", "position_tolerance_mm: 1"}) {
    EXPECT_REFUSED(change_settings(fmt::format("max_warp_rate: 10 {}", fields)), INVALID_ARGUMENT);
  }
  EXPECT_REFUSED(call_operator("change_settings <reset_names: 'max_warp'>"), INVALID_ARGUMENT);
  EXPECT_EQ(call_operator("change_settings <>").value().settings().max_warp_rate(), 100'000U);
}

TEST_F(SettingsTest, LogReplaysEachCommandUnderTheSettingsOfItsEntry) {
  options_.settings.set_max_vessels_per_account(2);
  options_.node.replication.checkpoint_interval = 1h;
  BlockingClient& player = create_player(1);
  EXPECT_GRANTED(player.launch(make_landed_vessel()));
  EXPECT_GRANTED(player.launch(make_landed_vessel()));
  EXPECT_REFUSED(player.launch(make_landed_vessel()), LIMIT_EXCEEDED);
  EXPECT_GRANTED(change_settings("max_vessels_per_account: 9"));
  EXPECT_GRANTED(player.launch(make_landed_vessel()));
  EXPECT_GRANTED(change_settings("max_vessels_per_account: 1"));
  const std::vector<VesselId> vessels = list_vessel_ids(player, "owner_id: 1");

  restart_all_nodes();
  EXPECT_EQ(list_vessel_ids(player, "owner_id: 1"), vessels);
  EXPECT_REFUSED(player.launch(make_landed_vessel()), LIMIT_EXCEEDED);
}

TEST_F(SettingsTest, LoweredLimitDoesNotRefuseTheRetryOfAnAppliedRequest) {
  const auto client = connect_raw_player(1);
  auto send = format_message("request_id: 1 send_chat <channel <name: 'all'> text: 'hello'>");
  EXPECT_GRANTED(client->call(send));
  EXPECT_GRANTED(change_settings("max_chat_bytes: 2"));
  EXPECT_EQ(client->call(send).chat().sequence(), 1U);
  send.set_request_id(2);
  EXPECT_REFUSED(client->call(send), LIMIT_EXCEEDED);
}

TEST_F(SettingsTest, LoweredLimitDoesNotRefuseTheRetryOfAnAppliedOperatorRequest) {
  const auto client = connect_raw_operator();
  v1::NewVessel vessel = make_landed_vessel();
  vessel.set_name("probe");
  std::vector<v1::Request> requests;
  std::vector<std::string> expected_replies;
  for (const std::string& operation : std::vector<std::string>{
           fmt::format("create_vessels <vessels <vessel <{0}>> vessels <vessel <{0}>>>",
                       vessel.ShortDebugString()),
           "announce <text: 'hello'>", "set_event <name: 'race' time: 5000>"}) {
    v1::Request& request = requests.emplace_back(
        format_message("request_id: {} operator_request <{}>", requests.size() + 1, operation));
    const v1::Reply reply = client->call(request);
    EXPECT_GRANTED(reply);
    expected_replies.push_back(reply.ShortDebugString());
  }
  EXPECT_GRANTED(change_settings("max_chat_bytes: 2 max_name_bytes: 2"));
  run_for(1s);
  for (size_t index = 0; index < requests.size(); ++index) {
    EXPECT_EQ(client->call(requests[index]).ShortDebugString(), expected_replies[index]);
    requests[index].set_request_id(100 + index);
    EXPECT_REFUSED(client->call(requests[index]), LIMIT_EXCEEDED);
  }
}

TEST_F(SettingsTest, ImportIsAppliedWhollyOrNotAtAllIfALimitChangesBetweenItsAttempts) {
  options_.settings.set_shard_count(4);
  const auto client = connect_raw_operator();
  // Ownerless vessels go to successive shards. A first attempt with one vessel stands for one that
  // has reached only shard 0.
  const auto import_probes = [&](uint64_t request_id, int vessel_count) {
    v1::Request request = format_message("request_id: {}", request_id);
    v1::CreateVessels& creation = *request.mutable_operator_request()->mutable_create_vessels();
    for (int index = 0; index < vessel_count; ++index) {
      *creation.add_vessels()->mutable_vessel() = make_landed_vessel();
      creation.mutable_vessels(index)->mutable_vessel()->set_name("probe");
    }
    return client->call(request);
  };
  EXPECT_GRANTED(import_probes(4, 1));
  EXPECT_GRANTED(change_settings("max_name_bytes: 2"));
  EXPECT_EQ(import_probes(4, 4).operator_result().vessel_ids_size(), 4);
  EXPECT_REFUSED(import_probes(8, 1), LIMIT_EXCEEDED);
  EXPECT_GRANTED(change_settings("max_name_bytes: 20"));
  EXPECT_REFUSED(import_probes(8, 4), LIMIT_EXCEEDED);
  EXPECT_EQ(call_operator("get_universe_status <>")->universe_status().vessel_count(), 4);
}

TEST_F(SettingsTest, RetriedChangeDoesNotUndoALaterOne) {
  const auto client = connect_raw_operator();
  const v1::Request first = format_message(
      "request_id: 1 operator_request <change_settings <settings <max_warp_rate: 10>>>");
  EXPECT_GRANTED(client->call(first));
  EXPECT_GRANTED(change_settings("max_warp_rate: 20"));
  EXPECT_EQ(client->call(first).operator_result().settings().max_warp_rate(), 20U);
}

TEST_F(SettingsTest, RetriedChangeDoesNotUndoAHundredLaterOnes) {
  const auto client = connect_raw_operator();
  const v1::Request first = format_message(
      "request_id: 1 operator_request <change_settings <settings <max_warp_rate: 10>>>");
  EXPECT_GRANTED(client->call(first));
  for (int rate = 101; rate <= 200; ++rate)
    EXPECT_GRANTED(change_settings(fmt::format("max_warp_rate: {}", rate)));
  EXPECT_EQ(connect_raw_operator()->call(first).operator_result().settings().max_warp_rate(), 200U);
}

TEST_F(SettingsTest, RaisedRetentionSurvivesTheAbsenceOfANodeAndARestart) {
  options_.settings.set_exact_retention_ms(30'000);
  options_.node.replication.checkpoint_interval = 2s;
  create_player(2);
  BlockingClient& player = create_player(1, 1);
  const VesselId vessel = player.launch(make_landed_vessel()).value();
  for (int index = 0; index < 5; ++index)
    EXPECT_GRANTED(player.update(vessel, make_landed_state()));
  run_for(5s);
  get_cluster().kill_node(NodeId(3));
  run_for(3s);
  EXPECT_GRANTED(change_settings("exact_retention_ms: 3600000"));
  run_for(70s);
  SUBSPACE_ASSERT_OK(get_cluster().restart_node(NodeId(3)));
  run_for(20s);
  const auto expect_all_versions = [&] {
    for (const NodeId node : get_cluster().list_nodes()) {
      std::optional<size_t> version_count;
      DataServices& services = *get_cluster().find_node(node)->find_data_services();
      const ShardId shard = get_shard(get_slot(vessel), services.history.get_options().shard_count);
      services.scenes.get_reader(shard).read_versions(
          {{vessel}}, [&](const auto& ranges) { version_count = ranges->at(0).versions.size(); });
      EXPECT_TRUE(wait_until([&] { return version_count.has_value(); }));
      EXPECT_EQ(version_count, 6U) << "node " << node.value;
    }
  };
  expect_all_versions();

  EXPECT_GRANTED(change_settings("exact_retention_ms: -1"));
  restart_all_nodes();
  run_for(11min);
  expect_all_versions();
}

TEST_F(SettingsTest, VesselAboveALoweredGoodsLimitCanLoseGoods) {
  const std::string goods = "<good_id: 1 quantity: 1>, <good_id: 2 quantity: 1>";
  const VesselId vessel = import_vessels({make_landed_vessel(0, "cargo: [" + goods + "]")})[0];
  EXPECT_GRANTED(change_settings("max_goods_per_vessel: 1"));
  EXPECT_GRANTED(call_operator("take_goods <vessel_id: {} goods: [{}]>", vessel.value, goods));
  EXPECT_REFUSED(call_operator("grant_goods <vessel_id: {} goods: [{}]>", vessel.value, goods),
                 LIMIT_EXCEEDED);
}

TEST_F(SettingsTest, VesselAboveALoweredGoodsLimitTradesUnlessItsGoodsCountRises) {
  const auto format_offer = [](int good_id) {
    return fmt::format(
        "offer_id: {0} is_standing: true gives <good_id: 1 quantity: 1> "
        "takes <good_id: {0} quantity: 1>",
        good_id);
  };
  const auto format_cargo = [](int good_id) {
    return fmt::format("cargo <good_id: {} quantity: 3> ", good_id);
  };
  BlockingClient& player = create_player(1);
  const std::string offers =
      fmt::format("offers <{}> offers <{}>", format_offer(2), format_offer(3));
  const VesselId station = player
                               .launch(make_station(format_cargo(1) + format_cargo(2) +
                                                    format_cargo(4) + format_cargo(5) + offers))
                               .value();
  const VesselId ship =
      player.launch(make_landed_vessel(0, format_cargo(2) + format_cargo(3))).value();
  EXPECT_GRANTED(change_settings("max_goods_per_vessel: 3"));
  const auto pay_with = [&](int good_id, uint32_t lot_count) {
    return player.trade(ship, station, parse_message<v1::Offer>(format_offer(good_id)), lot_count);
  };
  EXPECT_GRANTED(pay_with(2, 1));
  EXPECT_REFUSED(pay_with(3, 1), LIMIT_EXCEEDED);
  EXPECT_GRANTED(pay_with(3, 2));
}

TEST_F(SettingsTest, EventAboveALoweredNameLimitCanBeJoinedAndDeleted) {
  EXPECT_GRANTED(call_operator("set_event <name: 'season' time: 9000000 is_ceiling: true>"));
  EXPECT_GRANTED(change_settings("max_name_bytes: 2"));
  EXPECT_GRANTED(create_player(1).call(format_message("sync <subspace_name: 'season'>")));
  EXPECT_GRANTED(call_operator("set_event <name: 'season'>"));
  EXPECT_REFUSED(call_operator("set_event <name: 'season' time: 1000>"), LIMIT_EXCEEDED);
}

TEST_F(SettingsTest, ChannelAboveALoweredNameLimitCanBeReadAndRedacted) {
  BlockingClient& player = create_player(1);
  const v1::Channel channel = make_channel("general");
  EXPECT_GRANTED(player.send_chat(channel, "text"));
  EXPECT_GRANTED(change_settings("max_name_bytes: 2"));
  EXPECT_GRANTED(player.read_chat(channel));
  EXPECT_GRANTED(call_operator("redact_chat <channel <name: 'general'> sequence: 1>"));
  EXPECT_REFUSED(player.send_chat(channel, "text"), LIMIT_EXCEEDED);
}

TEST_F(SettingsTest, OpenViewFollowsTheRadiusAndTheCap) {
  const auto vessels = import_vessels(
      {make_landed_vessel(100), make_landed_vessel(5'000), make_landed_vessel(200'000)});
  BlockingClient& player = create_player(1, 0, make_surface_focus());
  for (const auto& [fields, expected_count] :
       std::vector<std::pair<std::string, size_t>>{{"view_radius_m: 300000", 3},
                                                   {"max_view_size: 2", 2},
                                                   {"max_view_size: 9", 3},
                                                   {"view_radius_m: 1000", 1}}) {
    EXPECT_GRANTED(change_settings(fields));
    run_for(1s);
    EXPECT_EQ(player.get_view().get_status(), v1::VIEW_STATUS_COMPLETE);
    EXPECT_THAT(list_visible_vessels(player),
                testing::UnorderedElementsAreArray(vessels.data(), expected_count))
        << fields;
  }
}

TEST_F(SettingsTest, ReadRateOfAnOpenConnectionChanges) {
  BlockingClient& player = create_player(1);
  EXPECT_GRANTED(change_settings("max_reads_per_second: 1"));
  int granted_count = 0;
  for (int index = 0; index < 30; ++index)
    granted_count += player.get_player_clock(PlayerId(1)).ok();
  EXPECT_NEAR(granted_count, 10, 2);
}

TEST_F(SettingsTest, RetentionsChangeInBothDirections) {
  BlockingClient& player = create_player(1);
  const v1::Channel channel = make_channel("all");
  const auto write_versions = [&] {
    EXPECT_GRANTED(player.send_chat(channel, "text"));
    const VesselId vessel = player.launch(make_landed_vessel()).value();
    for (int index = 0; index < 5; ++index)
      EXPECT_GRANTED(player.update(vessel, make_landed_state()));
    run_for(60s);
    return vessel;
  };
  EXPECT_GRANTED(change_settings("exact_retention_ms: 1000 chat_retention_ms: 1000"));
  const VesselId thinned = write_versions();
  EXPECT_EQ(list_versions(thinned).size(), 2U);

  EXPECT_GRANTED(change_settings("exact_retention_ms: 300000 chat_retention_ms: -1"));
  const VesselId recent = write_versions();
  EXPECT_GRANTED(change_settings("exact_retention_ms: -1"));
  const VesselId permanent = write_versions();
  EXPECT_EQ(list_versions(recent).size(), 6U);
  run_for(300s);
  EXPECT_EQ(list_versions(permanent).size(), 6U);
  const v1::ChatResult page = player.read_chat(channel).value();
  EXPECT_EQ(page.expired_sequence(), 1U);
  EXPECT_EQ(page.messages_size(), 2);
}

}  // namespace
}  // namespace subspace
