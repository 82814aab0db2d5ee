#include "metadata/outlier_detector.h"

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "common/log.h"

namespace subspace {
namespace {

struct Limit {
  SlowResource resource;
  // A shorter delay leaves the waits within their targets.
  Duration min_delay;
  const char* operation;
};

// A loop's delay is part of the other two, so it comes first.
constexpr Limit kLimits[] = {{SlowResource::kCpu, 10ms, "CPU: the wait for an event loop"},
                             {SlowResource::kNetwork, 15ms, "network: a round trip"},
                             {SlowResource::kDisk, 10ms, "disk: a log sync"}};
// Reads end when the feeds leave, and also wait for busy query workers. So they only extend the
// verdict of a disk whose syncs are slow, and it lasts as long as those are.
constexpr Limit kReadLimits[] = {{SlowResource::kDiskReads, 3ms, "disk: a read"}};
constexpr int kOutlierFactor = 3;
constexpr Duration kMaxBusyDelay = 10ms;
// A single stall, however long, is one sample.
constexpr size_t kMinSevereSampleCount = 4;
// Shared hosts exceed a limit by a little for seconds at a time, which costs less than a move.
constexpr size_t kMinOutlierSampleCount = 15;
// A node without load may only seem healthy, so each relapse doubles this.
constexpr Duration kRecoveryTime = 10s;
constexpr int kMaxRecoveryDoublings = 5;
constexpr Duration kRelapseWindow = 10min;
// If another node sheds its load too, the rest could not carry that of both.
constexpr Duration kRecoveryTimeBesideSlowPeer = 1s;
// At the end of the recovery time. A CPU quota delays nothing on an idle node.
constexpr Duration kLoadTestDuration = 2s;

struct Outlier {
  const Limit& limit;
  Duration peer_delay;
};

bool is_disk(SlowResource resource) {
  return resource == SlowResource::kDisk || resource == SlowResource::kDiskReads;
}

// The upper median of the peers counts, so nothing moves if half of them are as slow.
std::optional<Outlier> find_outlier(const NodeDelays& local, Duration busy_delay,
                                    std::span<const NodeDelays> peers, double sensitivity,
                                    std::span<const Limit> limits = kLimits) {
  // An overloaded loop lengthens all three delays, and moving load would add to its work.
  if (peers.empty() || busy_delay > kMaxBusyDelay) return std::nullopt;
  for (const Limit& limit : limits) {
    std::vector<Duration> delays;
    for (const NodeDelays& peer : peers) delays.push_back(peer[limit.resource]);
    std::ranges::sort(delays);
    const Duration peer_delay = delays[delays.size() / 2];
    if (sensitivity * local[limit.resource] >
        std::max(limit.min_delay, kOutlierFactor * std::max(peer_delay, busy_delay))) {
      return Outlier{limit, peer_delay};
    }
  }
  return std::nullopt;
}

}  // namespace

void OutlierDetector::SampleHistory::add_sample(bool is_outlier, bool is_severe) {
  outliers_ = (outliers_ << 1).set(0, is_outlier);
  severe_outliers_ = (severe_outliers_ << 1).set(0, is_severe);
}

bool OutlierDetector::SampleHistory::is_conclusive() const {
  return severe_outliers_.count() >= kMinSevereSampleCount ||
         outliers_.count() >= kMinOutlierSampleCount;
}

void OutlierDetector::add_sample(const NodeDelays& local, Duration busy_delay,
                                 std::span<const NodeDelays> peers, bool is_peer_slow) {
  const bool was_under_test = std::exchange(needs_load_test_, false);
  // A single peer could not carry the players of two more nodes, but may keep their leaderships.
  if (peers.size() < 2 && !is_disk(slow_resource_)) peers = {};
  const std::optional<Outlier> outlier = find_outlier(local, busy_delay, peers, /*sensitivity=*/1);
  const bool is_slow = slow_resource_ != SlowResource::kNone;
  const std::optional<Outlier> severe = find_outlier(local, busy_delay, peers, /*sensitivity=*/0.5);
  const auto moves_players = [](const std::optional<Outlier>& found) {
    return found && delays_players(found->limit.resource);
  };
  all_samples_.add_sample(outlier.has_value(), severe.has_value());
  player_samples_.add_sample(moves_players(outlier), moves_players(severe));
  const std::optional<Outlier> slow_reads =
      find_outlier(local, busy_delay, peers, /*sensitivity=*/1, kReadLimits);
  read_samples_.add_sample(
      slow_reads.has_value(),
      find_outlier(local, busy_delay, peers, /*sensitivity=*/0.5, kReadLimits).has_value());
  if (outlier && (moves_players(outlier) ? player_samples_ : all_samples_).is_conclusive()) {
    verdict_count_ += is_slow ? 0 : 1;
    healthy_duration_ = {};
    const bool has_slow_reads =
        !moves_players(outlier) && slow_reads && read_samples_.is_conclusive();
    const Outlier verdict = has_slow_reads ? *slow_reads : *outlier;
    // A slow disk does not replace a verdict that moves more load.
    if (is_disk(verdict.limit.resource) && verdict.limit.resource < slow_resource_) return;
    slow_resource_ = verdict.limit.resource;
    const auto convert_to_ms = [](Duration delay) {
      return static_cast<double>(delay / 1us) / 1e3;
    };
    reason_ =
        fmt::format("{} takes {:.1f} ms, against {:.1f} ms on its peers", verdict.limit.operation,
                    convert_to_ms(local[slow_resource_]), convert_to_ms(verdict.peer_delay));
    return;
  }
  // A lossy link delays few probes once it is idle, so a single sample prolongs its verdict.
  const bool is_prolonged =
      outlier && (outlier->limit.resource == slow_resource_ ||
                  (is_disk(outlier->limit.resource) && is_disk(slow_resource_)));
  healthy_duration_ = is_prolonged ? 0s : healthy_duration_ + kSampleInterval;
  if (!is_slow) {
    if (healthy_duration_ >= kRelapseWindow) verdict_count_ = 0;
    return;
  }
  const Duration recovery_time =
      is_peer_slow && verdict_count_ == 1
          ? kRecoveryTimeBesideSlowPeer
          : kRecoveryTime * (1 << std::min(verdict_count_ - 1, kMaxRecoveryDoublings));
  if (healthy_duration_ < recovery_time) {
    needs_load_test_ = slow_resource_ == SlowResource::kCpu &&
                       healthy_duration_ + kLoadTestDuration >= recovery_time;
  } else if (!find_outlier(local, busy_delay, peers, /*sensitivity=*/2)) {
    slow_resource_ = SlowResource::kNone;
    reason_.clear();
  } else if (was_under_test) {
    healthy_duration_ = {};
  }
}

}  // namespace subspace
