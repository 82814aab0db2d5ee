#include "view/table/quality_controller.h"

#include <algorithm>
#include <vector>

#include "common/path_counter.h"

namespace subspace {
namespace {

constexpr Duration kAdjustmentInterval = 250ms;
// An interval is overloaded if more than this share of its view tasks were late.
constexpr double kMaxLateShare = 0.1;
// A single stall of the process degrades nothing.
constexpr int kMinOverloadedIntervalCount = 3;
// A busy loop needs seconds to catch up after a stall, or to take over the players of a lost
// machine. Small views save little meanwhile.
constexpr int kMinSustainedIntervalCount = 20;
constexpr int kMinCalmIntervalCount = 4;
constexpr double kMaxCalmUtilization = 0.9;
constexpr double kSaturatedUtilization = 0.96;
// A loop that is preempted for this share of all time has no CPU to spare, although it is often
// idle. The kernel does not know which process has urgent work, so a crowd delays that of all.
constexpr double kMaxPreemptedShare = 0.13;
// Of the last interval in the mean of that share.
constexpr double kPreemptionWeight = 0.25;
// Preemption counts only above this share of the busy time. Background threads take less.
constexpr double kMinSharedCpuLoss = 0.3;
constexpr int kLastStep = static_cast<int>(Degradation::kSmallView);
constexpr double kDegradedShare = 0.5;
// Restores every view within 12 intervals.
constexpr double kRestoredShare = 0.25;

// With equal steps, the loop would have queues in half of the intervals.
constexpr Milliseconds kOutputIntervalIncrease = 400ms;
constexpr Milliseconds kOutputIntervalDecrease = 80ms;
// An idle connection gets a keepalive about this often anyway.
constexpr Milliseconds kMaxOutputInterval = 800ms;

}  // namespace

QualityController::QualityController(EventLoop& loop, const ViewOptions& options)
    : loop_(loop),
      options_(options),
      interval_start_(loop.get_time()),
      timer_(loop, [this] { adjust_quality(); }) {
  timer_.start_periodic(kAdjustmentInterval);
}

void QualityController::report_cost(Account& account, double cost, size_t viewer_count) {
  const double viewer_cost = cost / static_cast<double>(std::max<size_t>(viewer_count, 1));
  // Loading a scene is expensive once.
  account.sustained_cost = std::min(viewer_cost, std::exchange(account.last_cost, viewer_cost));
  account.viewer_count = viewer_count;
  if (account.sustained_cost < options_.min_degradable_cost &&
      account.degradation == Degradation::kNone) {
    account.unlink();
  } else if (!account.is_linked()) {
    accounts_.push_back(account);
  }
}

bool QualityController::is_overloaded() const {
  return overloaded_interval_count_ >= kMinOverloadedIntervalCount;
}

size_t QualityController::count_degraded_viewers() const {
  size_t count = 0;
  for (const Account& account : accounts_)
    count += account.degradation == Degradation::kNone ? 0 : account.viewer_count;
  return count;
}

void QualityController::adjust_quality() {
  const MonotonicTime now = loop_.get_time();
  const Duration total_busy_time = loop_.get_busy_time();
  const Duration busy_time = total_busy_time - std::exchange(busy_time_, total_busy_time);
  const bool has_spare_time = busy_time < kMaxCalmUtilization * (now - interval_start_);
  const auto max_late_count = static_cast<size_t>(kMaxLateShare * static_cast<double>(task_count_));
  const bool is_late = late_task_count_ > max_late_count;
  // Then the lowest classes have a backlog, even if all others are on time.
  const bool is_saturated = detect_contention(busy_time, now - interval_start_) ||
                            busy_time > kSaturatedUtilization * (now - interval_start_);
  const bool has_overload = is_late || is_saturated;
  const bool is_severe = very_late_task_count_ > max_late_count;
  adjust_output_interval(is_saturated || queued_task_count_ > max_late_count);
  interval_start_ = now;
  task_count_ = very_late_task_count_ = late_task_count_ = queued_task_count_ = 0;

  overloaded_interval_count_ = has_overload ? overloaded_interval_count_ + 1 : 0;
  calm_interval_count_ = !has_overload && has_spare_time ? calm_interval_count_ + 1 : 0;
  late_interval_count_ = is_late ? late_interval_count_ + 1 : 0;
  if (is_overloaded()) degrade_views(is_severe ? kLastStep : 1);
  if (calm_interval_count_ >= kMinCalmIntervalCount && min_output_interval_ == 0ms)
    change_degradation(-1, kRestoredShare, [](const Account&) { return true; });
}

bool QualityController::detect_contention(Duration busy_time, Duration elapsed_time) {
  const Duration total_cpu_time = loop_.get_cpu_time();
  const Duration cpu_time = total_cpu_time - std::exchange(cpu_time_, total_cpu_time);
  const Duration preempted_time = busy_time - cpu_time;
  const double share =
      preempted_time > kMinSharedCpuLoss * busy_time ? 1.0 * preempted_time / elapsed_time : 0;
  mean_preempted_share_ += kPreemptionWeight * (share - mean_preempted_share_);
  return mean_preempted_share_ > kMaxPreemptedShare;
}

void QualityController::degrade_views(int step) {
  if (change_degradation(step, kDegradedShare,
                         [](const Account& account) { return account.is_crowd; }) ||
      overloaded_interval_count_ < kMinSustainedIntervalCount) {
    return;
  }
  change_degradation(step, kDegradedShare, [this](const Account& account) {
    return late_interval_count_ >= kMinSustainedIntervalCount ||
           account.degradation != Degradation::kNone;
  });
}

void QualityController::adjust_output_interval(bool has_queues) {
  highest_degradation_ = Degradation::kNone;
  for (const Account& account : accounts_)
    highest_degradation_ = std::max(highest_degradation_, account.degradation);
  const bool needs_more = has_queues && highest_degradation_ == Degradation::kSmallView;
  min_output_interval_ = std::clamp(
      min_output_interval_ + (needs_more ? kOutputIntervalIncrease : -kOutputIntervalDecrease), 0ms,
      kMaxOutputInterval);
}

bool QualityController::change_degradation(int step, double share, AccountFilter is_eligible) {
  const Degradation last_step = step > 0 ? Degradation::kSmallView : Degradation::kNone;
  std::vector<Account*> candidates;
  double remaining_count = 0;
  for (Account& account : accounts_) {
    remaining_count += share * static_cast<double>(account.viewer_count);
    if (account.degradation != last_step && is_eligible(account)) candidates.push_back(&account);
  }
  std::ranges::stable_sort(candidates, {},
                           [&](const Account* account) { return -step * account->sustained_cost; });
  for (Account* account : candidates) {
    if (remaining_count < 0) break;
    remaining_count -= static_cast<double>(account->viewer_count);
    account->degradation = static_cast<Degradation>(
        std::min(static_cast<int>(account->degradation) + step, kLastStep));
    if (account->degradation == Degradation::kSmallView) SUBSPACE_COUNT_PATH("view_fully_degraded");
    if (account->degradation == Degradation::kNone) SUBSPACE_COUNT_PATH("view_quality_restored");
    account->on_degradation_changed();
  }
  return !candidates.empty();
}

}  // namespace subspace
