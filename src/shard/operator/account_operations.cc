#include "shard/operator/account_operations.h"

#include <algorithm>

#include "shard/requests/replies.h"

namespace subspace {
namespace {

Clock make_offline_clock(UniverseTime time, ClusterTime receive_time, bool stops_offline) {
  return {.start_cluster_time = receive_time, .start_time = time, .rate = stops_offline ? 0U : 1U};
}

Clock make_initial_clock(const v1::NewAccount& request, ClusterTime receive_time) {
  const UniverseTime time = request.has_subspace_id()
                                ? get_subspace_time(SubspaceId(request.subspace_id()), receive_time)
                                : UniverseTime(request.time());
  return make_offline_clock(time, receive_time, request.stops_offline());
}

}  // namespace

Refusal AccountOperations::create_accounts(const v1::CreateAccounts& request,
                                           ClusterTime receive_time, v1::OperatorResult& result) {
  const UniverseTime floor = floor_.get_floor();
  const auto is_new = [&](const v1::NewAccount& entry) {
    return players_.accounts.find(PlayerId(entry.player_id())) == nullptr;
  };
  for (const v1::NewAccount& entry : request.accounts()) {
    const UniverseTime time = make_initial_clock(entry, receive_time).get_time(context_.now);
    if (time < floor && is_new(entry)) {
      return make_error(v1::INVALID_ARGUMENT,
                        "time {} of player_id {} is before the cleanup floor {}", time,
                        entry.player_id(), floor);
    }
  }
  for (const v1::NewAccount& entry : request.accounts()) {
    if (!is_new(entry)) continue;
    Account& account = players_.create_account(PlayerId(entry.player_id()),
                                               {.clock = make_initial_clock(entry, receive_time),
                                                .min_stamp = floor,
                                                .logout_time = context_.now,
                                                .stops_offline = entry.stops_offline()});
    account.awaits_first_login = account.login_id != 0;
    for (const uint64_t group : entry.group_ids())
      account.get_mutable_lists().groups.emplace(group);
    result.set_account_count(result.account_count() + 1);
  }
  return std::nullopt;
}

bool AccountOperations::has_all_accounts(const v1::CreateAccounts& request) const {
  return std::ranges::all_of(request.accounts(), [this](const v1::NewAccount& entry) {
    return players_.accounts.find(PlayerId(entry.player_id())) != nullptr;
  });
}

Refusal AccountOperations::change_account(const v1::ChangeAccount& request,
                                          ClusterTime receive_time, v1::OperatorResult& result) {
  const PlayerId player(request.player_id());
  Account* account = players_.accounts.find_mutable(player);
  if (account == nullptr) return change_erased_account(request, result);
  std::set<GroupId> groups = account->get_lists().groups;
  for (const uint64_t group : request.add_group_ids()) groups.emplace(group);
  for (const uint64_t group : request.remove_group_ids()) groups.erase(GroupId(group));
  // An account above a lowered limit may still be changed in any way that adds no group.
  if (groups.size() > context_.settings.max_groups_per_account() &&
      (!context_.rules.tolerates_lowered_limits ||
       !std::ranges::includes(account->get_lists().groups, groups))) {
    return make_error(v1::LIMIT_EXCEEDED, "group count {} exceeds max_groups_per_account {}",
                      groups.size(), context_.settings.max_groups_per_account());
  }
  if (request.has_advance_to_time()) {
    const UniverseTime time(request.advance_to_time());
    SUBSPACE_RETURN_IF_REFUSED(check_advance(player, *account, time));
    advance_account(player, time, receive_time);
  }

  change_restrictions(*account, request, context_.now);
  // A gateway learns of the role at login.
  const bool changes_role = context_.rules.enforces_authority && request.has_is_service() &&
                            request.is_service() != account->is_service;
  if (changes_role) account->is_service = request.is_service();
  // What a service has used would take hours to refill at a player's rates.
  if (SessionState* session = changes_role ? players_.sessions.find_mutable(player) : nullptr)
    session->update_limiter = session->command_limiter = session->refusal_limiter = {};
  if (request.kick() || request.is_banned() || changes_role) logins_.revoke_login(player);
  if (groups != account->get_lists().groups) {
    account->get_mutable_lists().groups = std::move(groups);
    if (!request.remove_group_ids().empty()) logins_.revoke_group_controls(player);
    if (context_.listener != nullptr && account->is_online) {
      context_.listener->on_account_changed(*players_.sessions.get(player).login, *account);
    }
  }
  *result.mutable_account() = describe_account(player, *account, context_.now);
  return std::nullopt;
}

// Of an erased account, only a ban or a mute that it still has can be changed.
Refusal AccountOperations::change_erased_account(const v1::ChangeAccount& request,
                                                 v1::OperatorResult& result) {
  const PlayerId player(request.player_id());
  Account* erased = players_.erased_accounts.find_mutable(player);
  if (erased == nullptr || !(erased->is_banned || erased->is_muted) ||
      !(request.has_is_banned() || request.has_is_muted()) || request.has_advance_to_time() ||
      !request.add_group_ids().empty() || request.is_service()) {
    return make_unknown_player_error(player);
  }
  change_restrictions(*erased, request, context_.now);
  *result.mutable_account() = describe_account(player, *erased, context_.now);
  result.mutable_account()->clear_clock();
  result.mutable_account()->clear_idle_ms();
  return std::nullopt;
}

void AccountOperations::advance_account(PlayerId player, UniverseTime time,
                                        ClusterTime receive_time) {
  Account& account = players_.accounts.get_mutable(player);
  const ClusterTime advance_time = std::min(receive_time, context_.now);
  if (context_.rules.advances_offline_warps && account.clock.is_warping(context_.now) &&
      time < account.clock.stop_time) {
    clocks_.advance_offline_warp(player, time, advance_time);
  } else {
    account.clock = make_offline_clock(time, advance_time, account.stops_offline);
  }
  account.min_stamp = time;
  account.was_advanced = true;
}

Refusal AccountOperations::check_advance(PlayerId player, const Account& account,
                                         UniverseTime time) const {
  if (!players_.is_idle(player)) {
    return make_error(
        v1::INVALID_ARGUMENT,
        "advance_to_time requires player_id {} to be offline, with no pending request", player);
  }
  const UniverseTime current_time = account.clock.get_time(context_.now);
  if (time >= current_time) return std::nullopt;
  return make_error(v1::TARGET_IN_PAST, "advance_to_time {} is earlier than the player's time {}",
                    time, current_time);
}

uint64_t AccountOperations::advance_idle_accounts(const v1::AdvanceIdleAccounts& request,
                                                  ClusterTime receive_time) {
  const UniverseTime time(request.time());
  const std::vector<PlayerId> players =
      players_.accounts.select_keys([&](PlayerId player, const Account& account) {
        return account.clock.get_time(context_.now) < time && players_.is_idle(player) &&
               context_.now - account.logout_time >= Milliseconds(request.min_idle_ms());
      });
  for (const PlayerId player : players) advance_account(player, time, receive_time);
  return players.size();
}

uint64_t AccountOperations::erase_account(PlayerId player) {
  if (players_.accounts.find(player) == nullptr) return 0;
  logins_.revoke_login(player);
  if (context_.rules.retains_bans_of_erased_accounts) {
    copy_permanent_fields(players_.accounts.get(player),
                          players_.erased_accounts.get_mutable(player));
  }
  players_.accounts.erase(player);
  if (SessionState* session = players_.sessions.find_mutable(player)) session->past_clocks.clear();
  return 1;
}

bool AccountOperations::has_chat_of_ended_login(PlayerId player) const {
  const SessionState* session = players_.sessions.find(player);
  return session != nullptr &&
         std::ranges::any_of(session->pending_requests, [&](const PendingRequest& pending) {
           return pending.command.request.has_send_chat() &&
                  !session->has_login(pending.first_login_id);
         });
}

}  // namespace subspace
