#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "common/time.h"

namespace subspace {

struct WaitHistogram {
  // Inclusive upper bounds. One more bucket holds everything longer.
  static constexpr std::array<Duration, 13> kBounds = {1ms,   2ms,   5ms, 10ms, 25ms, 50ms, 100ms,
                                                       250ms, 500ms, 1s,  2s,   5s,   10s};

  // The sample stands for `weight` waits.
  void add_sample(Duration wait, uint32_t weight = 1) {
    bucket_counts[std::ranges::lower_bound(kBounds, wait) - kBounds.begin()] += weight;
    sum += wait * weight;
  }

  std::array<uint64_t, kBounds.size() + 1> bucket_counts{};
  Duration sum{};
};

// Selects one in kPeriod events of a path that is too hot to time them all.
class WaitSampler {
 public:
  // Prime, so that it does not keep selecting the same members of a group.
  static constexpr uint32_t kPeriod = 61;

  bool should_sample() { return ++event_count_ % kPeriod == 0; }

 private:
  uint32_t event_count_ = 0;
};

}  // namespace subspace
