#include "shard/accounts/account.h"

#include <algorithm>

#include "model/account_limits.h"
#include "shard/requests/replies.h"

namespace subspace {
namespace {

// A ban or a mute.
struct Restriction {
  bool is_active(ClusterTime now) const { return is_set && (!end_time || now < *end_time); }

  int64_t get_remaining_ms(ClusterTime now) const {
    return is_active(now) && end_time ? (*end_time - now).count() : 0;
  }

  Refusal check_inactive(PlayerId player, const char* adjective, ClusterTime now) const {
    if (!is_active(now)) return std::nullopt;
    return make_error(v1::PERMISSION_DENIED, "player_id {} is {}{}", player, adjective,
                      end_time ? fmt::format(" for another {} ms", get_remaining_ms(now)) : "");
  }

  bool is_set = false;
  std::optional<ClusterTime> end_time;
};

Restriction get_ban(const Account& account) {
  return {account.is_banned, account.get_lists().ban_end_time};
}

Restriction get_mute(const Account& account) {
  return {account.is_muted, account.get_lists().mute_end_time};
}

// Adds `unit_count` to `launched_count`, which may exceed an allowance that was lowered today.
Refusal charge_units(uint64_t& launched_count, uint64_t unit_count, uint64_t allowance,
                     const std::string& allowance_name) {
  if (unit_count > allowance - std::min(allowance, launched_count)) {
    return make_error(v1::LIMIT_EXCEEDED,
                      "cargo of {} units, after {} launched today, exceeds {} {}", unit_count,
                      launched_count, allowance_name, allowance);
  }
  launched_count += unit_count;
  return std::nullopt;
}

Refusal charge_goods(Account& account, const GoodsList& new_goods, const v1::Settings& settings,
                     ClusterTime now) {
  const auto day = static_cast<uint32_t>(now.value / kDay.count());
  uint64_t other_units = 0;
  std::map<uint32_t, uint64_t> units_by_good;
  if (day == account.launch_day) {
    other_units = account.launched_goods;
    units_by_good = account.get_lists().launched_units_by_good;
  }
  GoodsList other_goods;
  const auto& allowances = settings.good_allowances();
  for (const v1::Goods& goods : new_goods) {
    const auto allowance =
        std::ranges::find(allowances, goods.good_id(), &v1::GoodAllowance::good_id);
    if (allowance == allowances.end()) {
      *other_goods.Add() = goods;
      continue;
    }
    SUBSPACE_RETURN_IF_REFUSED(charge_units(units_by_good[goods.good_id()], goods.quantity(),
                                            allowance->daily_allowance(),
                                            fmt::format("good_allowances.{} =", goods.good_id())));
  }
  SUBSPACE_RETURN_IF_REFUSED(charge_units(other_units, count_units(other_goods),
                                          settings.daily_goods_allowance(),
                                          "daily_goods_allowance"));
  account.launch_day = day;
  account.launched_goods = other_units;
  if (units_by_good != account.get_lists().launched_units_by_good) {
    account.get_mutable_lists().launched_units_by_good = std::move(units_by_good);
  }
  return std::nullopt;
}

}  // namespace

const AccountLists& Account::get_lists() const {
  static const AccountLists kEmptyLists;
  return lists ? *lists : kEmptyLists;
}

AccountLists& Account::get_mutable_lists() {
  if (!lists) lists = std::make_shared<AccountLists>();
  return *lists;
}

Refusal charge_launch(Account& account, const GoodsList& new_goods, const v1::Settings& settings,
                      ClusterTime now) {
  if (account.lists) {
    std::erase_if(
        account.lists->future_removals,
        [time = account.clock.get_time(now)](UniverseTime stamp) { return stamp <= time; });
  }
  const size_t vessel_count = account.vessel_count + account.get_lists().future_removals.size();
  const AccountLimits limits{settings, account.is_service};
  if (vessel_count >= limits.get_vessel_count()) {
    return make_error(v1::LIMIT_EXCEEDED, "vessel count {} exceeds {}max_vessels_per_account {}",
                      vessel_count + 1, limits.get_prefix(), limits.get_vessel_count());
  }
  SUBSPACE_RETURN_IF_REFUSED(charge_goods(account, new_goods, settings, now));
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

Refusal check_not_banned(PlayerId player, const Account& account, ClusterTime now) {
  return get_ban(account).check_inactive(player, "banned", now);
}

Refusal check_not_muted(PlayerId player, const Account& account, ClusterTime now) {
  return get_mute(account).check_inactive(player, "muted", now);
}

void change_restrictions(Account& account, const v1::ChangeAccount& request, ClusterTime now) {
  const auto set_end_time = [&](std::optional<ClusterTime> AccountLists::* field,
                                int64_t duration_ms) {
    std::optional<ClusterTime> end_time;
    if (duration_ms != 0) end_time = now + Milliseconds(duration_ms);
    if (end_time != account.get_lists().*field) account.get_mutable_lists().*field = end_time;
  };
  if (request.has_is_banned()) {
    account.is_banned = request.is_banned();
    set_end_time(&AccountLists::ban_end_time, request.ban_duration_ms());
  }
  if (request.has_is_muted()) {
    account.is_muted = request.is_muted();
    set_end_time(&AccountLists::mute_end_time, request.mute_duration_ms());
  }
}

void copy_permanent_fields(const Account& source, Account& destination) {
  destination.login_id = source.login_id;
  destination.is_banned = source.is_banned;
  destination.is_muted = source.is_muted;
  const AccountLists& lists = source.get_lists();
  if (lists.ban_end_time) destination.get_mutable_lists().ban_end_time = lists.ban_end_time;
  if (lists.mute_end_time) destination.get_mutable_lists().mute_end_time = lists.mute_end_time;
}

v1::Account describe_account(PlayerId player, const Account& account, ClusterTime now) {
  v1::Account message;
  message.set_player_id(player.value);
  *message.mutable_clock() = make_clock_result(account.clock, now, account.is_online);
  for (const GroupId group : account.get_lists().groups) message.add_group_ids(group.value);
  for (const PlayerId blocked : account.get_lists().blocked_players) {
    message.add_blocked_player_ids(blocked.value);
  }
  message.set_is_banned(get_ban(account).is_active(now));
  message.set_remaining_ban_ms(get_ban(account).get_remaining_ms(now));
  message.set_is_service(account.is_service);
  message.set_is_muted(get_mute(account).is_active(now));
  message.set_remaining_mute_ms(get_mute(account).get_remaining_ms(now));
  message.set_stops_offline(account.stops_offline);
  message.set_vessel_count(account.vessel_count);
  message.set_idle_ms(account.is_online ? 0 : (now - account.logout_time).count());
  return message;
}

}  // namespace subspace
