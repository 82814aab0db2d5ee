#include "shard/logins.h"

#include "common/path_counter.h"
#include "shard/replies.h"

namespace subspace {
namespace {

v1::Error make_replaced_error() {
  return make_error(v1::LOGIN_REPLACED, "another client or the operator has ended this login");
}

// Not LOGIN_REPLACED: the cause may be a delayed attempt that the client has given up on, so the
// client must be free to reconnect.
v1::Error make_resumed_error() {
  return make_error(v1::UNAVAILABLE,
                    "another connection with this client_id has resumed the login");
}

}  // namespace

v1::Error explain_fence(const Account* account, uint64_t client_id, const v1::Settings& settings) {
  if (account == nullptr || account->client_id != client_id) return make_replaced_error();
  if (account->is_online) return make_resumed_error();
  return make_login_timeout_error(settings);
}

Logins::Logins(const ShardContext& context, RecordSet& records, PlayerTables& players,
               PlayerClocks& clocks, const FloorPromise& floor, const ReferenceTime& reference,
               Mailboxes& mailboxes)
    : context_(context),
      players_(players),
      clocks_(clocks),
      floor_(floor),
      reference_(reference),
      mailboxes_(mailboxes),
      last_login_id_(records, RecordKind::kLastLoginId) {}

void Logins::log_in(const Origin& origin, const LoginCommand& command) {
  if (command.requires_reconnection && !is_reconnection(command)) {
    return context_.send_reply(
        origin,
        make_error_reply(make_error(v1::OVERLOADED, "this node admits only reconnections now")));
  }
  // A login must not continue past the erasure of its account, in a new one at another time.
  const Account* existing = players_.accounts.find(command.player);
  if (command.previous_login_id != 0 && command.previous_login_id < last_login_id_.get() &&
      (existing == nullptr || existing->login_id == 0)) {
    return context_.send_reply(origin, make_error_reply(make_replaced_error()));
  }
  if (existing == nullptr && command.account_start == AccountStart::kNone) {
    return context_.send_reply(origin, make_error_reply(make_unknown_player_error(command.player)));
  }
  Account& account = find_or_create_account(command);
  SessionState& session = players_.sessions.get_mutable(command.player);
  std::erase_if(session.past_clients,
                [&](const auto& entry) { return has_expired(entry.second.end_time); });
  if (session.login && session.login->origin == origin) {
    SUBSPACE_COUNT_PATH("login_command_repeated");
  } else if (const Refusal refusal = check_login(origin, command, account, session)) {
    context_.send_reply(origin, make_error_reply(*refusal));
    return;
  } else {
    begin_connection(origin, command, account, session);
  }
  if (context_.listener != nullptr) {
    context_.listener->on_login_granted(command.player, *session.login, account);
  }
}

bool Logins::is_reconnection(const LoginCommand& command) const {
  const SessionState* session = players_.sessions.find(command.player);
  return session != nullptr && session->client_id == command.client_id;
}

Refusal Logins::check_login(const Origin& origin, const LoginCommand& command,
                            const Account& account, const SessionState& session) const {
  SUBSPACE_RETURN_IF_REFUSED(check_not_banned(command.player, account, context_.now));
  if (session.must_stop_warp) {
    return make_error(v1::UNAVAILABLE,
                      "the warp of player_id {} ends once another shard has answered",
                      command.player);
  }
  if (session.login && session.login->origin.gateway_id == origin.gateway_id &&
      session.login->origin.call_number > origin.call_number) {
    return explain_fence(&account, command.client_id, context_.settings);
  }
  if (command.client_id == account.client_id) return std::nullopt;
  if (command.previous_login_id != 0 && command.previous_login_id < account.login_id) {
    return make_replaced_error();
  }
  if (session.past_clients.size() + 1 >= kMaxClientCount) {
    return make_error(v1::RATE_LIMITED,
                      "player_id {} has used the limit of {} client ids within "
                      "request_retention_ms {}",
                      command.player, kMaxClientCount, context_.settings.request_retention_ms());
  }
  return std::nullopt;
}

Account& Logins::find_or_create_account(const LoginCommand& command) {
  if (Account* account = players_.accounts.find_mutable(command.player)) return *account;
  const UniverseTime floor = floor_.get_floor();
  SubspaceId subspace = command.initial_subspace;
  if (command.account_start == AccountStart::kBoundedByReference) {
    subspace = std::min(subspace, reference_.get_latest_start());
  }
  subspace = std::max(subspace, get_subspace_at(floor, context_.now));
  return players_.accounts.get_mutable(command.player) = {
             .clock = Clock::make_running(subspace, context_.now), .min_stamp = floor};
}

void Logins::begin_connection(const Origin& origin, const LoginCommand& command, Account& account,
                              SessionState& session) {
  const uint64_t login_id = ++last_login_id_.get_mutable();
  if (session.login && account.client_id == command.client_id) {
    if (context_.listener != nullptr) {
      context_.listener->on_connection_fenced(*session.login, make_resumed_error());
    }
    // The notice is repeated until the client shows that it has received a Welcome of this login.
    session.login->was_advanced &= command.previous_login_id < session.login->first_login_id;
  } else {
    end_login(command.player, make_replaced_error());
    clocks_.apply_login(command.player, session);
    switch_client(account, session, command.client_id);
    session.login = Login{.first_login_id = login_id,
                          .was_advanced = std::exchange(account.was_advanced, false)};
  }
  session.login->login_id = login_id;
  session.login->origin = origin;
  account.login_id = login_id;
  account.client_id = command.client_id;
  account.is_online = true;
}

void Logins::switch_client(Account& account, SessionState& session, uint64_t client_id) const {
  if (account.client_id != client_id) {
    account.highest_expired_request_id = account.highest_expired_update_number = 0;
  }
  if (session.updates.highest_number != 0) {
    session.past_clients[session.client_id] = {std::move(session.updates), context_.now};
  }
  auto past = session.past_clients.extract(client_id);
  const uint64_t expired_number = account.highest_expired_update_number;
  session.updates =
      past ? std::move(past.mapped().updates) : UpdateWindow{expired_number, expired_number};
  session.client_id = client_id;
}

void Logins::end_login(PlayerId player, const v1::Error& reason) {
  SessionState* session = players_.sessions.find_mutable(player);
  if (session == nullptr || !session->login) return;
  const Login login = *std::exchange(session->login, std::nullopt);
  if (context_.listener != nullptr) context_.listener->on_connection_fenced(login, reason);
  for (const ShardId shard : login.control_shards) {
    mailboxes_.send(shard, PilotLogout{{player}, login.first_login_id});
  }
  Account& account = players_.accounts.get_mutable(player);
  clocks_.report_departure(account);
  account.is_online = false;
  account.logout_time = context_.now;
  clocks_.apply_logout(player, *session);
}

void Logins::revoke_login(PlayerId player) {
  end_login(player, make_error(v1::LOGIN_REPLACED, "the operator has ended this login"));
  if (context_.rules_version >= 2) clocks_.revoke_warp(player);
  Account& account = players_.accounts.get_mutable(player);
  account.login_id = ++last_login_id_.get_mutable();
  account.client_id = 0;
}

void Logins::erase_expired_sessions() {
  const auto is_expired = [&](PlayerId player, const SessionState& session) {
    if (session.login || !session.pending_requests.empty()) return false;
    const Account* account = players_.accounts.find(player);
    return account == nullptr || has_expired(account->logout_time);
  };
  for (const PlayerId player : players_.sessions.select_keys(is_expired)) {
    const SessionState& session = players_.sessions.get(player);
    if (Account* account = players_.accounts.find_mutable(player);
        context_.rules_version >= 2 && account != nullptr &&
        account->client_id == session.client_id) {
      account->highest_expired_update_number = session.updates.highest_number;
    }
    players_.sessions.erase(player);
  }
}

bool Logins::has_expired(ClusterTime end_time) const {
  return context_.now - end_time > Milliseconds(context_.settings.request_retention_ms());
}

}  // namespace subspace
