#pragma once

#include <vector>

#include "common/callback.h"
#include "common/time.h"

namespace subspace {

// Earlier than every player's time, with a margin for arithmetic.
inline constexpr UniverseTime kDistantPast{-kMaxUniverseTime.value};

// The universe time at which a view or a set of tracked vessels next needs work. Until then it
// costs nothing.
class RefreshSchedule {
 public:
  // Runs when the due time is lowered from outside a refresh. `yields_output` means that the
  // refresh will almost certainly have something to send.
  using EarlierCallback = Callback<void(bool yields_output)>;

  RefreshSchedule(uint64_t random, EarlierCallback on_earlier)
      : phase_ms_(static_cast<int64_t>(random % kSurveyIntervalMs)),
        on_earlier_(std::move(on_earlier)) {}

  UniverseTime get_due_time() const { return due_time_; }
  void set_due_time(UniverseTime time) { due_time_ = time; }

  void request_refresh(UniverseTime time = kDistantPast, bool yields_output = false) {
    if (time >= due_time_) return;
    due_time_ = time;
    if (on_earlier_) on_earlier_(yields_output);
  }

  // Each cursor has one entry, which is no later than its vessel next needs work. They are
  // contiguous, so a refresh finds the few vessels that are due without touching the others.
  std::vector<UniverseTime>& get_entries() { return entries_; }

  uint32_t add_entry() {
    if (free_entries_.empty()) {
      entries_.push_back(kDistantPast);
      return entries_.size() - 1;
    }
    const uint32_t index = free_entries_.back();
    free_entries_.pop_back();
    entries_[index] = kDistantPast;
    return index;
  }

  void remove_entry(uint32_t index) {
    entries_[index] = kEndOfTime;
    free_entries_.push_back(index);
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
  EarlierCallback on_earlier_;
  std::vector<UniverseTime> entries_;
  std::vector<uint32_t> free_entries_;
};

}  // namespace subspace
