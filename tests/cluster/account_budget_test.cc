#include <functional>

#include "simulated_fixture.h"

namespace subspace {
namespace {

class AccountBudgetTest : public SimulatedClusterTest {
 protected:
  // Each call logs player 1 in anew, at the next node.
  BlockingClient& reconnect_player() {
    ClientOptions options = make_client_options({PlayerId(1)});
    options.addresses = {options.addresses[login_count_++ % options.addresses.size()]};
    options.follows_redirects = false;
    BlockingClient& player = create_client(std::move(options));
    player.log_in().value();
    return player;
  }

  static v1::NewVessel make_craft(size_t definition_bytes) {
    v1::NewVessel vessel = make_landed_vessel();
    vessel.set_definition(std::string(definition_bytes, 'x'));
    return vessel;
  }

  // Repeats `attempt` for `duration`, and returns how often it succeeded.
  int count_successes(Duration duration, const std::function<bool()>& attempt) {
    const EventLoop& loop = get_runtime().loop;
    int count = 0;
    for (const MonotonicTime end = loop.get_time() + duration; loop.get_time() < end;) {
      count += attempt();
      run_for(10ms);
    }
    return count;
  }

  uint64_t count_cpu_throttles() {
    uint64_t count = 0;
    for (const NodeId node : get_cluster().list_nodes()) {
      const Gateway& gateway = get_cluster().find_node(node)->find_gateway_services()->gateway;
      count += gateway.get_context().statistics.throttle_counts[kCpuBudget];
    }
    return count;
  }

  uint64_t get_log_bytes() {
    return get_cluster()
        .find_node(NodeId(1))
        ->find_data_services()
        ->replicas->get_counters()
        .log_bytes;
  }

