#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include <gtest/gtest.h>

#include "shard/shard.h"
#include "support/simulated_machine.h"
#include "unit/shard/requests.h"

namespace subspace {

// One replica of a shard on its own store.
class TestReplica {
 public:
  TestReplica(Simulation& simulation, std::string name, ShardId shard,
              const v1::Settings& settings);

  Shard& get_shard() { return *shard_; }
  KeyValueStore& get_store() { return machine_.get_store(); }
  // Waits until it has applied every entry so far.
  const HistoryReader& get_reader();
  void write_checkpoint();
  // Checkpoints, and replaces the state machine with one loaded from the store.
  void reload();
  // Takes effect at the next reload(), which then acts as a restore from a backup.
  void set_epoch(uint64_t epoch) { epoch_ = epoch; }
  std::map<std::string, std::string> read_table(Table table);

 private:
  void load(ShardId shard, ClusterTime time);

  Simulation& simulation_;
  const v1::Settings& settings_;
  uint64_t epoch_ = 0;
  SimulatedMachine machine_;
  History history_;
  HistoryReader& reader_ = history_.add_reader(machine_.get_loop());
  std::unique_ptr<Shard> shard_;
};

struct TestPlayer {
  PlayerId id;
  ShardId shard;
  uint64_t client_id = 1;
  uint64_t login_id = 0;
  uint64_t last_request_id = 0;
  uint64_t last_update_number = 0;
};

inline constexpr v1::ErrorCode kAccepted = v1::ERROR_CODE_UNSPECIFIED;

// Three shards of two replicas each, without Raft or a network. The test moves log time and mailbox
// messages by hand. The first replica of each shard reports to this listener.
class TestUniverse : public testing::Test, public ShardListener {
 protected:
  static constexpr uint32_t kShardCount = 3;
  static constexpr SubspaceId kHome{1'000'000'000};
  static constexpr SubspaceId kDayAhead{kHome.value + kDay.count()};

  TestUniverse();

  TestReplica& get_replica(ShardId shard, size_t index = 0) {
    return replicas_[2 * shard.value + index];
  }
  Shard& get_shard(ShardId shard) { return get_replica(shard).get_shard(); }
  static ShardId find_shard(auto key) { return subspace::get_shard(get_slot(key), kShardCount); }

  // Applies one entry, and returns the call number of its reply.
  uint64_t apply(ShardId shard, const Command& command);
  void apply_encoded(ShardId shard, std::string_view command);
  void advance_time(Milliseconds duration);
  void deliver(ShardId source, ShardId destination);
  // Delivers until every outbox is empty.
  void deliver_all();
  void reload_all();

  TestPlayer add_player(uint16_t shard, SubspaceId subspace = kHome);
  v1::ErrorCode log_in(TestPlayer& player, uint64_t previous_login_id = 0);

  // Gives `request` the next request id, unless it has one.
  uint64_t submit(TestPlayer& player, v1::Request request, const Clock& sync_target = {});
  const v1::Reply& run(TestPlayer& player, v1::Request request, const Clock& sync_target = {});
  template <typename... Arguments>
  v1::ErrorCode run_text(TestPlayer& player, fmt::format_string<Arguments...> format,
                         Arguments&&... arguments) {
    return run(player, parse_text(format, std::forward<Arguments>(arguments)...)).error().code();
  }
  const v1::Reply& run_operator(ShardId shard, const std::string& request_text);

  // The vessel has kLandedState and the fields in `vessel_text`.
  VesselId launch(TestPlayer& player, std::string_view vessel_text = "");
  VesselId launch_unpiloted(TestPlayer& player, std::string_view vessel_text = "");
  v1::ErrorCode update(TestPlayer& player, VesselId vessel, Milliseconds age = 0ms);
  v1::ErrorCode sync(TestPlayer& player, SubspaceId subspace);

  const Account& get_account(const TestPlayer& player);
  UniverseTime get_time(const TestPlayer& player) {
    return get_account(player).clock.get_time(now_);
  }
  VersionPtr find_head(VesselId vessel);
  v1::VesselAttributes get_attributes(VesselId vessel) {
    return find_head(vessel)->attributes->decode();
  }
  uint64_t get_quantity(VesselId vessel, uint32_t good_id);
  PlayerId find_pilot(VesselId vessel);
  v1::ErrorCode get_code(uint64_t call_number) const {
    return replies_.at(call_number).error().code();
  }

  void on_reply(const Origin& origin, const v1::Reply& reply) override;
  void on_update_applied(const Origin& origin, uint64_t sequence) override;
  void on_login_granted(PlayerId, const Login& login, const Account&) override;
  void on_connection_fenced(const Login& login, const v1::Error& error) override;
  void on_account_changed(const Login&, const Account&) override {}
  void on_subspace_left(SubspaceId) override {}
  void on_chat_message(const v1::ChatMessage& message) override {
    chat_messages_.push_back(message);
  }
  void on_sender_redacted(PlayerId) override {}
  void on_events_changed() override {}

  // The shards switch to changed settings before their next entry.
  v1::Settings settings_;
  // Of the commands that apply() encodes.
  uint8_t command_version_ = kShardFormatVersion;
  ClusterTime now_{100'000};
  std::map<uint64_t, v1::Reply> replies_;
  Login last_login_;
  std::map<uint64_t, v1::ErrorCode> fences_by_login_id_;
  std::vector<v1::ChatMessage> chat_messages_;

 private:
  void propagate_settings();

  Simulation simulation_;
  std::deque<TestReplica> replicas_;
  uint64_t last_call_number_ = 0;
  PlayerId last_player_;
};

}  // namespace subspace
