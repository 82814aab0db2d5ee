#include "shard_link/player_registry.h"

#include <absl/container/inlined_vector.h>

namespace subspace {
namespace {

constexpr size_t kPrefetchedListenerBytes = 128;

}  // namespace

void PlayerRegistry::add_pending_login(PlayerLink& player) {
  pending_logins_[player.login_call_] = &player;
}

bool PlayerRegistry::remove_player(PlayerLink& player) {
  freeze_time(player);
  pending_logins_.erase(player.login_call_);
  return players_by_login_id_.erase(player.login_id_) > 0;
}

std::vector<link::Claim> PlayerRegistry::list_claims() const {
  std::vector<link::Claim> claims;
  for (const auto& [login_id, player] : players_by_login_id_) {
    claims.push_back({player->login_.player, player->login_.client_id, login_id});
  }
  return claims;
}

void PlayerRegistry::confirm_payload(uint64_t login_id, VesselId vessel, CallId call) {
  if (PlayerLink* player = find_player(login_id)) player->patcher_.confirm_update(vessel, call);
}

void PlayerRegistry::forget_payload(uint64_t login_id, VesselId vessel) {
  if (PlayerLink* player = find_player(login_id)) player->patcher_.forget_vessel(vessel);
}

// Each pass follows one pointer of every player, so that the cache misses of a pass overlap.
void PlayerRegistry::prefetch_players(std::span<const uint64_t> login_ids) const {
  absl::InlinedVector<const PlayerLink*, kPrefetchBatchSize> players;
  for (const uint64_t login_id : login_ids) {
    if (const PlayerLink* player = find_player(login_id))
      prefetch_object(players.emplace_back(player));
  }
  for (const PlayerLink* player : players)
    prefetch_bytes(&player->listener_, kPrefetchedListenerBytes);
  for (const PlayerLink* player : players) player->listener_.prefetch_reply_state();
}

bool PlayerRegistry::grant_login(const link::LoginGranted& grant) {
  const auto pending = pending_logins_.find(CallId(grant.call_number));
  if (pending == pending_logins_.end()) return has_player(grant.player.login_id);
  PlayerLink& player = *pending->second;
  pending_logins_.erase(pending);
  player.login_id_ = grant.player.login_id;
  player.log_time_ = &progress_.time;
  player.initial_budgets_ = grant.budgets;
  players_by_login_id_[player.login_id_] = &player;
  store_state(grant.player);
  v1::Welcome welcome = grant.welcome;
  // A login is new until the client shows that it has received one of its Welcomes.
  welcome.set_is_resumed(grant.player.login_id != grant.first_login_id &&
                         player.login_.previous_login_id >= grant.first_login_id);
  player.listener_.on_login_granted(welcome);
  return true;
}

void PlayerRegistry::refuse_login(CallId call, const v1::Error& error) {
  const auto pending = pending_logins_.find(call);
  if (pending == pending_logins_.end()) return;
  PlayerLink& player = *pending->second;
  remove_player(player);
  player.handle_login_refusal(error);
}

void PlayerRegistry::update_player(const link::PlayerState& state) {
  report_change(store_state(state));
}

void PlayerRegistry::fence_player(const link::Fence& fence) {
  if (PlayerLink* player = find_player(fence.login_id)) {
    remove_player(*player);
    player->listener_.on_login_ended(fence.error);
  }
}

void PlayerRegistry::deliver_reply(uint64_t login_id, CallId call, const v1::Reply& reply) {
  if (PlayerLink* player = find_player(login_id)) player->listener_.on_reply(call, reply);
}

void PlayerRegistry::deliver_update_reply(uint64_t login_id, const v1::Reply& reply,
                                          Duration wait) {
  if (PlayerLink* player = find_player(login_id)) player->listener_.on_update_reply(reply, wait);
}

void PlayerRegistry::apply_snapshot(const link::Attached& snapshot) {
  // A fenced link may have missed clock changes, so it keeps the time of the last attachment.
  for (const link::Fence& fence : snapshot.fences) {
    if (PlayerLink* player = find_player(fence.login_id)) freeze_time(*player);
  }
  std::vector<StateChange> changes;
  for (const link::PlayerState& state : snapshot.players) changes.push_back(store_state(state));
  progress_ = snapshot.progress;

  for (const link::Fence& fence : snapshot.fences) fence_player(fence);
  for (const StateChange& change : changes) report_change(change);
}

PlayerLink* PlayerRegistry::find_player(uint64_t login_id) const {
  const auto entry = players_by_login_id_.find(login_id);
  return entry == players_by_login_id_.end() ? nullptr : entry->second;
}

void PlayerRegistry::freeze_time(PlayerLink& player) {
  player.frozen_log_time_ = *player.log_time_;
  player.log_time_ = &player.frozen_log_time_;
}

PlayerRegistry::StateChange PlayerRegistry::store_state(const link::PlayerState& state) {
  PlayerLink* player = find_player(state.login_id);
  if (player == nullptr) return {};
  const StateChange change{state.login_id, player->clock_ != state.clock,
                           player->groups_ != state.groups};
  player->clock_ = state.clock;
  player->groups_ = state.groups;
  return change;
}

void PlayerRegistry::report_change(const StateChange& change) {
  // The first call may destroy the link.
  if (PlayerLink* player = find_player(change.login_id); player && change.has_new_clock) {
    player->listener_.on_clock_changed();
  }
  if (PlayerLink* player = find_player(change.login_id); player && change.has_new_groups) {
    player->listener_.on_groups_changed();
  }
}

}  // namespace subspace
