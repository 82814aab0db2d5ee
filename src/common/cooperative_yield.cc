#include "common/cooperative_yield.h"

#include <optional>
#include <thread>
#include <utility>

namespace subspace {
namespace {

std::optional<YieldPolicy>& get_thread_policy() {
  thread_local std::optional<YieldPolicy> policy;
  return policy;
}

}  // namespace

bool YieldPolicy::should_yield(MonotonicTime now) {
  if (std::exchange(last_run_time_, now) <= now - kMinIdleTime) {
    burst_start_time_ = slice_start_time_ = now;
  }
  return now - slice_start_time_ >= kYieldInterval && now - burst_start_time_ < kMaxBurstAge;
}

void enable_cooperative_yield() {
  if (!get_thread_policy()) get_thread_policy().emplace();
}

void yield_if_due() {
  std::optional<YieldPolicy>& policy = get_thread_policy();
  if (!policy || !policy->should_yield(std::chrono::steady_clock::now())) return;
  std::this_thread::yield();
  policy->record_resumption(std::chrono::steady_clock::now());
}

}  // namespace subspace
