#pragma once

#include <memory>
#include <span>

#include "shard/accounts/budget_table.h"
#include "shard/clocks/floor_delay.h"
#include "shard/clocks/reference_time.h"
#include "shard/operator/operator_commands.h"
#include "shard/requests/request_admission.h"
#include "shard/shard_settings.h"

namespace subspace {

// The deterministic state machine of one shard. It only wires its components together, and passes
// each command and mailbox message to one of them. After load() it belongs to the event loop.
class Shard {
 public:
  // Reads the last checkpoint, on any thread. `solar_system` outlives the shard. `settings` and
  // `epoch` are as in ShardSettings, and `separates_login_ids` as in Topology.
  static StatusOr<std::unique_ptr<Shard>> load(ShardId shard, const v1::Settings& settings,
                                               const SolarSystem& solar_system,
                                               const HistoryOptions& history_options,
                                               const KeyValueReader& store, uint64_t epoch = 0,
                                               bool separates_login_ids = true);
  ~Shard();

  // The first call on the loop. `time` is the log time of the checkpoint.
  void start(History& history, ClusterTime time);
  // Fails on a command that it cannot decode, after which the shard must be discarded.
  Status apply_entry(ClusterTime time, std::span<const std::string_view> commands);
  // As StateMachine::begin_checkpoint().
  Checkpoint begin_checkpoint();

  // Either may be null.
  void set_listener(ShardListener* listener) { context_.listener = listener; }

  const ShardContext& get_context() const { return context_; }
  const ShardHistory& get_history() const { return *history_; }
  ShardHistory& get_history() { return *history_; }
  const PlayerClocks& get_clocks() const { return clocks_; }
  const BudgetTable& get_budgets() const { return budgets_; }
  uint64_t get_settings_version() const { return settings_.get_version(); }
  const PlayerTables& get_players() const { return players_; }
  const EventsByName& get_events() const { return events_.get_events(); }
  const ReferenceTime& get_reference() const { return reference_; }
  const Controls& get_controls() const { return controls_; }
  const LockTable& get_locks() const { return locks_; }
  const ChatService& get_chat() const { return chat_; }
  const RealTimeMap& get_real_times() const { return real_times_; }
  const EventStream& get_event_stream() const { return event_stream_; }
  const Mailboxes& get_mailboxes() const { return mailboxes_; }
  Mailboxes& get_mailboxes() { return mailboxes_; }

 private:
  Shard(ShardId shard, const v1::Settings& settings, uint64_t epoch, bool separates_login_ids,
        const SolarSystem& solar_system, std::unique_ptr<ShardHistory> history);

  void select_rules(std::string_view encoded_command);
  void change_settings(const SetSettingsCommand& command);
  void advance_time(ClusterTime time);
  Status apply_command(std::string_view encoded);
  void apply_received_messages();
  void answer_owner_clock_query(OwnerClockQuery query);

  RecordSet records_;
  ShardSettings settings_;
  ShardContext context_;
  // Stored, because an entry without commands also starts and times out requests.
  RecordValue<uint8_t> stored_rules_version_;
  std::unique_ptr<ShardHistory> history_;
  Mailboxes mailboxes_;
  EventTable events_;
  RealTimeMap real_times_;
  EventStream event_stream_;
  ReferenceTime reference_;

  // The side of a request's vessel.
  Controls controls_;
  VesselTable vessel_table_;
  LockTable locks_;
  PairWrites pair_writes_;
  VesselService vessels_;

  // The side of a request's actor.
  PlayerTables players_;
  PlayerClocks clocks_;
  FloorPromise floor_promise_;
  FloorDelay floor_delay_;
  BudgetTable budgets_{context_, records_};
  Logins logins_;
  OutcomeTable outcomes_;
  RequestScheduler scheduler_;
  RequestAdmission admission_;

  ChatService chat_;
  OperatorUndocks operator_undocks_;
  OperatorCommands operator_commands_;
};

}  // namespace subspace
