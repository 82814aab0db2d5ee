#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "common/callback.h"
#include "common/time.h"
#include "subspace/v1/error.pb.h"

namespace subspace::bench {

// Measures the intervals in which none of one bot's updates takes effect.
class WriteGapTracker {
 public:
  using GapHandler = Callback<void(MonotonicTime start, MonotonicTime end)>;

  explicit WriteGapTracker(GapHandler on_gap) : on_gap_(std::move(on_gap)) {}

  // `code` is ERROR_CODE_UNSPECIFIED for an acknowledgement.
  void record_reply(v1::ErrorCode code, MonotonicTime scheduled_time, MonotonicTime now) {
    if (is_idle_after_stale_reply(scheduled_time)) close_gap(scheduled_time);
    stale_reply_time_.reset();
    if (code == v1::ERROR_CODE_UNSPECIFIED) return close_gap(now);
    start_time_ = std::min(start_time_.value_or(scheduled_time), scheduled_time);
    if (code == v1::STALE) stale_reply_time_ = now;
  }

  void close_gap(MonotonicTime now) {
    if (start_time_)
      on_gap_(*start_time_, is_idle_after_stale_reply(now) ? *stale_reply_time_ : now);
    start_time_.reset();
    stale_reply_time_.reset();
  }

 private:
  // A coasting bot does not repeat an overtaken update, so the time until its next is no wait.
  bool is_idle_after_stale_reply(MonotonicTime time) const {
    return stale_reply_time_ && time - *stale_reply_time_ > 1s;
  }

  GapHandler on_gap_;
  std::optional<MonotonicTime> start_time_;
  // Set if the last reply was STALE.
  std::optional<MonotonicTime> stale_reply_time_;
};

}  // namespace subspace::bench