 private:
  size_t login_count_ = 0;
};

TEST_F(AccountBudgetTest, StorageOutlastsLoginsAndRestartsAndRefills) {
  options_.settings.set_max_stored_bytes_per_hour(1'600'000);
  for (int login = 0; login < 4; ++login) {
    BlockingClient& player = reconnect_player();
    for (int count = 0; count < 4; ++count) EXPECT_GRANTED(player.launch(make_craft(100'000)));
  }
  for (const NodeId node : get_cluster().list_nodes()) {
    SUBSPACE_ASSERT_OK(get_cluster().restart_node(node));
  }
  SUBSPACE_ASSERT_OK(get_cluster().wait_until_ready());
  BlockingClient& player = reconnect_player();
  const uint64_t log_bytes = get_log_bytes();
  const v1::Error error = player.launch(make_craft(100'000)).error();
  EXPECT_TRUE(has_error_code(error, v1::RATE_LIMITED));
  EXPECT_THAT(error.message(), testing::HasSubstr("max_stored_bytes_per_hour 1600000"));
  EXPECT_LT(get_log_bytes() - log_bytes, 100'000);
  EXPECT_GRANTED(player.warp_to(get_day_start(1)));

  EXPECT_NEAR(error.retry_after_ms(), 112'000, 5000);
  run_for(Milliseconds(error.retry_after_ms()));
  EXPECT_GRANTED(player.launch(make_craft(100'000)));
  EXPECT_REFUSED(player.send_chat(make_channel("a"), "text"), RATE_LIMITED);
}

TEST_F(AccountBudgetTest, RetryOfAStoredRequestIsNotRefused) {
  options_.settings.set_max_stored_bytes_per_hour(1000);
  v1::Request request = format_message("request_id: 1 send_chat <channel <name: 'a'> text: '{}'>",
                                       std::string(2000, 'x'));
  EXPECT_EQ(connect_raw_player(1)->call(request).chat().sequence(), 1);
  EXPECT_EQ(connect_raw_player(1)->call(request).chat().sequence(), 1);
  request.set_request_id(2);
  EXPECT_REFUSED(connect_raw_player(1)->call(request), RATE_LIMITED);
}

TEST_F(AccountBudgetTest, NewPublicChannelCostsStorage) {
  options_.settings.set_max_stored_bytes_per_hour(620 << 10);
  BlockingClient& player = reconnect_player();
  for (int count = 0; count < 100; ++count) {
    EXPECT_GRANTED(player.send_chat(make_channel(std::to_string(count % 9)), "text"));
  }
  EXPECT_GRANTED(player.send_chat(make_channel("tenth"), "text"));
  EXPECT_REFUSED(player.send_chat(make_channel("eleventh"), "text"), RATE_LIMITED);
}

TEST_F(AccountBudgetTest, PublicChannelsHaveALimit) {
  options_.settings.set_shard_count(1);
  options_.settings.set_max_public_channels(2);
  BlockingClient& player = create_player(1);
  EXPECT_GRANTED(player.send_chat(parse_message<v1::Channel>("player_id: 1"), "text"));
  for (const char* name : {"a", "b", "a"})
    EXPECT_GRANTED(player.send_chat(make_channel(name), "x"));
  const v1::Error error = player.send_chat(make_channel("c"), "text").error();
  EXPECT_TRUE(has_error_code(error, v1::LIMIT_EXCEEDED));
  EXPECT_THAT(error.message(), testing::HasSubstr("max_public_channels 2"));
  EXPECT_GRANTED(call_operator("configure_channel <channel <name: 'c'>>"));
  EXPECT_GRANTED(player.send_chat(make_channel("c"), "text"));
}

// Each download costs about 1 ms, of which 2 a second are granted, after a burst of 60.
TEST_F(AccountBudgetTest, DownloadsSlowDownAndReconnectingDoesNotHelp) {
  options_.settings.set_max_cpu_us_per_second(2000);
  const VesselId vessel = import_vessels({make_craft(300'000)})[0];
  BlockingClient* player = &reconnect_player();
  const auto download = [&] { return player->get_definition(vessel).value().content().size() > 0; };
  EXPECT_NEAR(count_successes(10s, download), 80, 5);
  EXPECT_GRANTED(player->set_focus(vessel));
  EXPECT_GRANTED(player->get_vessel(vessel));

  int download_count = 0;
  for (int login = 0; login < 5; ++login) {
    player = &reconnect_player();
    download_count += count_successes(2s, download);
  }
  EXPECT_LE(download_count, 20);
  player = &create_player(2);
  EXPECT_GT(count_successes(2s, download), 25);
}

TEST_F(AccountBudgetTest, ReadThatWouldWaitPastTheRequestTimeoutIsRefused) {
  options_.settings.set_max_cpu_us_per_second(100);
  const auto client = connect_raw_player(1);
  client->send_requests(std::vector(50, format_message("request_id: 1 list_vessels <body_id: 4>")));
  ASSERT_TRUE(wait_until([&] { return client->get_received().replies_size() == 50; }, 10s));
  EXPECT_GRANTED(client->get_received().replies(0));
  EXPECT_REFUSED(client->get_received().replies(49), RATE_LIMITED);
  EXPECT_THAT(client->get_received().replies(49).error().message(),
              testing::HasSubstr("max_cpu_us_per_second 100"));
}

// Each read of the backlog costs 1 ms, and other reads are refused at 37.5 ms.
TEST_F(AccountBudgetTest, AbandonedBacklogReadsAreCharged) {
  options_.settings.set_max_cpu_us_per_second(1000);
  for (int count = 0; count < 100; ++count)
    EXPECT_GRANTED(call_operator("announce <channel <name: 'a'> text: 'x'>"));
  BlockingClient& player = reconnect_player();
  for (int count = 0; count < 50; ++count) {
    EXPECT_GRANTED(player.join_channel(make_channel("a"), 0));
    EXPECT_GRANTED(player.leave_channel(make_channel("a")));
  }
  EXPECT_GT(count_cpu_throttles(), 0);
}

// It costs 10 ms, and a login waits from 6 ms on.
TEST_F(AccountBudgetTest, AbandonedPageReadIsCharged) {
  options_.gateway_node_count = 1;
  options_.settings.set_max_cpu_us_per_second(100);
  Client& client = connect_to_node({PlayerId(1)}, 3).get_client();
  run_for(1s);
  simulation_.get_network().partition({"node1", "node2", "node3"}, {"node4"});
  client.send(format_message("list_vessels <body_id: 4>"));
  run_for(50ms);
  client.close();
  run_for(50ms);
  simulation_.get_network().heal(/*reset_probability=*/0);
  run_for(1s);
  create_client(make_client_options({PlayerId(1)}));
  run_for(1s);
  EXPECT_GT(count_cpu_throttles(), 0);
}

TEST_F(AccountBudgetTest, LandingCostsByTheSizeOfItsScene) {
  options_.settings.set_max_cpu_us_per_second(4000);
  import_vessels(std::vector(1000, make_landed_vessel()));
  BlockingClient& in_crowd = create_player(1);
  BlockingClient& alone = create_player(2);
  v1::Focus antipode = make_surface_focus();
  antipode.mutable_surface_point()->set_x_mm(-antipode.surface_point().x_mm());
  EXPECT_LT(count_successes(8s, [&] { return in_crowd.set_focus(make_surface_focus()).ok(); }), 50);
  EXPECT_GT(count_successes(8s, [&] { return alone.set_focus(antipode).ok(); }), 100);
}

TEST_F(AccountBudgetTest, StaleOutcomeHoldsNoVersionButItsRetryHasOne) {
  const auto client = connect_raw_player(1);
  v1::Request launch =
      format_message("request_id: 1 launch <stamp: {}>", client->get_received().universe_time());
  *launch.mutable_launch()->mutable_vessel()->mutable_state() =
      make_landed_state(0, std::string(1024, 'x'));
  v1::Request request = format_message("remove <vessel_id: {} expected_sequence: 9>",
                                       client->call(launch).write().vessel_id());
  for (uint64_t id = 2; id < 102; ++id) {
    request.set_request_id(id);
    const v1::Reply first_reply = client->call(request);
    EXPECT_EQ(first_reply.error().current_version().state().payload().size(), 1024);
    EXPECT_EQ(client->call(request).DebugString(), first_reply.DebugString());
  }

  bool is_checkpointed = false;
  get_cluster().find_node(NodeId(1))->find_data_services()->replicas->checkpoint_groups(
      [&] { is_checkpointed = true; });
  ASSERT_TRUE(wait_until([&] { return is_checkpointed; }));
  size_t state_bytes = 0;
  const auto cursor = get_cluster().get_machine(NodeId(1)).get_store().create_cursor(Table::kState);
  for (cursor->seek_at_or_after(""); cursor->is_valid(); cursor->move_next()) {
    state_bytes += cursor->get_value().size();
  }
  EXPECT_GT(state_bytes, 100 * 50);
  EXPECT_LT(state_bytes, 100 * 200);
}

TEST_F(AccountBudgetTest, ChatPageOfSeveralReadsHasNoGap) {
  BlockingClient& player = create_player(1);
  for (int count = 0; count < 250; ++count)
    EXPECT_GRANTED(player.send_chat(make_channel("a"), "x"));
  for (const auto& [limit, expected_count] : {std::pair(0, 240), {200, 200}, {201, 201}}) {
    const v1::ChatResult page = player.read_chat(make_channel("a"), 10, limit).value();
    EXPECT_EQ(page.sequence(), 250);
    EXPECT_EQ(page.messages_size(), expected_count);
    for (uint64_t sequence = 11; const v1::ChatMessage& message : page.messages()) {
      EXPECT_EQ(message.sequence(), sequence++);
    }
  }
}

TEST_F(AccountBudgetTest, GatewayHoldsNoMessagesOfAChannelThatHasGoneIdle) {
  options_.data_node_count = 1;
  BlockingClient& player = create_player(1);
  EXPECT_GRANTED(player.join_channel(make_channel("a")));
  EXPECT_GRANTED(player.send_chat(make_channel("a"), "text"));
  EXPECT_GRANTED(player.receive_chat());
  const Gateway& gateway = get_cluster().find_node(NodeId(1))->find_gateway_services()->gateway;
  EXPECT_EQ(gateway.get_context().chat.count_held_messages(), 1);
  run_for(8s);
  EXPECT_EQ(gateway.get_context().chat.count_held_messages(), 0);
}

}  // namespace
}  // namespace subspace
