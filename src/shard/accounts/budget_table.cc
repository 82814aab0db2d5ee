#include "shard/accounts/budget_table.h"

#include <algorithm>

namespace subspace {
namespace {

// Logins that a client abandons must not lock its account out for long.
constexpr Milliseconds kMaxLoginOverdraft = 2s;

}  // namespace

BudgetState BudgetTable::get_state(PlayerId player) const {
  const BudgetState* state = states_.find(player);
  return state != nullptr ? *state : BudgetState();
}

void BudgetTable::charge_login(PlayerId player) {
  if (!context_.rules.charges_logins) return;
  ClusterTime& full_time = states_.get_mutable(player)[kCpuBudget];
  if (full_time - context_.now > kBudgetBursts[kCpuBudget] + kMaxLoginOverdraft) return;
  full_time = std::max(full_time, context_.now) + kMaxUnreportedDebt;
}

void BudgetTable::charge_new_channel(PlayerId player) {
  const uint64_t debt_ms =
      kNewChannelBytes * Milliseconds(1h).count() / context_.settings.max_stored_bytes_per_hour();
  ClusterTime& full_time = states_.get_mutable(player)[kStorageBudget];
  full_time = std::max(full_time, context_.now) + Milliseconds(debt_ms);
}

void BudgetTable::merge_state(PlayerId player, const BudgetState& reported) {
  BudgetState& state = states_.get_mutable(player);
  std::ranges::transform(state, reported, state.begin(), std::ranges::max);
}

void BudgetTable::erase_full_budgets() {
  const auto is_full = [&](PlayerId /*player*/, const BudgetState& state) {
    return std::ranges::max(state) <= context_.now;
  };
  for (const PlayerId player : states_.select_keys(is_full)) states_.erase(player);
}

}  // namespace subspace
