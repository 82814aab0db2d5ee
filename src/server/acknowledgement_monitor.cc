#include "server/acknowledgement_monitor.h"

#include <utility>

namespace subspace {
namespace {

constexpr Duration kSampleInterval = 250ms;
constexpr Duration kMaxTimelyWait = 25ms;
constexpr uint64_t kMaxLatePercent = 2;
// Each interval counts once, however long its waits were, so one stall is not overload.
constexpr double kSampleWeight = 0.1;
// Refused clients keep retrying. Without hysteresis, each short lull would admit some more.
constexpr double kRisingThreshold = 0.5;
constexpr double kFallingThreshold = 0.15;

}  // namespace

AcknowledgementMonitor::AcknowledgementMonitor(EventLoop& loop,
                                               std::function<WaitHistogram()> get_waits)
    : get_waits_(std::move(get_waits)), timer_(loop, [this] { take_sample(); }) {
  timer_.start_periodic(kSampleInterval);
}

void AcknowledgementMonitor::take_sample() {
  const WaitHistogram previous = std::exchange(sampled_waits_, get_waits_());
  uint64_t total_count = 0;
  uint64_t late_count = 0;
  for (size_t index = 0; index < previous.bucket_counts.size(); ++index) {
    const uint64_t count = sampled_waits_.bucket_counts[index] - previous.bucket_counts[index];
    total_count += count;
    if (index > 0 && WaitHistogram::kBounds[index - 1] >= kMaxTimelyWait) late_count += count;
  }
  const double sample = 100 * late_count > kMaxLatePercent * total_count ? 1 : 0;
  late_interval_share_ += kSampleWeight * (sample - late_interval_share_);
  is_late_ = late_interval_share_ > (is_late_ ? kFallingThreshold : kRisingThreshold);
}

}  // namespace subspace
