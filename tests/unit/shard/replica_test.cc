#include "shard/operator/shard_status.h"
#include "unit/shard/test_universe.h"

namespace subspace {
namespace {

using namespace std::string_view_literals;

using FormatTest = TestUniverse;
using MailboxTest = TestUniverse;

TEST_F(FormatTest, UpdateCommandHasDocumentedLayout) {
  const Motion motion{UniverseTime(-1), {1, 2, 3}, {4, 5, 6}, {7, 8, 9}, BodyId(4), true};
  const std::string encoded = encode_command(
      {1, 2}, UpdateCommand{PlayerId(3), 4, 5, true, {VesselId(300), 7, 8, motion, 9, "xy"}});
  EXPECT_EQ(encoded,
            "\x04\x01\0\0\0\0\0\0\0\x02\0\0\0\0\0\0\0"
            "\x00\x00\x10\x00\x00\x00\x00\x00\x00\x03\x04\x05\x01\x2c\x01\x07\x08"
            "\xff\x01\x02\x03\x04\x05\x06\x07\x08\x09\x04\x01\x09\x02xy"sv);
  for (size_t size = 0; size <= encoded.size(); ++size) {
    Origin origin;
    Command command;
    EXPECT_EQ(decode_command({encoded.data(), size}, origin, command), size == encoded.size());
  }
}

TEST_F(FormatTest, UpdateCommandKeepsIntegersOfEveryWidth) {
  for (int shift = 0; shift < 64; ++shift) {
    const int64_t lowest = INT64_MIN >> shift;
    const uint64_t highest = UINT64_MAX >> shift;
    const Motion motion{UniverseTime(~lowest),
                        {lowest, ~lowest, lowest / 3},
                        {lowest, lowest, lowest},
                        {INT32_MIN, INT32_MAX, -129}};
    const UpdateCommand expected{PlayerId(highest),
                                 highest,
                                 highest / 3,
                                 false,
                                 {VesselId(highest), highest, highest, motion, highest, "payload"}};
    const std::string encoded = encode_command({highest, 2}, expected);
    Origin origin;
    Command command;
    ASSERT_TRUE(decode_command(encoded, origin, command));
    EXPECT_EQ(encode_record(origin, std::get<UpdateCommand>(command)),
              encode_record(Origin{highest, 2}, expected));
  }
}

TEST_F(FormatTest, UnknownVersionAndMalformedRecordAreRefused) {
  KeyValueStore& store = get_replica(ShardId(0)).get_store();
  const auto load_with_record = [&](std::string_view key, std::string value) {
    WriteBatch batch;
    batch.put(Table::kState, make_shard_prefix(ShardId(0)).append(key), std::move(value));
    EXPECT_TRUE(store.write(batch).ok());
    return Shard::load(ShardId(0), settings_, SolarSystem::get_built_in(),
                       make_history_options(settings_), store)
        .status();
  };
  EXPECT_EQ(load_with_record("\x01\x01", "x").code(), absl::StatusCode::kDataLoss);
  EXPECT_EQ(load_with_record("\x00"sv, "\x05").message(),
            "shard 0 is stored in format version 5; this program reads versions 1 to 4");
}

TEST_F(FormatTest, LocksOfVersion3GetTheirModes) {
  const std::map<LockMode, LockTable::Lock> locks{
      {LockMode::kExclusive, {.address = {PlayerId(1), 7}}},
      {LockMode::kShared, {.holder_count = 2}},
      {LockMode::kOrdering, {.queued_requests = {{}}}}};
  const auto get_vessel = [](LockMode mode) { return VesselId(static_cast<uint64_t>(mode)); };
  const std::string prefix = make_shard_prefix(ShardId(0));
  WriteBatch batch;
  batch.put(Table::kState, prefix + encode_record(RecordKind::kFormatVersion), "\x03");
  for (const auto& [mode, lock] : locks) {
    std::string value;
    append_record(value, lock, 3);
    batch.put(Table::kState, prefix + encode_record(RecordKind::kLock, get_vessel(mode)), value);
  }
  KeyValueStore& store = get_replica(ShardId(0)).get_store();
  ASSERT_TRUE(store.write(batch).ok());
  const auto shard = Shard::load(ShardId(0), settings_, SolarSystem::get_built_in(),
                                 make_history_options(settings_), store);
  ASSERT_TRUE(shard.ok());
  for (const auto& [mode, lock] : locks)
    EXPECT_EQ((*shard)->get_locks().find_lock(get_vessel(mode))->mode, mode);
}

TEST_F(FormatTest, UndecodableCommandFailsItsEntry) {
  const auto apply_command = [&](std::string_view command) {
    return get_shard(ShardId(0)).apply_entry(now_, {&command, 1});
  };
  EXPECT_EQ(apply_command(encode_command({}, KeepaliveCommand{}, 5)).message(),
            "a command is in format version 5; this program reads versions 1 to 4");
  EXPECT_EQ(apply_command(encode_command({}, KeepaliveCommand{}) + "x").message(),
            "a command of 21 bytes is malformed");
}

struct ExtendedRecord {
  uint64_t old_field = 0;
  FieldsSince<2> since_version_2;
  uint64_t new_field = 7;
};

TEST_F(FormatTest, AddedFieldIsAbsentFromOlderVersions) {
  const std::vector<ExtendedRecord> records{{.old_field = 1, .new_field = 2}, {.old_field = 3}};
  for (const uint8_t version : {1, 2}) {
    std::string encoded;
    append_record(encoded, records, version);
    EXPECT_EQ(encoded, version == 1 ? "\2\1\3" : "\2\1\2\3\7");
    std::vector<ExtendedRecord> decoded;
    ASSERT_TRUE(decode_versioned_record(encoded, version, decoded));
    EXPECT_EQ(decoded[0].new_field, version == 1 ? 7U : 2U);
    EXPECT_EQ(decoded[1].old_field, 3U);
  }
}

TEST_F(FormatTest, RulesFollowTheNewestCommandAcrossCheckpoints) {
  for (const uint8_t version : {1, 2, 3, 4}) {
    command_version_ = version;
    add_player(0);
    reload_all();
    advance_time(1ms);
    EXPECT_EQ(get_shard(ShardId(0)).get_context().rules.version, version);
  }
}

TEST_F(MailboxTest, DeliversMessagesThatAnOlderVersionSent) {
  command_version_ = 1;
  TestPlayer owner = add_player(0);
  TestPlayer actor = add_player(1);
  const VesselId host = launch(owner, fmt::format("port_count: 1 {}", kOpenAccess));
  const uint64_t call_number =
      submit(actor, parse_text("dock < visitor_id: {} host_id: {} >", launch(actor), host));
  reload_all();
  command_version_ = kShardFormatVersion;
  deliver_all();
  EXPECT_EQ(get_code(call_number), kAccepted);
}

TEST_F(MailboxTest, AppliesEachMessageOnceInOrderAndNotBeforeItWasSent) {
  TestPlayer sender = add_player(0);
  const TestPlayer recipient = add_player(1);
  for (const char* text : {"a", "b"}) {
    submit(sender,
           parse_text("send_chat < channel < player_id: {} > text: '{}' >", recipient.id, text));
  }
  const Mailboxes& mailboxes = get_shard(sender.shard).get_mailboxes();
  apply(recipient.shard, mailboxes.make_delivery(recipient.shard, 2, 1));
  DeliveryCommand early = mailboxes.make_delivery(recipient.shard, 1, 1);
  early.send_time = now_ + 1ms;
  apply(recipient.shard, early);
  EXPECT_TRUE(chat_messages_.empty());

  apply(recipient.shard, mailboxes.make_delivery(recipient.shard, 1, 1));
  deliver(sender.shard, recipient.shard);
  deliver(sender.shard, recipient.shard);
  ASSERT_EQ(chat_messages_.size(), 2U);
  EXPECT_EQ(chat_messages_[1].text(), "b");
  deliver(recipient.shard, sender.shard);
  EXPECT_EQ(mailboxes.count_unconfirmed_messages(), 0U);
}

TEST_F(MailboxTest, FullOutboxRefusesNewRequests) {
  TestPlayer owner = add_player(0);
  TestPlayer actor = add_player(1);
  const v1::Request small =
      parse_text("change_definition < vessel_id: {} >", launch(owner, kOpenAccess));
  v1::Request large = small;
  large.mutable_change_definition()->set_definition(
      std::string(v1::Settings().max_outbox_bytes() / 8, 'x'));
  for (int index = 0; index < 8; ++index) ASSERT_FALSE(replies_.contains(submit(actor, large)));
  EXPECT_EQ(run(actor, small).error().code(), v1::UNAVAILABLE);
  EXPECT_EQ(run(actor, small).error().code(), kAccepted);
}

// Random requests, retries, logins, deliveries, checkpoints and reloads. The parameter is the seed.
class RandomTrafficTest : public TestUniverse, public testing::WithParamInterface<int> {
 protected:
  static constexpr std::string_view kOffer =
      "offer_id: 1 gives < good_id: 1 quantity: 7 > takes < good_id: 2 quantity: 5 >";
  static constexpr uint64_t kInitialQuantity = 50;
  static constexpr size_t kPlayerCount = 9;

