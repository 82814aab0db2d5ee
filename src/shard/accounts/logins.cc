#include "shard/accounts/logins.h"

#include "common/path_counter.h"
#include "shard/requests/replies.h"

namespace subspace {
namespace {

// The epoch of a restore is its time in seconds, and no shard grants this many logins a second.
constexpr uint64_t kLoginIdsPerEpoch = uint64_t{1} << 20;
constexpr size_t kMaxPastClientsWithoutUpdates = 16;

bool has_sent_updates(const std::pair<const uint64_t, PastClient>& entry) {
  return entry.second.updates.highest_number != 0;
}

// These only serve to recognize a delayed Login, so they do not count toward kMaxClientCount.
void trim_clients_without_updates(std::map<uint64_t, PastClient>& clients) {
  std::vector<std::pair<ClusterTime, uint64_t>> candidates;
  for (const auto& entry : clients) {
    if (!has_sent_updates(entry)) candidates.emplace_back(entry.second.end_time, entry.first);
  }
  if (candidates.size() >= kMaxPastClientsWithoutUpdates)
    clients.erase(std::ranges::min(candidates).second);
}

v1::Error make_replaced_error() {
  return make_error(v1::LOGIN_REPLACED, "another client or the operator has ended this login");
}

// Not LOGIN_REPLACED: the cause may be a delayed attempt that the client has given up on, so the
// client must be free to reconnect.
v1::Error make_resumed_error() {
  return make_error(v1::UNAVAILABLE,
                    "another connection with this client_id has resumed the login");
}

v1::Error make_ending_warp_error(PlayerId player) {
  return make_error(v1::UNAVAILABLE,
                    "the warp of player_id {} ends once another shard has answered", player);
}

}  // namespace

v1::Error explain_fence(const Account* account, uint64_t client_id, const v1::Settings& settings) {
  if (account == nullptr || account->client_id != client_id) return make_replaced_error();
  if (account->is_online) return make_resumed_error();
  return make_login_timeout_error(settings);
}

Logins::Logins(const ShardContext& context, RecordSet& records, PlayerTables& players,
               PlayerClocks& clocks, const FloorPromise& floor, const ReferenceTime& reference,
               Mailboxes& mailboxes, uint64_t epoch)
    : context_(context),
      players_(players),
      clocks_(clocks),
      floor_(floor),
      reference_(reference),
      mailboxes_(mailboxes),
      epoch_base_id_(epoch > 1 ? epoch * kLoginIdsPerEpoch : 0),
      last_login_id_(records, RecordKind::kLastLoginId) {}

void Logins::log_in(const Origin& origin, const LoginCommand& command) {
  if (command.requires_reconnection && !is_reconnection(command)) {
    return context_.send_reply(
        origin,
        make_error_reply(make_error(v1::OVERLOADED, "this node admits only reconnections now")));
  }
  if (const Refusal refusal = check_erasure(command)) {
    return context_.send_reply(origin, make_error_reply(*refusal));
  }
  if (command.account_start == AccountStart::kNone &&
      players_.accounts.find(command.player) == nullptr) {
    return context_.send_reply(origin, make_error_reply(make_unknown_player_error(command.player)));
  }
  Account& account = find_or_create_account(command);
  SessionState& session = players_.sessions.get_mutable(command.player);
  erase_past_clients(command.player, session, /*only_expired=*/true);
  if (session.login && session.login->origin == origin) {
    SUBSPACE_COUNT_PATH("login_command_repeated");
  } else {
    Refusal refusal = check_login(origin, command, account, session);
    if (!refusal) refusal = begin_connection(origin, command, account, session);
    if (refusal) return context_.send_reply(origin, make_error_reply(*refusal));
  }
  if (context_.listener != nullptr) {
    context_.listener->on_login_granted(command.player, *session.login, account);
  }
}

bool Logins::is_reconnection(const LoginCommand& command) const {
  const SessionState* session = players_.sessions.find(command.player);
  return session != nullptr && session->client_id == command.client_id;
}

uint64_t Logins::allocate_login_id() {
  return last_login_id_.get_mutable() = std::max(last_login_id_.get(), get_epoch_base_id()) + 1;
}

// A login of another epoch follows all that the backup holds, and precedes all of this epoch.
bool Logins::is_after_previous_login(uint64_t login_id, const LoginCommand& command) const {
  return command.previous_login_id != 0 &&
         login_id > std::max(command.previous_login_id, get_epoch_base_id());
}

// A login must not continue past the erasure of its account, in a new one at another time.
Refusal Logins::check_erasure(const LoginCommand& command) const {
  if (const Account* erased = players_.erased_accounts.find(command.player)) {
    SUBSPACE_RETURN_IF_REFUSED(check_not_banned(command.player, *erased, context_.now));
    if (is_after_previous_login(erased->login_id, command)) return make_replaced_error();
  }
  // An erasure before rules version 3 left no record. An account of another epoch may instead be
  // missing because it is newer than the backup.
  const Account* account = players_.accounts.find(command.player);
  if (command.previous_login_id > get_epoch_base_id() &&
      command.previous_login_id < last_login_id_.get() &&
      (account == nullptr || account->login_id == 0)) {
    return make_replaced_error();
  }
  return std::nullopt;
}

Refusal Logins::check_login(const Origin& origin, const LoginCommand& command,
                            const Account& account, const SessionState& session) const {
  SUBSPACE_RETURN_IF_REFUSED(check_not_banned(command.player, account, context_.now));
  if (session.must_stop_warp) return make_ending_warp_error(command.player);
  if (session.login && session.login->origin.gateway_id == origin.gateway_id &&
      session.login->origin.call_number > origin.call_number) {
    return explain_fence(&account, command.client_id, context_.settings);
  }
  if (command.client_id == account.client_id) return std::nullopt;
  if (is_after_previous_login(account.login_id, command)) return make_replaced_error();
  // An attempt that the client abandoned before its first Welcome has no previous_login_id.
  if (context_.rules.tracks_former_clients && command.previous_login_id == 0 &&
      session.past_clients.contains(command.client_id)) {
    return make_replaced_error();
  }
  const size_t past_client_count = std::ranges::count_if(session.past_clients, has_sent_updates);
  if (past_client_count + 1 >= kMaxClientCount) {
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
  return players_.create_account(
      command.player, {.clock = Clock::make_running(subspace, context_.now), .min_stamp = floor});
}

Refusal Logins::begin_connection(const Origin& origin, const LoginCommand& command,
                                 Account& account, SessionState& session) {
  const uint64_t login_id = allocate_login_id();
  // A restore ends every login: its client has since lost track of its controls and its warp.
  if (session.login && account.client_id == command.client_id &&
      session.login->first_login_id > get_epoch_base_id()) {
    if (context_.listener != nullptr) {
      context_.listener->on_connection_fenced(*session.login, make_resumed_error());
    }
    // The notice is repeated until the client shows that it has received a Welcome of this login.
    session.login->was_advanced &= command.previous_login_id < session.login->first_login_id;
  } else {
    end_login(command.player, make_replaced_error());
    // Requests in flight defer the end of an open-ended warp, and the new login would extend it.
    if (context_.rules.refuses_login_during_ending_warp && account.clock.is_open_ended &&
        account.clock.is_warping(context_.now)) {
      return make_ending_warp_error(command.player);
    }
    clocks_.apply_login(command.player, session);
    switch_client(command.player, account, session, command.client_id);
    session.login = Login{.first_login_id = login_id,
                          .was_advanced = std::exchange(account.was_advanced, false)};
  }
  session.login->login_id = login_id;
  session.login->origin = origin;
  account.login_id = login_id;
  account.client_id = command.client_id;
  account.is_online = true;
  account.awaits_first_login = false;
  return std::nullopt;
}

void Logins::switch_client(PlayerId player, Account& account, SessionState& session,
                           uint64_t client_id) {
  if (account.client_id != client_id) {
    const ExpiredIds ids = players_.former_clients.take_ids(player, client_id);
    store_former_client(player, account);
    account.highest_expired_request_id = ids.request_id;
    account.highest_expired_update_number = ids.update_number;
  }
  const bool replaces_client = session.client_id != 0 && session.client_id != client_id;
  if (session.updates.highest_number != 0 ||
      (context_.rules.tracks_former_clients && replaces_client)) {
    if (session.updates.highest_number == 0) trim_clients_without_updates(session.past_clients);
    session.past_clients[session.client_id] = {std::move(session.updates), context_.now};
  }
  auto past = session.past_clients.extract(client_id);
  const uint64_t expired_number = account.highest_expired_update_number;
  session.updates =
      past ? std::move(past.mapped().updates) : UpdateWindow{expired_number, expired_number};
  session.client_id = client_id;
}

void Logins::store_former_client(PlayerId player, const Account& account) {
  players_.former_clients.raise_ids(player,
                                    {account.client_id, account.highest_expired_request_id,
                                     account.highest_expired_update_number},
                                    context_.rules);
}

void Logins::erase_past_clients(PlayerId player, SessionState& session, bool only_expired) {
  std::erase_if(session.past_clients, [&](const auto& entry) {
    const auto& [client_id, client] = entry;
    if (only_expired && !has_expired(client.end_time)) return false;
    players_.former_clients.raise_ids(player, {client_id, 0, client.updates.highest_number},
                                      context_.rules);
    return true;
  });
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
  if (context_.rules.ends_warp_on_revoked_login) clocks_.revoke_warp(player);
  Account& account = players_.accounts.get_mutable(player);
  store_former_client(player, account);
  account.awaits_first_login |= context_.rules.preserves_first_login && account.login_id == 0;
  account.login_id = allocate_login_id();
  account.client_id = 0;
}

void Logins::revoke_group_controls(PlayerId player) {
  const Account& account = players_.accounts.get(player);
  if (!context_.rules.revokes_group_controls || !account.is_online) return;
  const std::set<GroupId>& groups = account.get_lists().groups;
  for (const ShardId shard : players_.sessions.get(player).login->control_shards) {
    mailboxes_.send(shard, PilotGroupsChange{player, {groups.begin(), groups.end()}});
  }
}

void Logins::erase_expired_sessions() {
  const auto is_expired = [&](PlayerId player, const SessionState& session) {
    if (session.login || !session.pending_requests.empty()) return false;
    const Account* account = players_.accounts.find(player);
    return account == nullptr || has_expired(account->logout_time);
  };
  for (const PlayerId player : players_.sessions.select_keys(is_expired)) {
    SessionState& session = players_.sessions.get_mutable(player);
    erase_past_clients(player, session, /*only_expired=*/false);
    if (Account* account = players_.accounts.find_mutable(player);
        context_.rules.records_expired_ids && account != nullptr &&
        account->client_id == session.client_id) {
      account->highest_expired_update_number = session.updates.highest_number;
    } else {
      players_.former_clients.raise_ids(
          player, {session.client_id, 0, session.updates.highest_number}, context_.rules);
    }
    players_.sessions.erase(player);
  }
}

bool Logins::has_expired(ClusterTime end_time) const {
  return context_.now - end_time > Milliseconds(context_.settings.request_retention_ms());
}

}  // namespace subspace
