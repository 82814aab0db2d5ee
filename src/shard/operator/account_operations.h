#pragma once

#include "shard/accounts/logins.h"

namespace subspace {

// The operator's requests on accounts. `receive_time` is as in OperatorCommand.
class AccountOperations {
 public:
  AccountOperations(const ShardContext& context, PlayerTables& players, PlayerClocks& clocks,
                    Logins& logins, const FloorPromise& floor)
      : context_(context), players_(players), clocks_(clocks), logins_(logins), floor_(floor) {}

  Refusal create_accounts(const v1::CreateAccounts& request, ClusterTime receive_time,
                          v1::OperatorResult& result);
  bool has_all_accounts(const v1::CreateAccounts& request) const;
  Refusal change_account(const v1::ChangeAccount& request, ClusterTime receive_time,
                         v1::OperatorResult& result);
  // Both return the number of accounts affected.
  uint64_t advance_idle_accounts(const v1::AdvanceIdleAccounts& request, ClusterTime receive_time);
  uint64_t erase_account(PlayerId player);
  // Whether a message that `player` sent in an ended login may still be on its way to its channel.
  bool has_chat_of_ended_login(PlayerId player) const;

 private:
  Refusal check_advance(PlayerId player, const Account& account, UniverseTime time) const;
  // The account is idle, and is not later than `time`.
  void advance_account(PlayerId player, UniverseTime time, ClusterTime receive_time);
  Refusal change_erased_account(const v1::ChangeAccount& request, v1::OperatorResult& result);

  const ShardContext& context_;
  PlayerTables& players_;
  PlayerClocks& clocks_;
  Logins& logins_;
  const FloorPromise& floor_;
};

}  // namespace subspace
