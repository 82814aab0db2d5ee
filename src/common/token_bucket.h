#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

namespace subspace {

// A rate limit on any kind of time. It starts full, and holds the tokens that accrue in `burst`.
template <typename Time>
class TokenBucket {
 public:
  using Interval = decltype(Time() - Time());

  TokenBucket(Interval token_interval, Interval burst)
      : token_interval_(token_interval), burst_(burst) {}

  // May overdraw the bucket.
  void consume_tokens(int64_t count, Time now) {
    full_time_ = std::max(full_time_.value_or(now), now) + token_interval_ * count;
  }

  bool is_exhausted(Time now) const { return full_time_ && *full_time_ >= now + burst_; }

 private:
  Interval token_interval_;
  Interval burst_;
  // When the bucket is full again.
  std::optional<Time> full_time_;
};

}  // namespace subspace
