#include "shard/requests/request_admission.h"

#include <algorithm>

#include "common/path_counter.h"
#include "model/account_limits.h"
#include "model/validation.h"
#include "shard/requests/replies.h"
#include "shard/requests/request_kinds.h"
#include "shard/shard_settings.h"

namespace subspace {
namespace {

constexpr Milliseconds kRateBurst = 10s;
// RATE_LIMITED is an outcome that has to be recorded, so it needs a limit of its own.
constexpr Milliseconds kRefusalBurst = 100s;
constexpr size_t kMaxOriginCount = 4;

// Adds `origin` to the pending request that `is_same_request` selects, if there is one.
bool join_pending_request(const ShardContext& context, SessionState& session, const Origin& origin,
                          auto is_same_request) {
  const auto pending =
      std::ranges::find_if(session.pending_requests, is_same_request, &PendingRequest::command);
  if (pending == session.pending_requests.end()) return false;
  SUBSPACE_COUNT_PATH("retry_joined_pending_request");
  std::vector<Origin>& origins = pending->origins;
  std::erase(origins, origin);
  if (origins.size() == kMaxOriginCount) {
    const v1::Error error =
        make_error(v1::OUTCOME_UNKNOWN, "{} later attempts of request_id {} await its outcome",
                   kMaxOriginCount, pending->command.key.request_id);
    context.send_reply(origins.front(), make_error_reply(error));
    origins.erase(origins.begin());
  }
  origins.push_back(origin);
  return true;
}

RequestCommand make_request_command(const UpdateCommand& command, const SessionState& session) {
  RequestCommand request{.key = {command.player, session.client_id, command.request_id},
                         .login_id = command.login_id};
  encode_update(command.update, *request.request.mutable_update());
  return request;
}

// A gateway that was paused or cut off validates by its former settings after a change has
// returned.
Refusal check_current_limits(const ShardContext& context, const RequestCommand& command) {
  if (!command.settings_version ||
      *command.settings_version >= context.settings_state.get_version()) {
    return command.refusal;
  }
  if (command.refusal) {
    if (command.refusal->code() != v1::LIMIT_EXCEEDED) return command.refusal;
    // The command lacks the content of a refused request.
    return make_error(v1::UNAVAILABLE, "{}; by its own, {}", kOutdatedSettingsMessage,
                      command.refusal->message());
  }
  Refusal refusal =
      RequestValidator(context.settings, context.solar_system).check_request(command.request);
  return refusal && refusal->code() == v1::LIMIT_EXCEEDED ? refusal : Refusal();
}

}  // namespace

void RequestAdmission::admit_update(const Origin& origin, UpdateCommand& command) {
  const PlayerId player = command.player;
  SessionState* session = find_session(origin, player, command.login_id);
  if (session == nullptr) return;
  if (command.has_payload_patch && !restore_payload(origin, *session, command)) return;
  // An UpdateCommand has no settings_version; see ShardClient::set_settings_version().
  if (Refusal refusal = check_payload_size(context_.settings, command.update.payload);
      refusal && context_.rules.checks_update_payload_size) {
    RequestCommand request = make_request_command(command, *session);
    request.refusal = std::move(refusal);
    return admit_request(origin, std::move(request));
  }
  if (!session->pending_requests.empty() || !vessels_.can_write_now(command.update.vessel)) {
    admit_request(origin, make_request_command(command, *session));
    return;
  }
  if (answer_update_retry(origin, *session, command.update.update_number)) return;
  const Account& account = players_.accounts.get(player);
  clocks_.extend_warp(player, account, *session);
  decide_update(origin, command, account, *session);
}

bool RequestAdmission::restore_payload(const Origin& origin, const SessionState& session,
                                       UpdateCommand& command) {
  VesselUpdate& update = command.update;
  const bool is_restored = vessels_.restore_payload(update, restored_payload_);
  update.payload = is_restored ? std::string_view(restored_payload_) : std::string_view();
  if (is_restored) return true;
  // Neither a retry nor the update of a player who is not the pilot is ever applied.
  const bool is_local = context_.get_shard(get_slot(update.vessel)) == context_.shard;
  if (!session.updates.is_unseen(update.update_number) ||
      (is_local && vessels_.find_pilot(update.vessel) != command.player)) {
    return true;
  }
  // PayloadPatcher rules this out, unless a forced recovery has discarded applied updates. The
  // client's retry is sent whole.
  context_.send_reply(
      origin, make_error_reply(make_error(v1::OUTCOME_UNKNOWN,
                                          "the payload of vessel_id {} has changed unexpectedly",
                                          update.vessel)));
  return false;
}

void RequestAdmission::decide_update(const Origin& origin, const UpdateCommand& command,
                                     const Account& account, SessionState& session) {
  const VesselUpdate& update = command.update;
  const Actor actor{.player = command.player,
                    .first_login_id = session.login->first_login_id,
                    .clock = account.clock,
                    .is_service = account.is_service};
  uint64_t sequence = 0;
  Refusal refusal = check_rate(account, session, true);
  if (!refusal) refusal = clocks_.check_stamp(account, session, update.motion.epoch);
  if (!refusal) refusal = vessels_.apply_update(actor, update, nullptr, sequence);
  if (refusal && vessels_.find_owner_to_read(actor, *refusal)) {
    scheduler_.submit_request(origin, make_request_command(command, session), session);
  } else if (refusal) {
    session.updates.record_refusal(update.update_number,
                                   make_recorded_error(*refusal, context_.rules));
    context_.send_reply(origin, make_error_reply(*std::move(refusal)));
  } else if (context_.listener != nullptr) {
    context_.listener->on_update_applied(origin, sequence);
  }
}

void RequestAdmission::admit_request(const Origin& origin, RequestCommand command) {
  const PlayerId player = command.key.player;
  SessionState* session = find_session(origin, player, command.login_id);
  if (session == nullptr) return;
  const bool is_update = command.request.has_update();
  if (is_update ? answer_update_retry(origin, *session, command.request.update().update_number())
                : answer_request_retry(origin, *session, command.key)) {
    if (command.request.has_logout()) scheduler_.repeat_logout(command.key, *session);
    return;
  }
  const Account& account = players_.accounts.get(player);
  clocks_.extend_warp(player, account, *session);
  command.refusal = check_current_limits(context_, command);
  // A logout ends the login, so it cannot flood the log, and a refusal would keep the player
  // online.
  if (Refusal refusal =
          command.request.has_logout()
              ? Refusal()
              : check_rate(account, *session, is_update && !has_plan_update(command.request))) {
    const uint32_t rate =
        AccountLimits{context_.settings, account.is_service}.get_commands_per_second();
    if (!is_update && !session->refusal_limiter.take_token(context_.now, rate, kRefusalBurst)) {
      // Without a record, a retry might be applied, so this must not be a refusal.
      refusal->set_code(v1::OUTCOME_UNKNOWN);
      context_.send_reply(origin, make_error_reply(*std::move(refusal)));
      return;
    }
    command.refusal = std::move(refusal);
  }
  scheduler_.submit_request(origin, std::move(command), *session);
}

void RequestAdmission::admit_keepalive(const KeepaliveCommand& command) {
  if (players_.has_connection(command.player, command.login_id)) {
    clocks_.extend_warp(command.player, players_.accounts.get(command.player),
                        players_.sessions.get(command.player));
  }
}

SessionState* RequestAdmission::find_session(const Origin& origin, PlayerId player,
                                             uint64_t login_id) {
  SessionState* session = players_.sessions.find_mutable(player);
  if (session != nullptr && session->has_connection(login_id)) return session;
  SUBSPACE_COUNT_PATH("fenced_command_ignored");
  // Not a refusal: the client may be retrying the same request on its new connection.
  context_.send_reply(
      origin, make_error_reply(make_error(v1::OUTCOME_UNKNOWN, "login_id {} has ended", login_id)));
  return nullptr;
}

bool RequestAdmission::answer_update_retry(const Origin& origin, SessionState& session,
                                           uint64_t update_number) {
  if (session.updates.accept_number(update_number)) return false;
  SUBSPACE_COUNT_PATH("update_retry_deduplicated");
  const auto is_same_update = [&](const RequestCommand& command) {
    return command.key.client_id == session.client_id && command.request.has_update() &&
           command.request.update().update_number() == update_number;
  };
  if (join_pending_request(context_, session, origin, is_same_update)) return true;
  if (context_.listener == nullptr) return true;
  if (Refusal error = session.updates.find_error(update_number)) {
    context_.listener->on_reply(origin, make_error_reply(*std::move(error)));
  } else {
    context_.listener->on_update_applied(origin, 0);
  }
  return true;
}

bool RequestAdmission::answer_request_retry(const Origin& origin, SessionState& session,
                                            const RequestKey& key) {
  if (const std::optional<v1::Reply> outcome = outcomes_.find_outcome(key)) {
    SUBSPACE_COUNT_PATH("request_retry_deduplicated");
    context_.send_reply(origin, *outcome);
    return true;
  }
  const auto is_same_request = [&](const RequestCommand& command) { return command.key == key; };
  if (join_pending_request(context_, session, origin, is_same_request)) return true;
  const Refusal expiry = outcomes_.check_not_expired(key);
  if (expiry) context_.send_reply(origin, make_error_reply(*expiry));
  return expiry.has_value();
}

Refusal RequestAdmission::check_rate(const Account& account, SessionState& session,
                                     bool is_update) const {
  const AccountLimits limits{context_.settings, account.is_service};
  const uint32_t rate =
      is_update ? limits.get_updates_per_second() : limits.get_commands_per_second();
  RateLimiter& limiter = is_update ? session.update_limiter : session.command_limiter;
  if (limiter.take_token(context_.now, rate, kRateBurst)) return std::nullopt;
  return make_error(v1::RATE_LIMITED, "the request rate exceeds {}{} {}", limits.get_prefix(),
                    is_update ? "max_updates_per_second" : "max_commands_per_second", rate);
}

}  // namespace subspace
