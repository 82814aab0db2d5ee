#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "common/time.h"

// An account's budgets are token buckets. Its gateway enforces them and its shard stores them, so
// that they outlast connections. A bucket's debt is the time until it is full again.

namespace subspace {

// The values are part of the record format.
enum BudgetKind : uint8_t { kStorageBudget = 0, kCpuBudget = 1, kReadRateBudget = 2 };
inline constexpr size_t kBudgetKindCount = 3;

// By BudgetKind: the debt at which the bucket is empty.
inline constexpr std::array<Milliseconds, kBudgetKindCount> kBudgetBursts = {1h, 60s, 10s};
// A gateway may leave this much debt unreported, so that light use adds nothing to the log. Each
// login adds as much to the CPU budget, which bounds what reconnecting can gain.
inline constexpr Milliseconds kMaxUnreportedDebt = 250ms;

// A channel stays in the memory of three replicas for ever, so it costs more than its bytes.
inline constexpr size_t kNewChannelBytes = size_t{64} << 10;

// By BudgetKind: when the bucket is full again.
using BudgetState = std::array<ClusterTime, kBudgetKindCount>;

}  // namespace subspace
