#include "shard/operator/operator_commands.h"

#include "shard/requests/replies.h"
#include "shard/shard_settings.h"

namespace subspace {

void OperatorCommands::apply_command(const Origin& origin, const OperatorCommand& command) {
  const RequestKey key{PlayerId(), command.client_id, command.request_id};
  if (const std::optional<v1::Reply> outcome = outcomes_.find_outcome(key)) {
    // The other shards await a message, which a decision under earlier rules did not send.
    if (context_.rules.orders_event_changes && command.request.has_set_event() &&
        !outcome->has_error() && !check_event_order()) {
      send_event_change(key, command.request.set_event().name());
    }
    return send_outcome(origin, command, *outcome);
  }
  if (const Refusal expiry = outcomes_.check_not_expired(key);
      expiry && context_.rules.refuses_expired_operator_requests) {
    return context_.send_reply(origin, make_error_reply(*expiry));
  }
  if (command.settings_version &&
      *command.settings_version < context_.settings_state.get_version()) {
    return context_.send_reply(origin, make_outdated_settings_reply());
  }
  if (command.request.has_undock_vessel()) {
    return undocks_.start_undock(origin, key, command.request.undock_vessel());
  }
  // No outcome is recorded, so the sender's retry is decided afresh.
  if (const VesselId vessel = get_changed_vessel(command.request);
      !locks_.admits_operator_write(vessel)) {
    return context_.send_reply(
        origin, make_error_reply(*refuse_vessel(vessel, v1::OUTCOME_UNKNOWN,
                                                "a two-vessel write is in progress")));
  }
  const bool orders_events =
      context_.rules.orders_event_changes && command.request.has_set_event() && !command.refusal;
  if (const Refusal delay = orders_events ? check_event_order() : Refusal()) {
    return context_.send_reply(
        origin, make_error_reply(make_error(v1::OUTCOME_UNKNOWN, "{}", delay->message())));
  }

  // The clock of a node that has just started lags until it hears from a peer.
  const ClusterTime receive_time =
      command.is_first_part() ? std::max(command.receive_time, context_.now) : command.receive_time;
  v1::Reply reply;
  if (Refusal refusal = apply_request(command, receive_time, *reply.mutable_operator_result())) {
    reply = make_error_reply(*std::move(refusal));
  } else if (orders_events) {
    send_event_change(key, command.request.set_event().name());
  } else if (context_.rules.returns_time_of_account_batches &&
             (command.request.has_create_accounts() ||
              command.request.has_advance_idle_accounts())) {
    // The gateway of every attempt passes it to the other shards.
    reply.mutable_operator_result()->mutable_universe_status()->set_cluster_time(
        receive_time.value);
  }
  outcomes_.record_outcome(key, reply);
  send_outcome(origin, command, reply);
}

Refusal OperatorCommands::check_event_order() const {
  if (context_.shard != ShardId()) {
    return make_error(v1::UNAVAILABLE, "shard {} awaits the event from shard 0", context_.shard);
  }
  for (uint32_t index = 1; index < context_.settings.shard_count(); ++index) {
    SUBSPACE_RETURN_IF_REFUSED(mailboxes_.check_capacity(ShardId(index)));
  }
  return std::nullopt;
}

void OperatorCommands::send_event_change(const RequestKey& key, const std::string& name) {
  v1::SetEvent request;
  request.set_name(name);
  if (const auto event = events_.get_events().find(name); event != events_.get_events().end()) {
    request.set_subspace_id(event->second.subspace.value);
    request.set_is_ceiling(event->second.is_ceiling);
    request.set_is_reference(event->second.is_reference);
  }
  for (uint32_t index = 1; index < context_.settings.shard_count(); ++index) {
    mailboxes_.send(ShardId(index), EventChange{key, request});
  }
}

// The gateway's command finds this outcome.
void OperatorCommands::accept_event_change(const EventChange& change) {
  v1::Reply reply;
  if (Refusal refusal =
          events_.set_event(change.request, context_.now, *reply.mutable_operator_result())) {
    reply = make_error_reply(*std::move(refusal));
  }
  if (!outcomes_.find_outcome(change.key)) outcomes_.record_outcome(change.key, reply);
}

// The other shards redact an erased player's chat after this reply, so they must have all of it.
void OperatorCommands::send_outcome(const Origin& origin, const OperatorCommand& command,
                                    const v1::Reply& outcome) const {
  const PlayerId player(command.request.erase_account().player_id());
  if (context_.rules.awaits_chat_before_erasure_reply &&
      accounts_.has_chat_of_ended_login(player)) {
    return context_.send_reply(
        origin, make_error_reply(make_error(v1::OUTCOME_UNKNOWN,
                                            "chat of player_id {} awaits another shard", player)));
  }
  context_.send_reply(origin, outcome);
}

Refusal OperatorCommands::apply_request(const OperatorCommand& command, ClusterTime receive_time,
                                        v1::OperatorResult& result) {
  const v1::OperatorRequest& request = command.request;
  // The floor may have risen since other shards applied their parts, and this part is a no-op.
  if (command.refusal && command.refusal->code() == v1::TARGET_IN_PAST &&
      request.has_create_accounts() && accounts_.has_all_accounts(request.create_accounts())) {
    return std::nullopt;
  }
  if (command.refusal) return command.refusal;
  if (get_changed_vessel(request) != VesselId()) return vessels_.change_vessel(request, result);
  switch (request.kind_case()) {
    case v1::OperatorRequest::kCreateAccounts:
      return accounts_.create_accounts(request.create_accounts(), receive_time, result);
    case v1::OperatorRequest::kChangeAccount:
      return accounts_.change_account(request.change_account(), receive_time, result);
    case v1::OperatorRequest::kAdvanceIdleAccounts:
      result.set_account_count(
          accounts_.advance_idle_accounts(request.advance_idle_accounts(), receive_time));
      return std::nullopt;
    case v1::OperatorRequest::kEraseAccount: {
      const PlayerId player(request.erase_account().player_id());
      result.set_account_count(accounts_.erase_account(player));
      chat_.redact_player(player);
      return std::nullopt;
    }
    case v1::OperatorRequest::kCreateVessels:
      vessels_.create_vessels(request.create_vessels(), result);
      return std::nullopt;
    case v1::OperatorRequest::kRelaunch:
      if (command.retained_version.sequence() == 0) {
        return make_error(
            v1::NOT_FOUND,
            "version {} of vessel {} is a removal, or it or its definition is not retained",
            request.relaunch().sequence(), request.relaunch().vessel_id());
      }
      result.add_vessel_ids(
          vessels_.relaunch_vessel(command.retained_version, command.retained_definition).value);
      return std::nullopt;
    case v1::OperatorRequest::kAnnounce:
      return chat_.append_announcement(request.announce(), *result.mutable_chat());
    case v1::OperatorRequest::kSetEvent:
      return events_.set_event(request.set_event(), receive_time, result);
    case v1::OperatorRequest::kConfigureChannel:
      chat_.configure_channel(request.configure_channel());
      return std::nullopt;
    case v1::OperatorRequest::kRedactChat:
      return chat_.redact_message(request.redact_chat());
    default:
      return make_error(v1::INVALID_ARGUMENT,
                        "operator request of kind {} changes nothing on shard {}",
                        static_cast<int>(request.kind_case()), context_.shard);
  }
}

}  // namespace subspace
