#pragma once

#include "shard/logins.h"

namespace subspace {

// The operator's requests on accounts. `receive_time` is as in OperatorCommand.
class AccountOperations {
 public:
  AccountOperations(const ShardContext& context, PlayerTables& players, Logins& logins,
                    const FloorPromise& floor)
      : context_(context), players_(players), logins_(logins), floor_(floor) {}

  Refusal create_accounts(const v1::CreateAccounts& request, ClusterTime receive_time,
                          v1::OperatorResult& result);
  bool has_all_accounts(const v1::CreateAccounts& request) const;
  Refusal change_account(const v1::ChangeAccount& request, ClusterTime receive_time,
                         v1::OperatorResult& result);
  // Both return the number of accounts affected.
  uint64_t advance_idle_accounts(const v1::AdvanceIdleAccounts& request, ClusterTime receive_time);
  uint64_t erase_account(PlayerId player);

 private:
  Refusal check_advance(PlayerId player, const Account& account, UniverseTime time) const;

  const ShardContext& context_;
  PlayerTables& players_;
  Logins& logins_;
  const FloorPromise& floor_;
};

}  // namespace subspace
