// The limits of docs/limits.md, each at its value and just over it.

#include "gateway/connection/frame_codec.h"
#include "model/protocol.h"
#include "process_fixture.h"
#include "simulated_fixture.h"

namespace subspace {
namespace {

using testing::HasSubstr;

// `count` copies of `format`, with the numbers from 1.
std::string repeat_text(size_t count, std::string_view format) {
  std::string text;
  for (size_t number = 1; number <= count; ++number) {
    text += fmt::format(fmt::runtime(format), number);
  }
  return text;
}

void expect_limit(uint64_t limit, const std::function<v1::Error(uint64_t)>& send_value) {
  SCOPED_TRACE(limit);
  EXPECT_TRUE(has_error_code(send_value(limit), v1::ERROR_CODE_UNSPECIFIED));
  const v1::Error error = send_value(limit + 1);
  EXPECT_TRUE(has_error_code(error, v1::LIMIT_EXCEEDED));
  EXPECT_THAT(error.message(), HasSubstr(std::to_string(limit)));
  EXPECT_THAT(error.message(), HasSubstr(std::to_string(limit + 1)));
}

// `request` has one placeholder: for that many copies of `item`, or else for the value itself.
struct RequestLimit {
  std::string format_request(uint64_t value) const {
    return fmt::format(fmt::runtime(request),
                       item.empty() ? std::to_string(value) : repeat_text(value, item));
  }