  struct Attempt {
    size_t player_index = 0;
    uint64_t client_id = 0;
    v1::Request request;
    uint64_t call_number = 0;
  };

  RandomTrafficTest() {
    for (size_t index = 0; index < kPlayerCount; ++index) {
      TestPlayer& player = players_.emplace_back(add_player(index % kShardCount));
      vessels_.push_back(launch(
          player,
          fmt::format("{0} kind: VESSEL_KIND_STATION port_count: 2 offers < {1} is_standing: true "
                      "> cargo < good_id: 1 quantity: {2} > cargo < good_id: 2 quantity: {2} >",
                      kOpenAccess, kOffer, kInitialQuantity)));
    }
  }

  v1::Request make_random_request(TestPlayer& player) {
    const size_t index = random_.generate_below(kPlayerCount);
    const VesselId vessel = vessels_[index];
    const VesselId other =
        vessels_[(index + 1 + random_.generate_below(kPlayerCount - 1)) % kPlayerCount];
    const VesselId host = find_head(vessel)->attributes->get_host();
    const UniverseTime time = get_time(player);
    switch (random_.generate_below(16)) {
      case 0:
        return parse_text("take_control < vessel_id: {} >", vessel);
      case 1:
        return parse_text("release_control < vessel_id: {} >", vessel);
      case 2:
        return make_update(vessel, time, ++player.last_update_number);
      case 3:
        return parse_text(
            "separate < vessel_id: {0} stamp: {1} {2} part < {2} cargo < good_id: 1 quantity: 1 > "
            "> >",
            vessel, time, kLandedState);
      case 4:
        return parse_text("send_chat < channel < name: '{}' > text: 'a' >", index);
      case 5:
        return parse_text("set_offline_clock < stops_offline: {} >", index % 2);
      case 6:
        return random_.generate_bool(0.1)
                   ? parse_text("warp < rate: 3 stop_time: {} >", time + 900ms)
                   : parse_text("stop_warp <>");
      case 7:
      case 8:
      case 9:
        return parse_text("sync < latest: true >");
      case 10:
      case 11:
      case 12:
        return parse_text("trade < visitor_id: {} host_id: {} offer < {} > lot_count: 1 >", vessel,
                          other, kOffer);
      default:
        return host == VesselId()
                   ? parse_text("dock < visitor_id: {} host_id: {} >", vessel, other)
                   : parse_text("undock < visitor_id: {} host_id: {} >", vessel, host);
    }
  }

