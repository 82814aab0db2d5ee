#include "shard/account.h"

#include "shard/replies.h"

namespace subspace {

const AccountLists& Account::get_lists() const {
  static const AccountLists kEmptyLists;
  return lists ? *lists : kEmptyLists;
}

AccountLists& Account::get_mutable_lists() {
  if (!lists) lists = std::make_shared<AccountLists>();
  return *lists;
}

Refusal charge_launch(Account& account, uint64_t goods_count, const v1::Settings& settings,
                      ClusterTime now) {
  if (account.lists) {
    std::erase_if(
        account.lists->future_removals,
        [time = account.clock.get_time(now)](UniverseTime stamp) { return stamp <= time; });
  }
  const size_t vessel_count = account.vessel_count + account.get_lists().future_removals.size();
  if (vessel_count >= settings.max_vessels_per_account()) {
    return make_error(v1::LIMIT_EXCEEDED, "vessel count {} exceeds max_vessels_per_account {}",
                      vessel_count + 1, settings.max_vessels_per_account());
  }
  const auto day = static_cast<uint32_t>(now.value / kDay.count());
  const uint64_t launched_goods = day == account.launch_day ? account.launched_goods : 0;
  if (goods_count > settings.daily_goods_allowance() - launched_goods) {
    return make_error(
        v1::LIMIT_EXCEEDED,
        "cargo of {} units, after {} launched today, exceeds daily_goods_allowance {}", goods_count,
        launched_goods, settings.daily_goods_allowance());
  }
  account.launch_day = day;
  account.launched_goods = launched_goods + goods_count;
  ++account.vessel_count;
  return std::nullopt;
}

void refund_vessel(Account& account, UniverseTime removal_stamp, ClusterTime now) {
  // The vessel may have been launched before the account was erased and created again.
  if (account.vessel_count == 0) return;
  --account.vessel_count;
  if (removal_stamp > account.clock.get_time(now)) {
    account.get_mutable_lists().future_removals.push_back(removal_stamp);
  }
}

Refusal set_player_blocked(Account& account, const v1::BlockPlayer& request,
                           const v1::Settings& settings) {
  const PlayerId player(request.player_id());
  std::set<PlayerId>& blocked = account.get_mutable_lists().blocked_players;
  if (!request.is_blocked()) {
    blocked.erase(player);
  } else if (blocked.size() < settings.max_blocked_players() || blocked.contains(player)) {
    blocked.insert(player);
  } else {
    return make_error(v1::LIMIT_EXCEEDED, "blocked player count {} exceeds max_blocked_players {}",
                      blocked.size() + 1, settings.max_blocked_players());
  }
  return std::nullopt;
}

v1::Account describe_account(PlayerId player, const Account& account, ClusterTime now) {
  v1::Account message;
  message.set_player_id(player.value);
  *message.mutable_clock() = make_clock_result(account.clock, now, account.is_online);
  for (const GroupId group : account.get_lists().groups) message.add_group_ids(group.value);
  for (const PlayerId blocked : account.get_lists().blocked_players) {
    message.add_blocked_player_ids(blocked.value);
  }
  message.set_is_banned(account.is_banned);
  message.set_is_muted(account.is_muted);
  message.set_stops_offline(account.stops_offline);
  message.set_vessel_count(account.vessel_count);
  message.set_idle_ms(account.is_online ? 0 : (now - account.logout_time).count());
  return message;
}

}  // namespace subspace