  uint64_t limit;
  std::string_view request;
  std::string_view item;
};

// Sizes are tested on real processes, which run under a memory cap.
using SizeLimitsTest = ProcessClusterTest;

class LimitsTest : public SimulatedClusterTest {
 protected:
  // Sends `count` copies of `request` at once.
  int count_rate_limited(Client& client, const v1::Request& request, int count) {
    int refused_count = 0;
    for (int index = 0; index < count; ++index) {
      client.send(request, [&](const v1::Reply& reply) {
        if (!reply.has_error()) return;
        EXPECT_REFUSED(reply, RATE_LIMITED);
        EXPECT_THAT(reply.error().message(), HasSubstr("per_second 2"));
        ++refused_count;
      });
    }
    EXPECT_TRUE(wait_until([&] { return client.get_unanswered_count() == 0; }));
    return refused_count;
  }
};

TEST_F(SizeLimitsTest, VesselFields) {
  BlockingClient& player = create_player(1);
  for (const RequestLimit& field :
       std::vector<RequestLimit>{{128, "name: '{}'", "x"},
                                 {256, "port_count: {}"},
                                 {64, "{}", "cargo <good_id: {} quantity: 1>"},
                                 {32, "{}", "offers <offer_id: {} takes <quantity: 1>>"},
                                 {64, "access <docking <{}>>", "player_ids: {} "},
                                 {kMaxGoodsQuantity, "offers <takes <quantity: {}>>"}}) {
    expect_limit(field.limit, [&](uint64_t value) {
      return player.launch(make_landed_vessel(0, field.format_request(value))).error();
    });
  }
  const VesselId vessel = player.launch(make_landed_vessel()).value();
  expect_limit(1024, [&](uint64_t size) {
    return player.update(vessel, make_landed_state(0, std::string(size, 'x'))).error();
  });
  expect_limit(4 << 20, [&](uint64_t size) {
    return player.change_definition(vessel, std::string(size, 'x')).error();
  });
  EXPECT_EQ(player.get_definition(vessel)->content().size(), 4 << 20);
}

TEST_F(SizeLimitsTest, CrowdOfTheLargestVesselsFitsInServerFrames) {
  const std::string lot = repeat_text(kMaxOfferedGoodsCount / 64,
                                      "gives <good_id: 40000000{0:02} quantity: 9000000000000000> "
                                      "takes <good_id: 40000000{0:02} quantity: 9000000000000000>");
  const std::string offers = repeat_text(32, "offers <offer_id: {} " + lot + ">");
  BlockingClient& present = create_player(1, 0, make_surface_focus());
  for (int batch = 0; batch < 8; ++batch) import_vessels(std::vector(32, make_station(offers)));
  BlockingClient& arriving = create_player(2, 0, make_surface_focus());
  EXPECT_EQ(arriving.get_view().get_vessels().size(), 256);
  EXPECT_TRUE(wait_until([&] { return present.get_view().get_vessels().size() == 256; }));
  EXPECT_EQ(list_vessel_ids(present, "body_id: 4").size(), 256);

  v1::NewVessel oversized = make_station(offers);
  *oversized.mutable_offers(0)->add_gives() = make_goods(1, 1);
  EXPECT_REFUSED(present.launch(oversized), LIMIT_EXCEEDED);
}

TEST_F(LimitsTest, SettingsThatCouldOverflowAServerFrameAreRefused) {
  options_.settings.set_max_view_size(1000);
  EXPECT_THAT(SimulatedCluster(simulation_, options_).initialize(), FailsWith("max_view_size"));
}

TEST_F(SizeLimitsTest, RequestFields) {
  BlockingClient& player = create_player(1);
  for (const RequestLimit& field : std::vector<RequestLimit>{
           {64, "track <{}>", "vessel_ids: {} "},
           {1000, "list_vessels <body_id: 4 limit: {}>"},
           {1000, "list_subspaces <limit: {}>"},
           {1000, "read_chat <channel <name: 'a'> limit: {}>"},
           {kMaxSequence, "read_chat <channel <name: 'a'> after_sequence: {}>"},
           {2048, "send_chat <channel <name: 'a'> text: '{}'>", "x"},
           {128, "join_channel <channel <name: '{}'>>", "x"},
           {100'000, "warp <rate: {}>"},
           {600'000, "warp <rate: 2 stop_time: 999999999 start_delay_ms: {}>"}}) {
    expect_limit(field.limit, [&](uint64_t value) {
      return player.call(parse_message<v1::Request>(field.format_request(value))).error();
    });
  }
}

TEST_F(SizeLimitsTest, OperatorRequestFields) {
  for (const RequestLimit& field : std::vector<RequestLimit>{
           {10'000, "create_accounts <{}>", "accounts <player_id: {}>"},
           {10'000, "create_vessels <{}>",
            "vessels <vessel <state <motion <body_id: 4 is_landed: true x_mm: 6371000000>>>>"},
           {64, "change_account <player_id: 1 {}>", "add_group_ids: {} "}}) {
    expect_limit(field.limit, [&](uint64_t value) {
      return call_operator("{}", field.format_request(value)).error();
    });
  }
  EXPECT_REFUSED(call_operator("change_account <player_id: 1 add_group_ids: 65>"), LIMIT_EXCEEDED);
  const auto add_event = [&](uint64_t number) {
    return call_operator("set_event <name: '{0}' subspace_id: {0}>", number).error();
  };
  for (uint64_t number = 1; number < 1000; ++number) add_event(number);
  expect_limit(1000, add_event);
}

TEST_F(LimitsTest, CountsPerAccount) {
  options_.settings.set_max_vessels_per_account(1);
  options_.settings.set_max_joined_channels(1);
  options_.settings.set_max_blocked_players(1);
  BlockingClient& player = create_player(9);
  expect_limit(1, [&](uint64_t id) { return player.block_player(PlayerId(id)).error(); });
  expect_limit(1, [&](uint64_t number) {
    return player.join_channel(make_channel(std::to_string(number))).error();
  });
  expect_limit(1, [&](uint64_t /*count*/) { return player.launch(make_station()).error(); });
  const VesselId vessel = list_vessel_ids(player, "owner_id: 9").at(0);
  EXPECT_REFUSED(player.separate(vessel, make_landed_state(), make_station()), LIMIT_EXCEEDED);
  EXPECT_GRANTED(player.remove(vessel));
  EXPECT_GRANTED(player.launch(make_station()));
}

TEST_F(SizeLimitsTest, GoodsAllowanceAndLotCount) {
  BlockingClient& player = create_player(1);
  const auto seller =
      make_station("cargo <quantity: 99999> offers <is_standing: true gives <quantity: 1>>");
  const VesselId host = player.launch(seller).value();
  EXPECT_REFUSED(player.launch(make_station("cargo <quantity: 2>")), LIMIT_EXCEEDED);
  const VesselId visitor = player.launch(make_station("cargo <quantity: 1>")).value();
  EXPECT_GRANTED(player.trade(visitor, host, seller.offers(0), kMaxLotCount));
  EXPECT_REFUSED(player.trade(visitor, host, seller.offers(0), kMaxLotCount + 1), INVALID_ARGUMENT);
}

TEST_F(LimitsTest, GoodsAllowanceResetsEachDayOfClusterTime) {
  BlockingClient& player = create_player(1);
  const auto step_clocks = [&](Duration step) {
    for (const NodeId node : get_cluster().list_nodes()) {
      get_cluster().get_machine(node).get_loop().step_clock(step);
    }
    run_for(15s);
  };
  EXPECT_GRANTED(player.launch(make_station("cargo <quantity: 100000>")));
  EXPECT_GRANTED(player.warp_to(get_day_start(2)));
  step_clocks(24h - 1min);
  EXPECT_REFUSED(player.launch(make_station("cargo <quantity: 1>")), LIMIT_EXCEEDED);
  step_clocks(1min);
  EXPECT_REFUSED(player.launch(make_station("cargo <quantity: 100001>")), LIMIT_EXCEEDED);
  EXPECT_GRANTED(player.launch(make_station("cargo <quantity: 100000>")));
}

TEST_F(SizeLimitsTest, TimeDistanceAndSpeed) {
  const auto import_vessel = [&](int64_t stamp, int64_t distance_m, int64_t speed_m_s) {
    return call_operator(
        "create_vessels <vessels <stamp: {} vessel <state <motion <body_id: 1 x_mm: {} vy_um_s: "
        "{}>>>>>",
        stamp, distance_m * 1000, speed_m_s * 1'000'000);
  };
  constexpr int64_t kDistanceM = 1'000'000'000'000'000;
  EXPECT_GRANTED(import_vessel(kMaxUniverseTime.value, kDistanceM, 3'000'000));
  EXPECT_REFUSED(import_vessel(kMaxUniverseTime.value + 1, kDistanceM, 1), INVALID_ARGUMENT);
  EXPECT_REFUSED(import_vessel(0, kDistanceM + 1, 1), INVALID_ARGUMENT);
  EXPECT_REFUSED(import_vessel(0, kDistanceM, 3'000'001), INVALID_ARGUMENT);
}

TEST_F(LimitsTest, ClientIdsPerPlayer) {
  const VesselId vessel = create_player(1).launch(make_landed_vessel()).value();
  v1::Login login = make_login(1);
  const auto log_in_and_update = [&](uint64_t client_id) {
    login.set_client_id(client_id);
    const auto client = open_raw_connection();
    const v1::ServerFrame frame = client->log_in(login);
    if (!frame.has_welcome()) return frame.disconnect();
    EXPECT_GRANTED(
        client->call(format_message("request_id: 1 take_control <vessel_id: {}>", vessel)));
    v1::Request update =
        format_message("request_id: 2 update <vessel_id: {} stamp: {} update_number: 1>", vessel,
                       frame.universe_time());
    *update.mutable_update()->mutable_state() = make_landed_state();
    EXPECT_GRANTED(client->call(update));
    run_for(20ms);
    return v1::Error();
  };
  for (uint64_t id = 1; id <= 1000; ++id) ASSERT_EQ(log_in_and_update(id).message(), "") << id;
  EXPECT_EQ(log_in_and_update(1001).code(), v1::RATE_LIMITED);
  EXPECT_EQ(log_in_and_update(1000).message(), "");
}

TEST_F(LimitsTest, NearSetIsPromptAndTheRestLagsAtMostASecond) {
  BlockingClient& pilot = create_player(1);
  std::vector<VesselId> vessels;
  // The server adds a margin to the near set.
  while (vessels.size() < 48)
    vessels.push_back(pilot.launch(make_landed_vessel(100.0 * std::ssize(vessels))).value());
  BlockingClient& viewer = create_player(2, 0, make_surface_focus());
  const auto count_current = [&](uint64_t sequence) {
    return std::ranges::find_if(vessels,
                                [&](VesselId vessel) {
                                  return viewer.get_view().find_vessel(vessel)->sequence() <
                                         sequence;
                                }) -
           vessels.begin();
  };
  int delayed_count = 0;
  for (uint64_t sequence = 2; sequence < 40; ++sequence) {
    for (double offset_m = 0; const VesselId vessel : vessels) {
      v1::Request request =
          format_message("update <vessel_id: {} stamp: {}>", vessel, pilot.get_stamp());
      *request.mutable_update()->mutable_state() =
          make_landed_state(std::exchange(offset_m, offset_m + 100));
      pilot.get_client().send(request, [](const v1::Reply& reply) { EXPECT_GRANTED(reply); });
    }
    run_for(100ms);
    // The near set is recomputed once a second.
    if (sequence > 10) {
      EXPECT_GE(count_current(sequence), 32);
      EXPECT_EQ(count_current(sequence - 4), 48);
      delayed_count += count_current(sequence) < 48;
    }
    run_for(150ms);
  }
  EXPECT_GT(delayed_count, 0);
}

TEST_F(LimitsTest, UnansweredWriteEndsAtTheRequestTimeout) {
  // Node 1 must keep some shards, or it would end the connection.
  options_.data_node_count = 6;
  options_.settings.set_request_timeout_ms(1000);
  const auto client = open_raw_connection();
  v1::Login login = make_login(1);
  login.set_token(get_cluster().sign_token(Identity::make_operator()));
  ASSERT_TRUE(client->log_in(login).has_welcome());
  get_cluster().kill_node(NodeId(5));
  get_cluster().kill_node(NodeId(6));
  client->send_requests(
      {format_message("request_id: 1 operator_request <erase_account <player_id: 1>>")});
  run_for(990ms);
  EXPECT_EQ(client->get_received().replies_size(), 0);
  run_for(300ms);
  ASSERT_EQ(client->get_received().replies_size(), 1);
  EXPECT_REFUSED(client->get_received().replies(0), OUTCOME_UNKNOWN);
}

TEST_F(SizeLimitsTest, FieldsPerOperatorFrame) {
  // A RawClient sends no keepalives, so it connects only once its frame is encoded.
  const auto send_wide_request = [this](size_t field_count) {
    auto frame = format_message<v1::ClientFrame>("requests <request_id: 1>");
    auto& vessels =
        *frame.mutable_requests(0)->mutable_operator_request()->mutable_create_vessels();
    for (size_t count = 4; count < field_count; ++count) vessels.add_vessels();
    const std::string bytes = frame.SerializeAsString();
    v1::Login login = make_login(1);
    login.set_token(make_client_options(Identity::make_operator()).token);
    const auto client = open_raw_connection();
    EXPECT_TRUE(client->log_in(login).has_welcome());
    client->get_connection().send(bytes);
    EXPECT_TRUE(wait_until(
        [&] { return client->is_closed() || client->get_received().replies_size() > 0; }, 60s));
    return client->get_received();
  };
  const v1::ServerFrame at_limit = send_wide_request(kMaxOperatorFrameFields);
  ASSERT_EQ(at_limit.replies_size(), 1) << at_limit.disconnect().message();
  EXPECT_THAT(at_limit.replies(0).error().message(), HasSubstr("999996"));
  EXPECT_THAT(send_wide_request(kMaxOperatorFrameFields + 1).disconnect().message(),
              HasSubstr("1000000"));
}

TEST_F(SizeLimitsTest, ExportLargerThanAFrameArrivesInSmallPages) {
  EXPECT_GRANTED(call_operator("create_accounts <accounts <player_id: 1>>"));
  v1::CreateVessels request;
  while (request.vessels_size() < 4000) {
    v1::ImportedVessel& imported = *request.add_vessels();
    imported.set_owner_id(1);
    *imported.mutable_vessel()->mutable_state() = make_landed_state(0, std::string(1024, 'x'));
  }
  for (int index = 0; index < 4; ++index) EXPECT_GRANTED(get_operator().call_operator(request));

  std::set<uint64_t> exported_ids;
  auto page_request = format_message<v1::ExportAccount>("player_id: 1");
  do {
    const v1::OperatorResult page = get_operator().call_operator(page_request).value();
    EXPECT_LT(page.ByteSizeLong(), 512 << 10);
    EXPECT_EQ(page.has_account(), page_request.page_token().empty());
    for (const auto& record : page.vessels().vessels()) {
      EXPECT_TRUE(exported_ids.insert(record.version().vessel_id()).second);
    }
    page_request.set_page_token(page.next_page_token());
  } while (!page_request.page_token().empty());
  EXPECT_EQ(exported_ids.size(), 16'000);
  page_request.set_page_token("9999.0");
  EXPECT_REFUSED(get_operator().call_operator(page_request), INVALID_ARGUMENT);
}

TEST_F(LimitsTest, RatesAllowABurstOfTenSeconds) {
  options_.settings.set_max_updates_per_second(2);
  options_.settings.set_max_commands_per_second(2);
  options_.settings.set_max_reads_per_second(2);
  BlockingClient& player = create_player(1);
  const VesselId vessel = player.launch(make_station()).value();
  for (const char* kind : {"update", "set_offers", "get_vessel"}) {
    run_for(11s);
    v1::Request request = format_message("{} <vessel_id: {}>", kind, vessel);
    if (request.has_update()) {
      request.mutable_update()->set_stamp(player.get_stamp().value);
      *request.mutable_update()->mutable_state() = make_landed_state();
    }
    EXPECT_EQ(count_rate_limited(player.get_client(), request, 21), 1) << kind;
    run_for(1100ms);
    EXPECT_EQ(count_rate_limited(player.get_client(), request, 2), 0) << kind;
  }
}

TEST_F(SizeLimitsTest, RequestsAndFieldsPerFrame) {
  auto client = connect_raw_player(1);
  client->send_requests(std::vector(1024, format_message("request_id: 1 track <>")));
  EXPECT_TRUE(wait_until([&] { return client->get_received().replies_size() == 1024; }));
  client->send_requests(std::vector<v1::Request>(1025));
  EXPECT_THAT(client->wait_until_closed().message(), HasSubstr("max_pending_requests 1024"));

  const auto make_wide_request = [](size_t field_count) {
    return format_message("set_offers <{}>", repeat_text(field_count - 2, "offers <>"));
  };
  client = connect_raw_player(1);
  EXPECT_REFUSED(client->call(make_wide_request(kMaxPlayerFrameFields)), INVALID_ARGUMENT);
  client->send_requests({make_wide_request(kMaxPlayerFrameFields + 1)});
  EXPECT_EQ(client->wait_until_closed().code(), v1::LIMIT_EXCEEDED);
}

TEST_F(LimitsTest, FloodIsThrottledAndDelaysNobody) {
  BlockingClient& player = create_player(2);
  const auto flooder = connect_raw_player(1);
  const std::vector requests(500, format_message("request_id: 1 track <>"));
  for (int index = 0; index < 40; ++index) flooder->send_requests(requests);
  const UniverseTime start_time = player.get_time();
  EXPECT_GRANTED(player.launch(make_station()));
  EXPECT_LT(player.get_time() - start_time, 250ms);
  run_for(5s);
  // The burst of 5 s, and 5 s more, at 900 requests per second.
  EXPECT_NEAR(flooder->get_received().replies_size(), 9000, 600);
}

TEST_F(LimitsTest, ConnectionsPerNodeAndTimeToLogIn) {
  options_.node.gateway.max_connections = 2;
  const auto silent = open_raw_connection();
  const auto player = connect_raw_player(1);
  EXPECT_EQ(open_raw_connection()->wait_until_closed().code(), v1::OVERLOADED);
  run_for(9s);
  EXPECT_FALSE(silent->is_closed());
  player->send_requests({});
  run_for(1500ms);
  EXPECT_EQ(silent->get_received().disconnect().code(), v1::LOGIN_TIMED_OUT);
  EXPECT_FALSE(player->is_closed());
  EXPECT_TRUE(open_raw_connection()->log_in(make_login(2)).has_welcome());
}

TEST_F(LimitsTest, GatewayLoopsShareTheirConnectionLimits) {
  options_.gateway_loop_count = 3;
  options_.node.gateway.max_connections = 2;
  std::vector<std::unique_ptr<RawClient>> players;
  for (uint64_t player_id = 1; player_id <= 6; ++player_id) {
    // One site, which has one preferred loop.
    v1::Login login = make_login(player_id);
    *login.mutable_focus() = make_surface_focus();
    EXPECT_TRUE(players.emplace_back(open_raw_connection())->log_in(login).has_welcome());
  }
  EXPECT_EQ(open_raw_connection()->wait_until_closed().code(), v1::OVERLOADED);
}

TEST_F(LimitsTest, OverloadRefusesNewLoginsButNotReconnections) {
  const uint64_t login_id = connect_raw_player(1)->get_received().welcome().login_id();
  get_cluster().set_overloaded(true);
  v1::Login login = make_login(2);
  EXPECT_EQ(open_raw_connection()->log_in(login).disconnect().code(), v1::OVERLOADED);
  login.set_previous_login_id(login_id);
  EXPECT_FALSE(open_raw_connection()->log_in(login).has_welcome());
  login = make_login(1);
  login.set_previous_login_id(login_id);
  EXPECT_TRUE(open_raw_connection()->log_in(login).welcome().is_resumed());
}

TEST_F(LimitsTest, RetryHasOneEffectUntilTheEndOfRequestRetention) {
  options_.settings.set_request_retention_ms(30'000);
  const auto request = format_message("request_id: 1 send_chat <channel <name: 'a'> text: 'x'>");
  EXPECT_EQ(connect_raw_player(1)->call(request).chat().sequence(), 1);
  run_for(29s);
  EXPECT_EQ(connect_raw_player(1)->call(request).chat().sequence(), 1);
}

}  // namespace
}  // namespace subspace
