#pragma once

#include <algorithm>
#include <optional>

#include "common/time.h"

namespace subspace::bench {

// Maps cluster time to the local monotonic clock. Each frame bounds the offset between them, and
// the least delayed frame of all of a worker's bots gives the tightest bound. Old bounds expire,
// because cluster time stands still while the cluster is down.
class ClusterTimeEstimator {
 public:
  void add_sample(ClusterTime stated_time, MonotonicTime now) {
    const MonotonicTime origin = now - Milliseconds(stated_time.value);
    if (now >= period_end_) {
      previous_origin_ = now < period_end_ + kPeriod ? origin_ : origin;
      origin_ = origin;
      period_end_ = now + kPeriod;
    }
    origin_ = std::min(origin_, origin);
  }

  // Of an acknowledged write. A frame states the time of a committed entry, so even the least
  // delayed one is late by nearly the shortest round trip.
  void add_round_trip(Duration round_trip) {
    min_round_trip_ = std::min(min_round_trip_.value_or(round_trip), round_trip);
  }

  // Requires a sample. Times more than a century from cluster time 0 are clamped.
  MonotonicTime to_monotonic_time(ClusterTime time) const {
    constexpr Milliseconds kLimit = 36'500 * kDay;
    return std::min(origin_, previous_origin_) - min_round_trip_.value_or(0s) +
           std::clamp(Milliseconds(time.value), -kLimit, kLimit);
  }

 private:
  static constexpr Duration kPeriod = 1s;

  // When cluster time was 0, according to this period and the previous one.
  MonotonicTime origin_;
  MonotonicTime previous_origin_;
  MonotonicTime period_end_;
  std::optional<Duration> min_round_trip_;
};

}  // namespace subspace::bench