  void submit_attempt(size_t player_index, v1::Request request) {
    UniverseTime latest_time;
    for (const TestPlayer& player : players_) latest_time = std::max(latest_time, get_time(player));
    TestPlayer& player = players_[player_index];
    if (request.request_id() == 0) request.set_request_id(++player.last_request_id);
    const uint64_t call_number = submit(player, request, {now_, latest_time});
    attempts_.push_back({player_index, player.client_id, std::move(request), call_number});
  }

  void run_random_step() {
    const size_t player_index = random_.generate_below(kPlayerCount);
    TestPlayer& player = players_[player_index];
    const uint64_t choice = random_.generate_below(200);
    if (choice < 70) {
      submit_attempt(player_index, make_random_request(player));
    } else if (choice < 80 && !attempts_.empty()) {
      const Attempt attempt =
          attempts_.rbegin()[random_.generate_below(std::min<size_t>(attempts_.size(), 30))];
      if (players_[attempt.player_index].client_id == attempt.client_id) {
        submit_attempt(attempt.player_index, attempt.request);
      }
    } else if (choice < 160) {
      deliver(ShardId(random_.generate_below(kShardCount)), player.shard);
    } else if (choice < 188) {
      advance_time(Milliseconds(random_.generate_below(100)));
    } else if (choice < 193) {
      player.client_id += random_.generate_bool(0.1) ? 1 : 0;
      log_in(player);
    } else if (choice < 194) {
      apply(player.shard, LoginTimeoutCommand{player.id, player.login_id});
    } else if (choice < 197) {
      get_replica(player.shard, random_.generate_below(2)).write_checkpoint();
    } else {
      get_replica(player.shard, random_.generate_below(2)).reload();
    }
  }

