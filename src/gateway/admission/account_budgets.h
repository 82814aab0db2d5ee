#pragma once

#include <array>

#include "gateway/gateway_context.h"
#include "model/account_limits.h"
#include "shard/accounts/budget_state.h"

namespace subspace {

// Each kind of work may use this many eighths of the CPU budget's burst, so that downloads leave
// some to reads, and those to chat and landings.
enum class CpuUse : uint8_t { kDefinition = 4, kRead = 5, kChatBacklog = 6, kLanding = 8 };

// Enforces an account's budgets for one connection. It starts from the state that the player's
// shard has stored, and reports their use to it.
class AccountBudgets {
 public:
  AccountBudgets(GatewayContext& context, PlayerLink& link) : context_(context), link_(link) {}

  // Call it once the login is granted, before any other method.
  void load_state(bool is_service);

  // These three charge a request that they admit.
  Refusal admit_read_request();
  Refusal admit_stored_bytes(size_t byte_count);
  Refusal admit_cpu_time(Duration cost);
  // A landing is charged when it is written, so this charges only one that the new one replaces.
  Refusal admit_landing(const Viewer& viewer);

  // These two may overdraw the budget.
  void charge_stored_bytes(size_t byte_count);
  void charge_cpu_time(Duration cost);

  // How long work of this kind has to wait. A result above zero counts in the statistics.
  Duration get_cpu_delay(CpuUse use);
  v1::Error make_cpu_refusal(Duration delay) const;

 private:
  AccountLimits get_limits() const { return {context_.settings, is_service_}; }
  Duration get_debt(BudgetKind kind) const;
  Duration get_delay(BudgetKind kind, Duration max_debt);
  Duration convert_bytes_to_debt(size_t byte_count) const;
  void add_debt(BudgetKind kind, Duration debt);

  GatewayContext& context_;
  PlayerLink& link_;
  bool is_service_ = false;
  // By BudgetKind: when the bucket is full again, and what the shard knows of that.
  std::array<MonotonicTime, kBudgetKindCount> full_times_{};
  std::array<MonotonicTime, kBudgetKindCount> reported_full_times_{};
};

}  // namespace subspace
