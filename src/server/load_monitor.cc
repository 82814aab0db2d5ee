#include "server/load_monitor.h"

#include <algorithm>
#include <utility>

namespace subspace {
namespace {

constexpr Duration kSampleInterval = 25ms;
constexpr double kSampleWeight = 0.022;
// An acknowledgement waits for about five loop iterations.
constexpr Duration kOverloadDelay = 3ms;
// One long stall is not overload.
constexpr Duration kMaxDelaySample = 20ms;

}  // namespace

LoadMonitor::LoadMonitor(EventLoop& loop, std::function<Duration()> get_busy_time)
    : loop_(loop),
      get_busy_time_(std::move(get_busy_time)),
      sample_time_(loop.get_time()),
      sampled_busy_time_(get_busy_time_()),
      timer_(loop, [this] { take_sample(); }) {
  timer_.start_periodic(kSampleInterval);
}

bool LoadMonitor::is_delaying_events() const { return timer_delay_ > kOverloadDelay; }

void LoadMonitor::take_sample() {
  const MonotonicTime now = loop_.get_time();
  const Duration delay = std::min(now - sample_time_ - kSampleInterval, kMaxDelaySample);
  timer_delay_ += kSampleWeight * (delay - timer_delay_);
  const Duration busy_time = get_busy_time_();
  const double sample = 1.0 * (busy_time - std::exchange(sampled_busy_time_, busy_time)) /
                        (now - std::exchange(sample_time_, now));
  utilization_ += kSampleWeight * (std::min(sample, 1.0) - utilization_);
}

}  // namespace subspace
