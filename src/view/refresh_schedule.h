#pragma once

#include "common/callback.h"
#include "common/time.h"

namespace subspace {

// Earlier than every player's time, with a margin for arithmetic.
inline constexpr UniverseTime kDistantPast{-kMaxUniverseTime.value};

// The universe time at which a view or a set of tracked vessels next needs work. Until then it
// costs nothing.
class RefreshSchedule {
 public:
  // `on_earlier` runs when the due time is lowered from outside a refresh.
  RefreshSchedule(uint64_t random, Task on_earlier)
      : phase_ms_(static_cast<int64_t>(random % kSurveyIntervalMs)),
        on_earlier_(std::move(on_earlier)) {}

  UniverseTime get_due_time() const { return due_time_; }
  void set_due_time(UniverseTime time) { due_time_ = time; }

  void request_refresh(UniverseTime time = kDistantPast) {
    if (time >= due_time_) return;
    due_time_ = time;
    on_earlier_();
  }

  // The first survey after `time`. All work that may lag 1 s waits for a survey, so that it shares
  // one pass and one frame.
  UniverseTime get_survey_time(UniverseTime time) const {
    if (time == kEndOfTime) return time;
    return UniverseTime(time.value + kSurveyIntervalMs -
                        (time.value + phase_ms_) % kSurveyIntervalMs);
  }

 private:
  static constexpr int64_t kSurveyIntervalMs = 600;

  int64_t phase_ms_;
  UniverseTime due_time_ = kDistantPast;
  Task on_earlier_;
};

}  // namespace subspace
