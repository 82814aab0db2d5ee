#include "gateway/admission/account_budgets.h"

#include <algorithm>
#include <chrono>

#include "gateway/admission/cpu_costs.h"

namespace subspace {
namespace {

v1::Error add_retry_delay(v1::Error error, Duration delay) {
  error.set_retry_after_ms(
      std::min<int64_t>(std::chrono::ceil<Milliseconds>(delay).count(), UINT32_MAX));
  return error;
}

}  // namespace

void AccountBudgets::load_state(bool is_service) {
  is_service_ = is_service;
  const MonotonicTime now = context_.loop.get_time();
  const ClusterTime log_time = link_.get_log_time();
  std::ranges::transform(
      link_.get_initial_budgets(), full_times_.begin(),
      [&](ClusterTime full_time) { return now + (std::max(full_time, log_time) - log_time); });
  reported_full_times_ = full_times_;
}

Refusal AccountBudgets::admit_read_request() {
  const uint32_t rate = get_limits().get_reads_per_second();
  const Duration debt = Duration(1s) / rate;
  if (const Duration delay = get_delay(kReadRateBudget, kBudgetBursts[kReadRateBudget] - debt);
      delay > 0s) {
    return add_retry_delay(make_error(v1::RATE_LIMITED, "reads exceed {}max_reads_per_second {}",
                                      get_limits().get_prefix(), rate),
                           delay);
  }
  add_debt(kReadRateBudget, debt);
  return {};
}

// Half of a request may overdraw the budget. So the whole burst is usable for definitions although
// each request is a little larger, and a full bucket admits a request of any size.
Refusal AccountBudgets::admit_stored_bytes(size_t byte_count) {
  const Duration debt = convert_bytes_to_debt(byte_count);
  const Duration max_debt = std::max<Duration>(kBudgetBursts[kStorageBudget] - debt / 2, 0s);
  if (const Duration delay = get_delay(kStorageBudget, max_debt); delay > 0s) {
    return add_retry_delay(
        make_error(v1::RATE_LIMITED,
                   "storing {} more bytes exceeds the account's {}max_stored_bytes_per_hour {}",
                   byte_count, get_limits().get_prefix(), get_limits().get_stored_bytes_per_hour()),
        delay);
  }
  add_debt(kStorageBudget, debt);
  return {};
}

Refusal AccountBudgets::admit_cpu_time(Duration cost) {
  if (const Duration delay = get_cpu_delay(CpuUse::kLanding); delay > 0s) {
    return make_cpu_refusal(delay);
  }
  charge_cpu_time(cost);
  return {};
}

Refusal AccountBudgets::admit_landing(const Viewer& viewer) {
  return admit_cpu_time(viewer.is_landing_pending() ? kAbandonedLandingCost : 0s);
}

void AccountBudgets::charge_stored_bytes(size_t byte_count) {
  add_debt(kStorageBudget, convert_bytes_to_debt(byte_count));
}

void AccountBudgets::charge_cpu_time(Duration cost) {
  add_debt(kCpuBudget, cost * (1s / 1us) / get_limits().get_cpu_us_per_second());
}

Duration AccountBudgets::get_cpu_delay(CpuUse use) {
  return get_delay(kCpuBudget, kBudgetBursts[kCpuBudget] * static_cast<int>(use) / 8);
}

v1::Error AccountBudgets::make_cpu_refusal(Duration delay) const {
  return add_retry_delay(
      make_error(v1::RATE_LIMITED,
                 "the account's reads and landings exceed {}max_cpu_us_per_second {}",
                 get_limits().get_prefix(), get_limits().get_cpu_us_per_second()),
      delay);
}

Duration AccountBudgets::get_debt(BudgetKind kind) const {
  return std::max<Duration>(full_times_[kind] - context_.loop.get_time(), 0s);
}

Duration AccountBudgets::get_delay(BudgetKind kind, Duration max_debt) {
  const Duration delay = std::max<Duration>(get_debt(kind) - max_debt, 0s);
  if (delay > 0s) ++context_.statistics.throttle_counts[kind];
  return delay;
}

Duration AccountBudgets::convert_bytes_to_debt(size_t byte_count) const {
  const double hours = static_cast<double>(byte_count) /
                       static_cast<double>(get_limits().get_stored_bytes_per_hour());
  return std::chrono::duration_cast<Duration>(hours * 1h);
}

void AccountBudgets::add_debt(BudgetKind kind, Duration debt) {
  const MonotonicTime now = context_.loop.get_time();
  full_times_[kind] = std::max(full_times_[kind], now) + debt;
  // A storing request enters the log anyway, so a report beside it costs little.
  const MonotonicTime known_time =
      kind == kStorageBudget ? now : std::max(reported_full_times_[kind], now);
  if (full_times_[kind] <= known_time + kMaxUnreportedDebt) return;
  reported_full_times_ = full_times_;
  BudgetState state;
  std::ranges::transform(full_times_, state.begin(), [&](MonotonicTime full_time) {
    return link_.get_log_time() + std::chrono::ceil<Milliseconds>(full_time - now);
  });
  link_.report_budgets(state);
}

}  // namespace subspace