  void expect_identical_replicas() {
    for (uint16_t shard = 0; shard < kShardCount; ++shard) {
      TestReplica& first = get_replica(ShardId(shard), 0);
      TestReplica& second = get_replica(ShardId(shard), 1);
      first.write_checkpoint();
      second.write_checkpoint();
      EXPECT_TRUE(first.read_table(Table::kState) == second.read_table(Table::kState));
      EXPECT_TRUE(first.read_table(Table::kChat) == second.read_table(Table::kChat));
    }
    for (const VesselId vessel : vessels_) {
      const ShardHistory& history = get_replica(find_shard(vessel), 1).get_shard().get_history();
      EXPECT_EQ(encode_record(history.find_head(vessel)), encode_record(find_head(vessel)));
    }
  }

  // Checks that all attempts of a request agree, and that exactly the acknowledged writes happened.
  void expect_exactly_once() {
    std::map<std::pair<size_t, uint64_t>, v1::ErrorCode> outcomes;
    uint64_t expected_version_count = kPlayerCount;
    uint64_t pair_write_count = 0;
    for (const Attempt& attempt : attempts_) {
      const v1::Reply& reply = replies_.at(attempt.call_number);
      if (reply.error().code() == v1::OUTCOME_UNKNOWN) continue;
      const auto [outcome, is_first] = outcomes.try_emplace(
          {attempt.player_index, attempt.request.request_id()}, reply.error().code());
      EXPECT_EQ(outcome->second, reply.error().code());
      if (!is_first || !reply.has_write()) continue;
      expected_version_count += attempt.request.has_update() ? 1 : 2;
      pair_write_count += attempt.request.has_update() ? 0 : 1;
      if (attempt.request.has_separate()) vessels_.emplace_back(reply.write().vessel_id());
    }
    uint64_t version_count = 0;
    for (const VesselId vessel : vessels_) version_count += find_head(vessel)->sequence;
    EXPECT_EQ(version_count, expected_version_count);
    EXPECT_GT(pair_write_count, 50U);
  }

  void expect_conservation() {
    std::map<uint32_t, uint64_t> quantities;
    std::map<uint64_t, uint64_t> hosts_by_visitor;
    std::map<uint64_t, uint64_t> hosts_by_port_holder;
    for (const VesselId vessel : vessels_) {
      const v1::VesselAttributes attributes = get_attributes(vessel);
      for (const v1::Goods& goods : attributes.cargo())
        quantities[goods.good_id()] += goods.quantity();
      if (attributes.host_id() != 0) hosts_by_visitor[vessel.value] = attributes.host_id();
      std::set<uint32_t> ports;
      for (const v1::OccupiedPort& port : attributes.occupied_ports()) {
        EXPECT_TRUE(port.port() < attributes.port_count() && ports.insert(port.port()).second);
        EXPECT_TRUE(hosts_by_port_holder.emplace(port.visitor_id(), vessel.value).second);
        EXPECT_EQ(attributes.host_id(), 0U);
      }
    }
    EXPECT_EQ(quantities[1], kPlayerCount * kInitialQuantity);
    EXPECT_EQ(quantities[2], kPlayerCount * kInitialQuantity);
    EXPECT_EQ(hosts_by_visitor, hosts_by_port_holder);
  }

  SeededRandom random_{static_cast<uint64_t>(GetParam())};
  std::vector<TestPlayer> players_;
  std::vector<VesselId> vessels_;
  std::vector<Attempt> attempts_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, RandomTrafficTest, testing::Range(1, 13));

TEST_P(RandomTrafficTest, ReplicasStayIdenticalAndConserveGoodsAndPorts) {
  for (int step = 1; step <= 6000; ++step) {
    run_random_step();
    if (step % 1000 == 0) expect_identical_replicas();
  }
  for (const TestPlayer& player : players_) {
    apply(player.shard, LoginTimeoutCommand{player.id, player.login_id});
  }
  deliver_all();
  advance_time(1s);
  expect_exactly_once();
  expect_conservation();

  advance_time(11min);
  expect_identical_replicas();
  for (uint16_t shard = 0; shard < kShardCount; ++shard) {
    const v1::UniverseStatus status = describe_shard(get_shard(ShardId(shard)));
    EXPECT_EQ(status.intent_count(), 0U);
    EXPECT_EQ(status.piloted_vessel_count(), 0U);
    EXPECT_EQ(get_shard(ShardId(shard)).get_players().sessions.get_size(), 0U);
  }
}

}  // namespace
}  // namespace subspace
