#pragma once

#include "shard/accounts/budget_state.h"
#include "shard/records/record_map.h"
#include "shard/shard_context.h"

namespace subspace {

// The budgets of the accounts that have used any lately.
class BudgetTable {
 public:
  BudgetTable(const ShardContext& context, RecordSet& records)
      : context_(context), states_(records, RecordKind::kBudgets) {}

  BudgetState get_state(PlayerId player) const;

  void charge_login(PlayerId player);
  // The gateway charges it too, but only if the reply reaches the connection.
  void charge_new_channel(PlayerId player);
  // Keeps the later time of each bucket, so reports may be repeated and reordered.
  void merge_state(PlayerId player, const BudgetState& reported);
  void erase_full_budgets();

 private:
  const ShardContext& context_;
  RecordMap<PlayerId, BudgetState> states_;
};

}  // namespace subspace
