#pragma once

#include <algorithm>
#include <cstdint>

#include "common/time.h"

namespace subspace {

// A rate limit, stored as the time at which everything consumed so far is paid for.
class TokenBucket {
 public:
  TokenBucket(uint64_t tokens_per_second, Duration burst)
      : token_interval_(Duration(1s) / std::max<int64_t>(tokens_per_second, 1)), burst_(burst) {}

  // May overdraw the bucket.
  void consume_tokens(int64_t count, MonotonicTime now) {
    paid_time_ = std::max(paid_time_, now) + token_interval_ * count;
  }

  bool is_exhausted(MonotonicTime now) const { return paid_time_ >= now + burst_; }

 private:
  Duration token_interval_;
  Duration burst_;
  MonotonicTime paid_time_ = MonotonicTime::min();
};

}  // namespace subspace
