#include "unit/shard/test_universe.h"

#include "shard/requests/replies.h"
#include "shard/requests/request_kinds.h"

namespace subspace {

TestReplica::TestReplica(Simulation& simulation, std::string name, ShardId shard,
                         const v1::Settings& settings)
    : simulation_(simulation),
      settings_(settings),
      machine_(simulation, std::move(name)),
      history_(machine_.get_loop(), machine_.get_store(), machine_.get_file_system(),
               SolarSystem::get_built_in(), make_history_options(settings)) {
  load(shard, ClusterTime());
}

const HistoryReader& TestReplica::get_reader() {
  SUBSPACE_CHECK(simulation_.run_until([&] { return history_.are_readers_current(); }));
  return reader_;
}

void TestReplica::load(ShardId shard, ClusterTime time) {
  shard_.reset();
  shard_ = Shard::load(shard, settings_, history_.get_solar_system(), history_.get_options(),
                       get_store(), epoch_)
               .value();
  shard_->start(history_, time);
}

void TestReplica::write_checkpoint() {
  Checkpoint checkpoint = shard_->begin_checkpoint();
  WriteBatch batch;
  ASSERT_TRUE(checkpoint.encode(get_store(), batch).ok());
  ASSERT_TRUE(get_store().write(batch).ok());
  checkpoint.on_written();
}

void TestReplica::reload() {
  write_checkpoint();
  const ShardContext context = shard_->get_context();
  load(context.shard, context.now);
  shard_->set_listener(context.listener);
}

std::map<std::string, std::string> TestReplica::read_table(Table table) {
  std::map<std::string, std::string> records;
  const std::unique_ptr<Cursor> cursor = get_store().create_cursor(table);
  for (cursor->seek_at_or_after(""); cursor->is_valid(); cursor->move_next()) {
    records.emplace(cursor->get_key(), cursor->get_value());
  }
  return records;
}

TestUniverse::TestUniverse() {
  settings_.set_shard_count(kShardCount);
  for (uint32_t index = 0; index < 2 * kShardCount; ++index) {
    replicas_.emplace_back(simulation_, fmt::format("node{}", index), ShardId(index / 2),
                           settings_);
    if (index % 2 == 0) replicas_.back().get_shard().set_listener(this);
  }
}

uint64_t TestUniverse::apply(ShardId shard, const Command& command) {
  apply_encoded(shard, encode_command({1, ++last_call_number_}, command, command_version_));
  return last_call_number_;
}

void TestUniverse::propagate_settings() {
  for (TestReplica& replica : replicas_) {
    Shard& shard = replica.get_shard();
    if (shard.get_context().settings.SerializeAsString() == settings_.SerializeAsString()) continue;
    const std::string encoded = encode_command(
        {}, SetSettingsCommand{shard.get_settings_version() + 1, settings_}, command_version_);
    const std::string_view command = encoded;
    EXPECT_TRUE(shard.apply_entry(now_, {&command, 1}).ok());
  }
}

void TestUniverse::apply_encoded(ShardId shard, std::string_view command) {
  propagate_settings();
  for (const size_t index : {0, 1})
    EXPECT_TRUE(get_replica(shard, index).get_shard().apply_entry(now_, {&command, 1}).ok());
}

void TestUniverse::advance_time(Milliseconds duration) {
  propagate_settings();
  now_ = now_ + duration;
  for (TestReplica& replica : replicas_)
    EXPECT_TRUE(replica.get_shard().apply_entry(now_, {}).ok());
}

void TestUniverse::deliver(ShardId source, ShardId destination) {
  if (source == destination) return;
  apply(destination, get_shard(source).get_mailboxes().make_delivery(destination, 0, 1 << 20));
}

void TestUniverse::deliver_all() {
  const auto has_messages = [](TestReplica& replica) {
    return replica.get_shard().get_mailboxes().count_unconfirmed_messages() > 0;
  };
  while (std::ranges::any_of(replicas_, has_messages)) {
    for (uint32_t index = 0; index < kShardCount * kShardCount; ++index) {
      deliver(ShardId(index / kShardCount), ShardId(index % kShardCount));
    }
  }
}

void TestUniverse::reload_all() {
  for (TestReplica& replica : replicas_) replica.reload();
}

TestPlayer TestUniverse::add_player(uint16_t shard, SubspaceId subspace) {
  last_player_ = find_player_on_shard(ShardId(shard), kShardCount, last_player_);
  TestPlayer player{last_player_, ShardId(shard)};
  apply(player.shard, LoginCommand{player.id, player.client_id, 0, subspace});
  player.login_id = last_login_.login_id;
  return player;
}

v1::ErrorCode TestUniverse::log_in(TestPlayer& player, uint64_t previous_login_id) {
  const v1::ErrorCode code = get_code(
      apply(player.shard, LoginCommand{player.id, player.client_id, previous_login_id, kHome}));
  if (code == kAccepted) player.login_id = last_login_.login_id;
  return code;
}

uint64_t TestUniverse::submit(TestPlayer& player, v1::Request request, const Clock& sync_target) {
  if (request.request_id() == 0) request.set_request_id(++player.last_request_id);
  const RequestKey key{player.id, player.client_id, request.request_id()};
  if (request.has_update() && !has_plan_update(request)) {
    return apply(player.shard, UpdateCommand{player.id, key.request_id, player.login_id, false,
                                             decode_update(request.update())});
  }
  return apply(player.shard, RequestCommand{key, player.login_id, request, sync_target});
}

const v1::Reply& TestUniverse::run(TestPlayer& player, v1::Request request,
                                   const Clock& sync_target) {
  const uint64_t call_number = submit(player, std::move(request), sync_target);
  deliver_all();
  return replies_.at(call_number);
}

const v1::Reply& TestUniverse::run_operator(ShardId shard, const std::string& request_text) {
  return replies_.at(
      apply(shard, OperatorCommand{1, last_call_number_ + 1, now_,
                                   parse_text<v1::OperatorRequest>("{}", request_text)}));
}

VesselId TestUniverse::launch(TestPlayer& player, std::string_view vessel_text) {
  const v1::Reply& reply = run(player, parse_text("launch < stamp: {} vessel < {} {} > >",
                                                  get_time(player), kLandedState, vessel_text));
  EXPECT_FALSE(reply.has_error()) << reply.error().message();
  return VesselId(reply.write().vessel_id());
}

VesselId TestUniverse::launch_unpiloted(TestPlayer& player, std::string_view vessel_text) {
  const VesselId vessel = launch(player, vessel_text);
  EXPECT_EQ(run_text(player, "release_control < vessel_id: {} >", vessel), kAccepted);
  return vessel;
}

v1::ErrorCode TestUniverse::update(TestPlayer& player, VesselId vessel, Milliseconds age) {
  return run(player, make_update(vessel, get_time(player) - age, ++player.last_update_number))
      .error()
      .code();
}

v1::ErrorCode TestUniverse::sync(TestPlayer& player, SubspaceId subspace) {
  return run(player, parse_text("sync < subspace_id: {} >", subspace),
             Clock::make_running(subspace, now_))
      .error()
      .code();
}

const Account& TestUniverse::get_account(const TestPlayer& player) {
  return get_shard(player.shard).get_players().accounts.get(player.id);
}

VersionPtr TestUniverse::find_head(VesselId vessel) {
  return get_shard(find_shard(vessel)).get_history().find_head(vessel);
}

uint64_t TestUniverse::get_quantity(VesselId vessel, uint32_t good_id) {
  const v1::VesselAttributes attributes = get_attributes(vessel);
  for (const v1::Goods& goods : attributes.cargo()) {
    if (goods.good_id() == good_id) return goods.quantity();
  }
  return 0;
}

PlayerId TestUniverse::find_pilot(VesselId vessel) {
  return get_shard(find_shard(vessel)).get_controls().find_pilot(vessel);
}

void TestUniverse::on_reply(const Origin& origin, const v1::Reply& reply) {
  if (origin.call_number == 0) return;
  EXPECT_TRUE(replies_.emplace(origin.call_number, reply).second) << "a call has two replies";
}

void TestUniverse::on_update_applied(const Origin& origin, uint64_t sequence) {
  on_reply(origin, make_update_reply(sequence));
}

void TestUniverse::on_login_granted(PlayerId, const Login& login, const Account&) {
  last_login_ = login;
  replies_[login.origin.call_number] = {};
}

void TestUniverse::on_connection_fenced(const Login& login, const v1::Error& error) {
  fences_by_login_id_[login.login_id] = error.code();
}

}  // namespace subspace
