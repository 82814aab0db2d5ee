#pragma once

#include <algorithm>
#include <cstdint>

#include "common/time.h"

namespace subspace {

// A token bucket on log time, in integers, so that all replicas decide alike. It starts full.
struct RateLimiter {
  // The bucket holds the tokens that accrue in `burst`.
  bool take_token(ClusterTime now, uint32_t tokens_per_second, Milliseconds burst) {
    const int64_t refill = std::min(now - refill_time, burst).count() * tokens_per_second;
    used_millitokens = std::max<int64_t>(used_millitokens - refill, 0);
    refill_time = now;
    if (used_millitokens + 1000 > burst.count() * tokens_per_second) return false;
    used_millitokens += 1000;
    return true;
  }

  int64_t used_millitokens = 0;
  ClusterTime refill_time;
};

}  // namespace subspace
