#pragma once

#include <optional>
#include <vector>

#include "shard/accounts/session_state.h"
#include "shard/shard_context.h"

// Finds the lower median subspace of all accounts from a bounded sample of each shard.

namespace subspace {

// With this many quantiles of each shard, the median's rank is off by at most 1/64 of the accounts.
inline constexpr size_t kAccountSampleSize = 64;

// Evenly spaced quantiles of the accounts that were online within reference_window_ms, or of all.
// The online_count of each is the number of accounts that it represents.
v1::SubspacePage sample_accounts(const ShardContext& context, const PlayerTables& players,
                                 bool includes_inactive);

// `quantiles` are those of all shards.
std::optional<SubspaceId> find_lower_median(std::vector<v1::Subspace> quantiles);

}  // namespace subspace
