#include <gmock/gmock.h>

#include "shard/records/command.h"
#include "shard_link/link_frame.h"
#include "shard_link/subspace_directory.h"
#include "unit/shard/requests.h"
#include "unit/shard_link/fake_cluster.h"

namespace subspace {
namespace {

constexpr ShardId kShard{0};
constexpr SubspaceId kHome{1'000'000'000};

struct RecordingPlayer : PlayerListener {
  void on_login_granted(const v1::Welcome& message) override { welcome = message; }
  void on_login_ended(const v1::Error& error) override { end_code = error.code(); }
  void on_reply(CallId, const v1::Reply& reply) override {
    EXPECT_LE(std::max(reply.write().stamp(), reply.clock().time()), link->get_time().value);
    EXPECT_TRUE(replies.emplace(reply.request_id(), reply).second) << "a request has two replies";
  }
  void on_update_reply(const v1::Reply& reply, Duration) override { on_reply(CallId(), reply); }
  void on_clock_changed() override { ++clock_change_count; }
  void on_groups_changed() override { ++group_change_count; }

  CallId submit(v1::Request request) {
    request.set_request_id(++last_request_id);
    return link->submit(request);
  }

  void submit_update(const v1::Request& request, MonotonicTime now) {
    link->submit_update({++last_request_id, decode_update(request.update())}, now);
  }

  std::unique_ptr<PlayerLink> link;
  std::optional<v1::Welcome> welcome;
  std::optional<v1::ErrorCode> end_code;
  std::map<uint64_t, v1::Reply> replies;
  uint64_t last_request_id = 0;
  int clock_change_count = 0;
  int group_change_count = 0;
};

struct RecordingChannel : ChannelListener {
  void on_subscribed(uint64_t newest_sequence) override { record("subscribed", newest_sequence); }
  void on_chat_message(const v1::ChatMessage& message, bool is_broadcast) override {
    record(is_broadcast ? "broadcast" : "message", message.sequence());
  }
  void on_chat_redaction(const v1::ChatMessage& message) override {
    record("redaction", message.sequence());
  }
  void record(const char* kind, uint64_t sequence) {
    calls.push_back(fmt::format("{} {}", kind, sequence));
  }

  std::vector<std::string> calls;
};

struct RecordingDirectory : DirectoryListener {
  void on_population_changed(SubspaceId subspace, int64_t change) override {
    if ((population[subspace] += change) == 0) population.erase(subspace);
  }
  void on_events_changed(const EventsByName& all_events) override { events = all_events; }

  link::Population population;
  EventsByName events;
};

class ShardLinkTest : public testing::Test, protected FakeCluster {
 protected:
  explicit ShardLinkTest(uint64_t seed = 1)
      : FakeCluster(seed, {.floor_delay = 20s, .floor_interval = 2s}) {}
  ~ShardLinkTest() override {
    EXPECT_EQ(peer_hub.get_malformed_message_count(), expected_malformed_count_);
  }

  std::unique_ptr<RecordingPlayer> log_in(uint32_t node, uint64_t client_id = 1,
                                          uint64_t previous_login_id = 0) {
    auto player = std::make_unique<RecordingPlayer>();
    get_node(node).client.run_command(kShard, SetMedianCommand{kHome, ClusterTime() + kDay},
                                      [](const v1::Reply&) {});
    player->link =
        get_node(node).client.log_in({player_id_, client_id, previous_login_id, kHome}, *player);
    EXPECT_TRUE(simulation.run_until([&] { return player->welcome || player->end_code; }));
    return player;
  }

  v1::Reply run(RecordingPlayer& player, v1::Request request) {
    player.submit(std::move(request));
    EXPECT_TRUE(
        simulation.run_until([&] { return player.replies.contains(player.last_request_id); }));
    return player.replies[player.last_request_id];
  }

  VesselId launch(RecordingPlayer& player) {
    const v1::Request request =
        parse_text("launch < stamp: {} vessel < {} > >", player.link->get_time(), kLandedState);
    return VesselId(run(player, request).write().vessel_id());
  }

  // Calls a method of the client of node 1 and waits for its reply.
  v1::Reply call(auto method, const auto&... arguments) {
    std::optional<v1::Reply> result;
    std::invoke(method, get_node(1).client, arguments...,
                [&](const v1::Reply& reply) { result = reply; });
    simulation.run_until([&] { return result.has_value(); });
    return result.value();
  }

  v1::Reply run_operator(ShardId shard, const std::string& text) {
    return call(
        &ShardClient::run_operator_command, shard,
        OperatorCommand{
            1, ++last_operator_request_id_, {}, parse_text<v1::OperatorRequest>("{}", text)});
  }

  bool is_online() { return call(&ShardClient::read_player_clock, player_id_).clock().is_online(); }

  v1::Reply read_shard_status(ShardId shard) {
    return call([shard](ShardClient& client, ReplyCallback on_reply) {
      client.read_shard_status(shard, std::move(on_reply));
    });
  }

  int64_t read_floor(ShardId shard) {
    return read_shard_status(shard).operator_result().universe_status().cleanup_floor();
  }

  PlayerId player_id_ = find_player_on_shard(kShard, kShardCount);
  uint64_t last_operator_request_id_ = 0;
  uint64_t expected_malformed_count_ = 0;
};

TEST_F(ShardLinkTest, DeliversRepliesClockChangesAndGroups) {
  const auto player = log_in(1);
  EXPECT_FALSE(player->welcome->is_resumed());
  const VesselId vessel = launch(*player);
  EXPECT_EQ(run(*player, make_update(vessel, player->link->get_time(), 1)).write().sequence(), 2U);
  run(*player, parse_text("warp < rate: 10 >"));
  EXPECT_EQ(player->link->get_clock().rate, 10U);
  run_operator(kShard,
               fmt::format("change_account < player_id: {} add_group_ids: 4 >", player_id_));
  EXPECT_EQ(player->clock_change_count, 1);
  EXPECT_EQ(player->group_change_count, 1);
  EXPECT_EQ(get_node(3).observer.open_shard_count, 2);
  EXPECT_EQ(get_node(3).observer.version_count, 2U);

  EXPECT_FALSE(run(*player, parse_text("logout <>")).has_error());
  EXPECT_EQ(player->end_code, v1::LOGIN_REPLACED);
}

TEST_F(ShardLinkTest, OnlyGatewaysWithPlayersGetEveryLogTime) {
  const auto player = log_in(2);
  simulation.run_for(1s);
  std::set<ClusterTime> times_with_player;
  std::set<ClusterTime> times_without_player;
  for (int step = 0; step < 200; ++step) {
    simulation.run_for(5ms);
    times_with_player.insert(get_node(2).client.get_log_time(kShard));
    times_without_player.insert(get_node(3).client.get_log_time(kShard));
  }
  EXPECT_NEAR(times_with_player.size(), 50, 1);
  EXPECT_NEAR(times_without_player.size(), 4, 1);
  EXPECT_EQ(get_node(1).replicas[1].idle_interval, 100ms);
}

TEST_F(ShardLinkTest, LogTimesDoNotFollowTheEntriesOfOtherGateways) {
  const auto player = log_in(2);
  simulation.run_for(1s);
  std::set<ClusterTime> busy_times;
  std::set<ClusterTime> quiet_times;
  for (int step = 0; step < 250; ++step) {
    get_node(3).client.run_command(kShard, SetSettingsCommand{}, [](const v1::Reply&) {});
    simulation.run_for(4ms);
    busy_times.insert(get_node(3).client.get_log_time(kShard));
    quiet_times.insert(get_node(2).client.get_log_time(kShard));
  }
  EXPECT_GT(busy_times.size(), 120);
  EXPECT_GE(quiet_times.size(), 50);
  EXPECT_LE(quiet_times.size(), 72);
}

TEST_F(ShardLinkTest, ActivityExtendsOpenEndedWarp) {
  const auto player = log_in(2);
  run(*player, parse_text("warp < rate: 10 >"));
  for (int step = 0; step < 10; ++step) {
    simulation.run_for(3s);
    player->link->report_activity();
  }
  simulation.run_for(9s);
  EXPECT_TRUE(player->link->get_clock().is_warping(player->link->get_log_time()));
  simulation.run_for(2s);
  EXPECT_FALSE(player->link->get_clock().is_warping(player->link->get_log_time()));
}

TEST_F(ShardLinkTest, FencedLinkNeverCombinesItsClockWithLaterTime) {
  const auto old_login = log_in(2);
  run(*old_login, parse_text("warp < rate: 100000 >"));
  peer_hub.set_link_up(NodeId(1), NodeId(2), false);
  const auto new_login = log_in(3, 2);
  simulation.run_for(2s);
  EXPECT_GE(get_node(2).client.get_time_since_progress(kShard), 2s);
  peer_hub.set_link_up(NodeId(1), NodeId(2), true);
  simulation.run_for(1s);
  EXPECT_EQ(old_login->end_code, v1::LOGIN_REPLACED);
  EXPECT_LE(old_login->link->get_time(), new_login->link->get_time());
}

TEST_F(ShardLinkTest, StaleLeaderIsNotAttachedTo) {
  get_node(3).replicas[0].is_isolated = true;
  const auto player = log_in(2);
  const UniverseTime time = player->link->get_time();
  set_role(3, kShard, true);
  simulation.run_for(1s);
  EXPECT_FALSE(get_node(2).client.is_attached(kShard));
  EXPECT_GE(player->link->get_time(), time);
  move_leader(kShard, 1);
  EXPECT_NE(launch(*player), VesselId());
}

TEST_F(ShardLinkTest, ReleasedLoginEndsAfterTimeoutDespiteLeaderChange) {
  auto player = log_in(2);
  move_leader(kShard, 3);
  simulation.run_for(15s);
  const uint64_t login_id = player->welcome->login_id();
  player.reset();
  simulation.run_for(9s);
  player = log_in(1, 1, login_id);
  EXPECT_TRUE(player->welcome->is_resumed());
  player.reset();
  move_leader(kShard, 2);
  simulation.run_for(9s);
  EXPECT_TRUE(is_online());
  simulation.run_for(2s);
  EXPECT_FALSE(is_online());
}

TEST_F(ShardLinkTest, LoginEndsWhenItsGatewayIsUnreachableOrAsks) {
  auto player = log_in(2);
  peer_hub.set_link_up(NodeId(1), NodeId(2), false);
  simulation.run_for(11s);
  peer_hub.set_link_up(NodeId(1), NodeId(2), true);
  simulation.run_for(100ms);
  EXPECT_EQ(player->end_code, v1::LOGIN_TIMED_OUT);

  log_in(2)->link->end_login();
  simulation.run_for(100ms);
  EXPECT_FALSE(is_online());
}

TEST_F(ShardLinkTest, CallsTimeOutWithoutQuorumAndAreNotResentLater) {
  const auto player = log_in(2);
  get_node(1).replicas[0].is_isolated = true;
  EXPECT_EQ(run(*player, parse_text("warp < rate: 2 >")).error().code(), v1::OUTCOME_UNKNOWN);
  EXPECT_EQ(call(&ShardClient::read_account, player_id_).error().code(), v1::UNAVAILABLE);
  EXPECT_EQ(log_in(3, 2)->end_code, v1::UNAVAILABLE);
  player->link->abandon(player->submit(parse_text("warp < rate: 3 >")));
  move_leader(kShard, 2);
  simulation.run_for(1s);
  EXPECT_EQ(player->end_code, std::nullopt);
  EXPECT_EQ(player->clock_change_count, 0);
  EXPECT_EQ(player->replies.size(), 1U);
}

TEST_F(ShardLinkTest, QueryIsRetriedUntilBarrierPasses) {
  const auto player = log_in(2);
  get_node(1).replicas[0].is_isolated = true;
  simulation.schedule(1s, [&] { get_node(1).replicas[0].is_isolated = false; });
  EXPECT_TRUE(is_online());
  EXPECT_GE(simulation.get_time(), 1s);
}

TEST_F(ShardLinkTest, SubscriptionReportsGapAndMissedRedactions) {
  const auto channel = parse_text<v1::Channel>("name: 'lobby'");
  const ShardId shard = get_shard(get_slot(channel), kShardCount);
  player_id_ = find_player_on_shard(ShardId(1 - shard.value), kShardCount);
  const auto sender = log_in(1);
  const v1::Request message = parse_text("send_chat < channel < name: 'lobby' > text: 'a' >");
  RecordingChannel listener;
  get_node(2).client.subscribe(channel, listener);
  simulation.run_for(100ms);
  run(*sender, message);
  simulation.run_for(100ms);
  peer_hub.set_link_up(NodeId(1), NodeId(2), false);
  run(*sender, message);
  run_operator(shard, "redact_chat < channel < name: 'lobby' > sequence: 1 >");
  peer_hub.set_link_up(NodeId(1), NodeId(2), true);
  simulation.run_for(100ms);
  EXPECT_EQ(listener.calls,
            (std::vector<std::string>{"subscribed 0", "message 1", "subscribed 2", "redaction 1"}));

  run_operator(shard, fmt::format("erase_account < player_id: {} >", player_id_));
  simulation.run_for(100ms);
  EXPECT_EQ(listener.calls.back(), "redaction 2");
  get_node(2).client.unsubscribe(channel);
  run(*sender, message);
  EXPECT_EQ(call(&ShardClient::read_chat, parse_text<v1::ReadChat>("channel < name: 'lobby' >"))
                .chat()
                .messages_size(),
            3);
  EXPECT_EQ(listener.calls.back(), "redaction 2");
}

TEST_F(ShardLinkTest, ChannelIsABroadcastWithARateLimitWhileAllGatewaysTogetherHaveManyReaders) {
  const auto channel = parse_text<v1::Channel>("name: 'lobby'");
  const auto message = parse_text("send_chat < channel < name: 'lobby' > text: 'hello' >");
  const auto sender = log_in(1);
  const auto count_accepted = [&](int message_count) {
    simulation.run_for(1s);
    sender->replies.clear();
    for (int index = 0; index < message_count; ++index) sender->submit(message);
    simulation.run_for(1s);
    EXPECT_EQ(std::ssize(sender->replies), message_count);
    return std::ranges::count_if(sender->replies, [](const auto& entry) {
      const v1::Reply& reply = entry.second;
      if (!reply.has_error()) return true;
      EXPECT_EQ(reply.error().code(), v1::RATE_LIMITED);
      EXPECT_THAT(reply.error().retry_after_ms(), testing::AllOf(testing::Gt(0), testing::Le(200)));
      return false;
    });
  };
  RecordingChannel listener;
  RecordingChannel other_listener;
  get_node(2).client.subscribe(channel, listener);
  get_node(2).client.set_reader_count(channel, 4000);
  EXPECT_EQ(count_accepted(40), 40);
  EXPECT_EQ(listener.calls.back(), "message 40");

  get_node(3).client.subscribe(channel, other_listener);
  get_node(3).client.set_reader_count(channel, 4000);
  EXPECT_EQ(count_accepted(40), 25);
  EXPECT_EQ(listener.calls.back(), "broadcast 65");
  // The next leader learns the counts anew, and the burst has been refilled for 2 s.
  move_leader(get_shard(get_slot(channel), get_node(2).client.get_shard_count()), 3);
  EXPECT_THAT(count_accepted(40), testing::AllOf(testing::Ge(10), testing::Lt(20)));

  get_node(3).client.unsubscribe(channel);
  EXPECT_EQ(count_accepted(40), 40);
  EXPECT_THAT(listener.calls.back(), testing::StartsWith("message"));
}

TEST_F(ShardLinkTest, RateLimitEndsAlthoughNoGatewayReportsTheLossOfItsReaders) {
  const auto channel = parse_text<v1::Channel>("name: 'lobby'");
  const auto message = parse_text("send_chat < channel < name: 'lobby' > text: 'hello' >");
  const ShardId shard = get_shard(get_slot(channel), get_node(2).client.get_shard_count());
  const auto sender = log_in(1);
  RecordingChannel listener;
  get_node(2).client.subscribe(channel, listener);
  get_node(2).client.set_reader_count(channel, 8000);
  simulation.run_for(1s);
  EXPECT_FALSE(run(*sender, message).has_error());
  simulation.run_for(1s);
  EXPECT_EQ(listener.calls.back(), "broadcast 1");

  // The former leader no longer handles the report, and the next one gets no subscription.
  move_leader(shard, 3);
  get_node(2).client.unsubscribe(channel);
  simulation.run_for(1s);
  EXPECT_FALSE(run(*sender, message).has_error());
  simulation.run_for(1s);
  sender->replies.clear();
  for (int index = 0; index < 40; ++index) sender->submit(message);
  simulation.run_for(1s);
  EXPECT_EQ(sender->replies.size(), 40);
  for (const auto& [request_id, reply] : sender->replies) EXPECT_FALSE(reply.has_error());
}

TEST_F(ShardLinkTest, DirectoryCountsPlayersOutsideWarpsAcrossFailover) {
  RecordingDirectory directory;
  get_node(3).client.set_directory_listener(&directory);
  const auto player = log_in(2);
  run_operator(kShard, "set_event < name: 'race' subspace_id: 5 >");
  simulation.run_for(300ms);
  EXPECT_EQ(directory.population, (link::Population{{kHome, 1}}));
  EXPECT_EQ(directory.events.at("race").subspace, SubspaceId(5));

  const v1::Reply warp =
      run(*player, parse_text("warp < rate: 10 stop_time: {} >", player->link->get_time() + 10s));
  simulation.run_for(500ms);
  EXPECT_TRUE(directory.population.empty());
  simulation.run_for(1s);
  move_leader(kShard, 2);
  simulation.run_for(1s);
  EXPECT_EQ(directory.population, (link::Population{{SubspaceId(warp.clock().subspace_id()), 1}}));
}

TEST_F(ShardLinkTest, SubspacesLeftBeforeTheNextReportStaySyncTargetsForTheRetention) {
  SubspaceDirectory directory(get_node(3).machine.get_loop(), 60s);
  get_node(3).client.set_directory_listener(&directory);
  simulation.run_for(1010ms);
  const auto player = log_in(2);
  const v1::Reply warp =
      run(*player, parse_text("warp < rate: 1000 stop_time: {} >", player->link->get_time() + 10s));
  simulation.run_for(20ms);
  run(*player, parse_text("logout <>"));
  ASSERT_LT(simulation.get_time(), 1250ms);

  simulation.run_for(59s);
  EXPECT_TRUE(directory.contains(kHome));
  EXPECT_TRUE(directory.contains(SubspaceId(warp.clock().subspace_id())));
  EXPECT_EQ(directory.get_populated_count(), 0);
  simulation.run_for(3s);
  EXPECT_EQ(directory.find_latest(), std::nullopt);
}

TEST_F(ShardLinkTest, LeftSubspacesStaySyncTargetsAcrossALeaderChange) {
  SubspaceDirectory directory(get_node(3).machine.get_loop(), 60s);
  get_node(3).client.set_directory_listener(&directory);
  simulation.run_for(1010ms);
  const auto player = log_in(2);
  run(*player, parse_text("logout <>"));
  ASSERT_LT(simulation.get_time(), 1250ms);
  move_leader(kShard, 2);
  simulation.run_for(30s);
  EXPECT_TRUE(directory.contains(kHome));

  // A later attachment does not restart the retention.
  move_leader(kShard, 1);
  simulation.run_for(29s);
  EXPECT_TRUE(directory.contains(kHome));
  simulation.run_for(3s);
  EXPECT_FALSE(directory.contains(kHome));
}

TEST_F(ShardLinkTest, FloorFollowsEarliestAccountAfterDelayAndNeedsEveryShard) {
  simulation.run_for(30s);
  const auto player = log_in(1);
  simulation.run_for(19s);
  EXPECT_EQ(read_floor(ShardId(1)), 0);
  simulation.run_for(6s);
  EXPECT_GT(read_floor(ShardId(1)), kHome.value);
  EXPECT_LE(read_floor(ShardId(1)), (player->link->get_time() - 20s).value);

  get_node(1).replicas[1].is_isolated = true;
  simulation.run_for(1s);
  const int64_t floor = read_floor(kShard);
  simulation.run_for(30s);
  EXPECT_EQ(read_floor(kShard), floor);
}

TEST_F(ShardLinkTest, MalformedPeerMessagesResetOnlyTheLink) {
  const auto player = log_in(2);
  for (const Service service : {Service::kShardServer, Service::kShardClient, Service::kMailbox}) {
    for (const char* message : {"", "\x04", "\x05\x01\x01\x01"}) {
      get_node(2).network.send_bytes(NodeId(1), service, message);
      simulation.run_for(100ms);
      ++expected_malformed_count_;
    }
  }
  EXPECT_NE(launch(*player), VesselId());
}

TEST_F(ShardLinkTest, UndecodableCommandNeverEntersTheLog) {
  const auto player = log_in(2);
  for (const std::string& command :
       {encode_command({}, KeepaliveCommand{}, 5), encode_command({}, KeepaliveCommand{}) + "x"}) {
    link::FrameWriter writer(get_node(3).network, NodeId(1), Service::kShardServer,
                             {kShard, 77, 1});
    writer.append_gateway_message(link::Attach{});
    writer.append_gateway_message(link::Propose{command});
    writer.send_frame();
    ++expected_malformed_count_;
    simulation.run_for(100ms);
  }
  EXPECT_NE(launch(*player), VesselId());
}

class ShardLinkFaultTest : public ShardLinkTest, public testing::WithParamInterface<int> {
 protected:
  ShardLinkFaultTest() : ShardLinkTest(GetParam()) {}

  void inject_random_fault() {
    SeededRandom& random = simulation.get_random();
    const auto node = static_cast<uint32_t>(1 + random.generate_below(3));
    const ShardId shard(random.generate_below(kShardCount));
    const uint64_t choice = random.generate_below(3);
    if (choice == 0) {
      move_leader(shard, node);
    } else if (choice == 1) {
      peer_hub.reset_link(NodeId(node), NodeId(node % 3 + 1));
    } else {
      FakeReplica& replica = get_node(node).replicas[shard.value];
      replica.is_log_full = true;
      simulation.schedule(random.generate_duration({1ms, 300ms}),
                          [&] { replica.is_log_full = false; });
    }
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, ShardLinkFaultTest, testing::Range(1, 11));

TEST_P(ShardLinkFaultTest, PayloadsSurviveSeparationsAndFailovers) {
  const auto player = log_in(2);
  const VesselId vessel = launch(*player);
  std::string payload(256, 'a');
  for (uint64_t round = 1; round <= 300; ++round) {
    const UniverseTime time = player->link->get_time();
    if (round % 70 == 0) {
      player->submit(parse_text("separate < vessel_id: {0} stamp: {1} {2} part < {2} > >", vessel,
                                time, kLandedState));
    }
    ++payload[simulation.get_random().generate_below(payload.size() / 2)];
    v1::Request update = make_update(vessel, time, round);
    update.mutable_update()->mutable_state()->set_payload(payload);
    player->submit_update(update, get_node(2).machine.get_loop().get_time());
    simulation.run_for(simulation.get_random().generate_duration({0ms, 8ms}));
    if (simulation.get_random().generate_bool(0.03)) inject_random_fault();
  }
  const v1::Reply stale =
      run(*player, parse_text("remove < vessel_id: {} expected_sequence: 1 >", vessel));
  EXPECT_EQ(stale.error().current_version().sequence(), 305U);
  EXPECT_EQ(stale.error().current_version().state().payload(), payload);
}

TEST_P(ShardLinkFaultTest, RequestsTakeEffectOnceAndInOrder) {
  constexpr uint64_t kRoundCount = 300;
  const PlayerId recipient = find_player_on_shard(ShardId(1), kShardCount);
  run_operator(ShardId(1),
               fmt::format("create_accounts < accounts < player_id: {} time: 0 > >", recipient));
  const auto player = log_in(2);
  const VesselId vessel = launch(*player);
  UniverseTime time;
  for (uint64_t round = 1; round <= kRoundCount; ++round) {
    ASSERT_GE(player->link->get_time(), time);
    time = player->link->get_time();
    v1::Request update = make_update(vessel, time, round);
    update.mutable_update()->set_expected_sequence(round);
    player->submit_update(update, get_node(2).machine.get_loop().get_time());
    player->submit(parse_text("send_chat < channel < player_id: {} > text: 'a' >", recipient));
    simulation.run_for(simulation.get_random().generate_duration({0ms, 8ms}));
    if (simulation.get_random().generate_bool(0.1)) inject_random_fault();
  }
  ASSERT_TRUE(
      simulation.run_until([&] { return player->replies.size() == 1 + 2 * kRoundCount; }, 3s));
  for (uint64_t round = 1; round <= kRoundCount; ++round) {
    ASSERT_TRUE(player->replies[2 * round].has_write()) << player->replies[2 * round].DebugString();
    ASSERT_EQ(player->replies[2 * round + 1].chat().sequence(), round);
  }
  simulation.run_for(2s);
  EXPECT_EQ(get_node(3).observer.version_count, 1 + kRoundCount);
  for (const ShardId shard : {ShardId(0), ShardId(1)}) {
    const v1::Reply reply = read_shard_status(shard);
    ASSERT_FALSE(reply.has_error());
    EXPECT_EQ(reply.operator_result().universe_status().unconfirmed_message_count(), 0U);
  }
}

}  // namespace
}  // namespace subspace
