#include "shard/shard.h"

#include <array>

#include "common/log.h"
#include "common/overloaded.h"
#include "common/prefetch_pipeline.h"
#include "shard/requests/replies.h"

namespace subspace {
namespace {

constexpr int64_t kSessionSweepIntervalMs = 10'000;

}  // namespace

StatusOr<std::unique_ptr<Shard>> Shard::load(ShardId shard, const v1::Settings& settings,
                                             const SolarSystem& solar_system,
                                             const HistoryOptions& history_options,
                                             const KeyValueReader& store, uint64_t epoch,
                                             bool separates_login_ids) {
  SUBSPACE_ASSIGN_OR_RETURN(auto history,
                            ShardHistory::load(solar_system, history_options, shard, store));
  std::unique_ptr<Shard> loaded(
      new Shard(shard, settings, epoch, separates_login_ids, solar_system, std::move(history)));
  SUBSPACE_RETURN_IF_ERROR(loaded->records_.load_records(store));
  loaded->context_.rules =
      Rules{std::max(loaded->stored_rules_version_.get(), kOldestShardFormatVersion)};
  loaded->settings_.select_stored_settings();
  loaded->outcomes_.rebuild_index();
  loaded->scheduler_.rebuild_index();
  loaded->locks_.rebuild_index();
  return loaded;
}

Shard::Shard(ShardId shard, const v1::Settings& settings, uint64_t epoch, bool separates_login_ids,
             const SolarSystem& solar_system, std::unique_ptr<ShardHistory> history)
    : records_(shard),
      settings_(records_, settings, epoch),
      context_{shard, settings_.get_settings(), solar_system, settings_},
      stored_rules_version_(records_, RecordKind::kRulesVersion),
      history_(std::move(history)),
      mailboxes_(context_, records_),
      events_(context_, records_),
      real_times_(records_),
      event_stream_(context_, records_, real_times_),
      reference_(context_, records_, events_.get_events(), *history_),
      controls_(records_),
      vessel_table_(context_, records_, *history_, controls_, reference_, event_stream_),
      locks_(context_, records_, mailboxes_),
      pair_writes_(context_, vessel_table_, controls_, locks_, mailboxes_),
      vessels_(context_, vessel_table_, controls_, locks_, pair_writes_, mailboxes_),
      players_(records_),
      clocks_(context_, records_, players_, events_.get_events(), mailboxes_),
      floor_promise_(records_, players_, clocks_),
      floor_delay_(context_, records_),
      logins_(context_, records_, players_, clocks_, floor_promise_, reference_, mailboxes_,
              separates_login_ids ? epoch : 0),
      outcomes_(context_, records_, players_),
      scheduler_(context_, players_, clocks_, logins_, outcomes_, mailboxes_),
      admission_(context_, players_, clocks_, outcomes_, scheduler_, vessels_),
      chat_(context_, records_, players_, mailboxes_),
      operator_undocks_(context_, records_, outcomes_, mailboxes_),
      operator_commands_(context_, outcomes_,
                         {context_, players_, clocks_, logins_, floor_promise_},
                         {context_, vessel_table_, controls_, mailboxes_}, operator_undocks_,
                         locks_, events_, chat_, mailboxes_) {}

Shard::~Shard() = default;

void Shard::start(History& history, ClusterTime time) {
  context_.now = time;
  history_->attach(history, &context_.settings);
  history_->set_log_time(time);
  clocks_.rebuild_index();
}

// Half of an update's time would be cache misses on its player and its vessel.
Status Shard::apply_entry(ClusterTime time, std::span<const std::string_view> commands) {
  advance_time(time);
  struct DecodedUpdate {
    Origin origin;
    UpdateCommand command;
    bool is_update = false;
  };
  constexpr PrefetchStage kStageCount = HeadTable::kPrefetchStageCount;
  // A ring of the commands that are in the pipeline.
  std::array<DecodedUpdate, kStageCount + 1> updates;
  const auto prefetch = [&](size_t index, PrefetchStage stage) {
    auto& [origin, command, is_update] = updates[index % updates.size()];
    if (stage == 0) is_update = decode_update_command(commands[index], origin, command);
    if (!is_update) return;
    players_.prefetch_player(command.player, stage);
    vessel_table_.prefetch_vessel(command.update.vessel, stage);
  };
  Status status;
  run_prefetch_pipeline<kStageCount>(commands.size(), prefetch, [&](size_t index) {
    if (!status.ok()) return;
    if (auto& [origin, command, is_update] = updates[index % updates.size()]; is_update) {
      select_rules(commands[index]);
      admission_.admit_update(origin, command);
    } else {
      status = apply_command(commands[index]);
    }
    if (mailboxes_.has_received_message()) apply_received_messages();
  });
  return status;
}

void Shard::select_rules(std::string_view encoded_command) {
  const uint8_t version = get_command_version(encoded_command);
  if (version != context_.rules.version) {
    stored_rules_version_.get_mutable() = version;
    context_.rules = Rules{version};
  }
}

void Shard::change_settings(const SetSettingsCommand& command) {
  if (command.settings_version <= settings_.get_version()) return;
  if (command.settings.max_stamp_age_ms() > context_.settings.max_stamp_age_ms()) {
    clocks_.store_earliest_stamps();
  }
  settings_.apply_change(command, context_.now);
}

void Shard::advance_time(ClusterTime time) {
  const ClusterTime previous_time = std::exchange(context_.now, time);
  history_->set_log_time(time);
  clocks_.stop_offline_clocks();
  outcomes_.erase_expired_outcomes();
  if (time.value / kSessionSweepIntervalMs != previous_time.value / kSessionSweepIntervalMs) {
    logins_.erase_expired_sessions();
    budgets_.erase_full_budgets();
  }
  scheduler_.poll_queued_requests();
  locks_.resend_expired_queries();
  apply_received_messages();
}

Status Shard::apply_command(std::string_view encoded) {
  Origin origin;
  Command command;
  if (!decode_command(encoded, origin, command)) return explain_undecodable_command(encoded);
  select_rules(encoded);
  const Overloaded handlers{
      [&](UpdateCommand& update) { admission_.admit_update(origin, update); },
      [&](RequestCommand& request) { admission_.admit_request(origin, std::move(request)); },
      [&](KeepaliveCommand& keepalive) { admission_.admit_keepalive(keepalive); },
      [&](HostReadingCommand& reading) {
        scheduler_.accept_host_reading(reading);
        context_.send_reply(origin, {});
      },
      [&](LoginCommand& login) {
        logins_.log_in(origin, login);
        budgets_.charge_login(login.player);
      },
      [&](BudgetCommand& report) {
        budgets_.merge_state(report.player, report.state);
        context_.send_reply(origin, {});
      },
      [&](LoginTimeoutCommand& timeout) {
        if (players_.has_connection(timeout.player, timeout.login_id)) {
          logins_.end_login(timeout.player, make_login_timeout_error(context_.settings));
        }
        context_.send_reply(origin, {});
      },
      [&](DeliveryCommand& delivery) { mailboxes_.accept_delivery(delivery); },
      [&](OperatorCommand& request) { operator_commands_.apply_command(origin, request); },
      [&](LimitChannelCommand& limit) {
        chat_.limit_channel(limit.channel, limit.max_messages_per_second);
      },
      [&](RealTimeCommand& time) { real_times_.set_offset(context_.now, time.offset_ms); },
      [&](SetSettingsCommand& change) {
        change_settings(change);
        if (change.settings_version == settings_.get_version())
          return context_.send_reply(origin, {});
        context_.send_reply(origin, make_outdated_settings_reply());
      },
      [&](SetMedianCommand& median) {
        reference_.set_median(median);
        context_.send_reply(origin, {});
      },
      [&](SegmentChange& change) { history_->apply_segment_change(std::move(change)); },
      [&](DictionaryCommand& offer) { history_->offer_dictionary(std::move(offer.dictionary)); },
      [&](SampleFloorCommand& sample) {
        context_.send_reply(origin, make_floor_reply(floor_delay_.add_sample(sample)));
      },
      [&](PromiseFloorCommand& promise) {
        context_.send_reply(origin, make_floor_reply(floor_promise_.raise_floor(promise.floor)));
      },
      [&](CommitFloorCommand& commit) {
        history_->set_cleanup_floor(std::min(commit.floor, floor_promise_.get_floor()));
        context_.send_reply(origin, make_floor_reply(history_->get_cleanup_floor()));
      }};
  std::visit(handlers, command);
  return absl::OkStatus();
}

void Shard::apply_received_messages() {
  const Overloaded handlers{
      [&](VesselRequest& request) { vessels_.accept_request(std::move(request)); },
      [&](DecisionRequest& request) { pair_writes_.decide_write(request); },
      [&](CarrierQuery& query) { pair_writes_.read_carrier(std::move(query)); },
      [&](OwnerClockQuery& query) { answer_owner_clock_query(std::move(query)); },
      [&](OwnerClockAnswer& answer) { vessels_.accept_owner_clock(std::move(answer)); },
      [&](DetachNotice& notice) { vessels_.accept_detach_notice(std::move(notice)); },
      [&](Decision& decision) { vessels_.accept_decision(std::move(decision)); },
      [&](Answer& answer) {
        if (answer.address.player == PlayerId()) return operator_undocks_.accept_answer(answer);
        scheduler_.accept_answer(std::move(answer));
      },
      [&](PilotClockChange& change) { vessels_.accept_clock_change(change); },
      [&](PilotGroupsChange& change) { vessels_.accept_groups_change(change); },
      [&](PilotLogout& logout) { vessels_.accept_logout(logout); },
      [&](PilotConfirmation& confirmation) { scheduler_.accept_confirmation(confirmation); },
      [&](QuotaRefund& refund) {
        if (Account* account = players_.accounts.find_mutable(refund.launcher)) {
          refund_vessel(*account, refund.removal_stamp, context_.now);
        }
      },
      [&](EventChange& change) { operator_commands_.accept_event_change(change); },
      [&](ChannelCharge& charge) { budgets_.charge_new_channel(charge.sender); },
      [&](ChatRequest& request) { chat_.accept_request(request); }};
  while (std::optional<MailboxMessage> message = mailboxes_.take_received_message()) {
    std::visit(handlers, *message);
  }
}

void Shard::answer_owner_clock_query(OwnerClockQuery query) {
  const ShardId source = query.source;
  std::optional<Clock> clock;
  if (const Account* account = players_.accounts.find(query.owner)) clock = account->clock;
  mailboxes_.send(source, OwnerClockAnswer{std::move(query), clock, context_.now});
}

Checkpoint Shard::begin_checkpoint() {
  std::vector<decltype(Checkpoint::encode)> encoders;
  std::vector<Task> completions;
  TieringChanges tiering = history_->get_tiering_changes();
  // History erases the purge requests that a rewrite has met, so chat's new ones must follow.
  for (Checkpoint& part :
       std::array{history_->begin_checkpoint(), chat_.begin_checkpoint(std::move(tiering)),
                  event_stream_.begin_checkpoint()}) {
    encoders.push_back(std::move(part.encode));
    completions.push_back(std::move(part.on_written));
  }
  auto encode = [records = records_.collect_changes(), encoders = std::move(encoders)](
                    const KeyValueReader& store, WriteBatch& batch) mutable {
    records.append_operations(batch);
    for (auto& encode_part : encoders) SUBSPACE_RETURN_IF_ERROR(encode_part(store, batch));
    return absl::OkStatus();
  };
  auto on_written = [completions = std::move(completions)]() mutable {
    for (Task& complete_part : completions) complete_part();
  };
  return {std::move(encode), std::move(on_written)};
}

}  // namespace subspace
