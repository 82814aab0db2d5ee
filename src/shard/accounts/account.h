#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "model/clock.h"
#include "model/refusal.h"
#include "shard/records/format_version.h"
#include "shard/vessels/goods.h"
#include "subspace/v1/operator.pb.h"
#include "subspace/v1/settings.pb.h"

namespace subspace {

// The parts of an account that vary in size, or that most accounts lack.
struct AccountLists {
  std::set<GroupId> groups;
  std::set<PlayerId> blocked_players;
  // The stamps at which other players removed vessels of this account's quota. Each counts until
  // the account's time reaches it, or a refused launch would reveal a removal in the future.
  std::vector<UniverseTime> future_removals;

  FieldsSince<2> since_version_2;
  // Units launched on Account::launch_day, of the goods that have an allowance of their own.
  std::map<uint32_t, uint64_t> launched_units_by_good;
  // Empty unless the ban or the mute is temporary.
  std::optional<ClusterTime> ban_end_time;
  std::optional<ClusterTime> mute_end_time;
};

// The permanent state of a player. Every replica holds all its accounts in memory.
struct Account {
  const AccountLists& get_lists() const;
  AccountLists& get_mutable_lists();

  Clock clock;
  // The time of the last sync or advance, or the promised cleanup floor at creation.
  UniverseTime min_stamp;
  // Of the newest login, current or ended.
  uint64_t login_id = 0;
  uint64_t client_id = 0;
  ClusterTime logout_time;
  // Units launched on `launch_day`, which counts days of cluster time, of the other goods.
  uint64_t launched_goods = 0;
  uint32_t launch_day = 0;
  // Live vessels with this account as launcher, and separations in flight.
  uint32_t vessel_count = 0;
  // Null until a list is first changed.
  std::shared_ptr<AccountLists> lists;
  bool is_online = false;
  bool is_banned = false;
  bool is_muted = false;
  bool stops_offline = false;
  bool was_advanced = false;

  FieldsSince<2> since_version_2;
  // The highest request id and update number of `client_id` whose outcome has expired. They keep
  // a retry of any age from taking effect again. FormerClients has those of other clients.
  uint64_t highest_expired_request_id = 0;
  uint64_t highest_expired_update_number = 0;

  FieldsSince<3> since_version_3;
  // The account has had no login, although a kick or an erasure has given it a `login_id`.
  bool awaits_first_login = false;

  FieldsSince<4> since_version_4;
  bool is_service = false;
};

// Charges one new vessel with `new_goods` to the quota and the allowances.
Refusal charge_launch(Account& account, const GoodsList& new_goods, const v1::Settings& settings,
                      ClusterTime now);
void refund_vessel(Account& account, UniverseTime removal_stamp, ClusterTime now);

Refusal set_player_blocked(Account& account, const v1::BlockPlayer& request,
                           const v1::Settings& settings);

Refusal check_not_banned(PlayerId player, const Account& account, ClusterTime now);
Refusal check_not_muted(PlayerId player, const Account& account, ClusterTime now);
// Applies the ban and the mute of `request`, if it has any.
void change_restrictions(Account& account, const v1::ChangeAccount& request, ClusterTime now);
// Copies what outlasts an erasure: the ban, the mute and the login id.
void copy_permanent_fields(const Account& source, Account& destination);

v1::Account describe_account(PlayerId player, const Account& account, ClusterTime now);

}  // namespace subspace
