#include "server/load_monitor.h"

#include <algorithm>
#include <utility>

namespace subspace {
namespace {

// Prime, so that probes fall on every phase of the replication rounds.
constexpr Duration kProbeInterval = 11ms;
constexpr Duration kSampleInterval = 250ms;
constexpr double kFastWeight = 0.25;
constexpr double kSlowWeight = 0.03;
// One long stall is not overload.
constexpr double kMaxSample = 3;

// The mean timer delays of pressure 0 and 1; journal/decisions/admission-control.md has the
// measurements.
constexpr Duration kUnloadedDelay = 300us;
constexpr Duration kFullLoadDelay = 750us;
// Acknowledgements pass sliced work, which falls behind unnoticed once the loop is never idle.
constexpr double kUnsaturatedUtilization = 0.8;
constexpr double kSaturatedUtilization = 0.93;

// While acknowledgements are timely, the pressure stays low enough for the population to grow.
constexpr Duration kMaxTimelyWait = 25ms;
constexpr double kMaxTimelyPressure = 0.65;
constexpr double kPressurePerLateShare = 70;

double compute_late_share(const WaitHistogram& previous, const WaitHistogram& current) {
  uint64_t total_count = 0;
  uint64_t late_count = 0;
  for (size_t index = 0; index < current.bucket_counts.size(); ++index) {
    const uint64_t count = current.bucket_counts[index] - previous.bucket_counts[index];
    total_count += count;
    if (index > 0 && WaitHistogram::kBounds[index - 1] >= kMaxTimelyWait) late_count += count;
  }
  return total_count == 0 ? 0 : 1.0 * late_count / total_count;
}

}  // namespace

LoadMonitor::LoadMonitor(EventLoop& loop, double min_utilization,
                         std::function<LoadTotals()> get_totals)
    : loop_(loop),
      min_utilization_(min_utilization),
      get_totals_(std::move(get_totals)),
      sample_time_(loop.get_time()),
      probe_time_(sample_time_),
      timer_(loop, [this] { probe_delay(); }) {
  timer_.start_periodic(kProbeInterval);
}

void LoadMonitor::probe_delay() {
  const MonotonicTime now = loop_.get_time();
  total_delay_ += now - std::exchange(probe_time_, now) - kProbeInterval;
  ++probe_count_;
  if (now - sample_time_ < kSampleInterval) return;

  const LoadTotals totals = get_totals_();
  const double sample = compute_sample(totals, now - std::exchange(sample_time_, now));
  fast_average_ += kFastWeight * (sample - fast_average_);
  slow_average_ += kSlowWeight * (sample - slow_average_);
  // A burst stops growth at once, but only lasting load is overload. Nor does a lull admit a rush.
  pressure_ = std::max(std::min(fast_average_, 1.0), slow_average_);
  sampled_totals_ = totals;
  total_delay_ = {};
  probe_count_ = 0;
}

double LoadMonitor::compute_sample(const LoadTotals& totals, Duration elapsed_time) const {
  const double utilization =
      std::min(1.0 * (totals.busy_time - sampled_totals_.busy_time) / elapsed_time, 1.0);
  if (utilization <= min_utilization_) return 0;
  const double saturation =
      (utilization - kUnsaturatedUtilization) / (kSaturatedUtilization - kUnsaturatedUtilization);
  const double pressure =
      1.0 * (total_delay_ / probe_count_ - kUnloadedDelay) / (kFullLoadDelay - kUnloadedDelay);
  const double late_share = compute_late_share(sampled_totals_.update_ack, totals.update_ack);
  const double limit = kMaxTimelyPressure + kPressurePerLateShare * late_share;
  return std::max(saturation, std::clamp(pressure, 0.0, std::min(limit, kMaxSample)));
}

}  // namespace subspace
