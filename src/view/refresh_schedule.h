#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "common/prefetch.h"
#include "common/time.h"

namespace subspace {

class VesselCursor;

// Earlier than every player's time, with a margin for arithmetic.
inline constexpr UniverseTime kDistantPast{-kMaxUniverseTime.value};

// The universe time at which a view or a set of tracked vessels next needs work. Until then it
// costs nothing. Work that may lag 1 s waits for a survey, so that it shares one pass and one
// frame.
class RefreshSchedule {
 public:
  class Owner {
   public:
    // Covers what on_due_earlier() usually reads.
    static constexpr size_t kPrefetchBytes = 80;

    virtual ~Owner() = default;

    // The due time or the output time has been lowered. It must not start a refresh.
    virtual void on_due_earlier() = 0;
    // A hint that precedes it, with level 0 and then 1.
    virtual void prefetch_host(int level) const = 0;
    virtual UniverseTime get_player_time() const = 0;
  };

  // Covers the members that a write reads.
  static constexpr size_t kWriteBytes = 120;

  using CursorList = absl::InlinedVector<VesselCursor*, 6>;

  explicit RefreshSchedule(Owner& owner) : owner_(owner) {}

  const Owner& get_owner() const { return owner_; }
  // The time of the last refresh.
  UniverseTime get_time() const { return time_; }
  UniverseTime get_due_time() const { return std::min(refresh_time_, survey_deadline_); }
  // From then on, a refresh almost certainly has something to send.
  UniverseTime get_output_time() const { return output_time_; }
  // The log time of the write that is sent then, or zero if that is not known.
  ClusterTime get_output_log_time() const { return output_log_time_; }

  // Returns whether request_refresh() has been called since the last refresh.
  bool begin_refresh(UniverseTime time) {
    time_ = time;
    is_refreshing_ = true;
    refresh_time_ = output_time_ = kEndOfTime;
    return std::exchange(is_refresh_requested_, false);
  }
  // If it returns true, the caller has to request the next survey for everything that needs one.
  bool begin_survey_if_due() {
    if (time_ < survey_deadline_) return false;
    survey_time_ = survey_deadline_ = kEndOfTime;
    has_correction_ = false;
    return true;
  }
  void end_refresh() { is_refreshing_ = false; }

  // For any change other than a cursor's.
  void request_refresh() {
    is_refresh_requested_ = true;
    lower_time(refresh_time_, kDistantPast);
  }
  // For a cursor in get_prompt_cursors().
  void request_prompt_refresh(UniverseTime time, bool yields_output, ClusterTime log_time) {
    if (!yields_output) return lower_time(refresh_time_, time);
    refresh_time_ = std::min(refresh_time_, time);
    if (time < output_time_) output_log_time_ = log_time;
    lower_time(output_time_, time);
  }
  // Something that may lag can change at `time`.
  void request_survey(UniverseTime time) {
    if (time >= survey_time_) return;
    survey_time_ = time;
    lower_time(survey_deadline_, std::max(time, time_) + kMaxSurveyDelay);
  }

  // A write in the player's past, which has waited on the data node already.
  void request_correction_survey() {
    if (std::exchange(has_correction_, true)) return;
    survey_time_ = std::min(survey_time_, time_);
    lower_time(survey_deadline_, owner_.get_player_time() + kMaxCorrectionDelay);
  }
  // Makes the next refresh a survey, without notifying the owner.
  void force_survey() { survey_deadline_ = kDistantPast; }
  // request_refresh() for a caller that refreshes at once.
  void force_refresh() { is_refresh_requested_ = true; }
  // Whether a survey has work at `time`, and a deadline of at most `limit`.
  bool has_survey_by(UniverseTime time, UniverseTime limit) const {
    return survey_time_ <= time && survey_deadline_ <= limit;
  }

  // The cursors that are due within a few seconds, and cannot wait for a survey.
  CursorList& get_prompt_cursors() { return prompt_cursors_; }
  const CursorList& get_prompt_cursors() const { return prompt_cursors_; }
  CursorList take_prompt_cursors() {
    CursorList cursors = prompt_cursors_;
    prompt_cursors_.clear();
    return cursors;
  }

  // Each cursor has one entry: the time from which a survey has to examine it. They are contiguous,
  // so a survey finds the few vessels that are due without touching the others.
  std::vector<UniverseTime>& get_entries() { return entries_; }

  // Parallel to the entries. False if every version ahead of the cursor is known to be an update.
  std::vector<bool>& get_event_flags() { return event_flags_; }

  void prefetch_entries() const {
    prefetch_bytes(entries_.data(), entries_.size() * sizeof(UniverseTime));
  }
  void prefetch_entry(uint32_t index) const { prefetch_object(&entries_[index]); }

  uint32_t add_entry() {
    if (free_entries_.empty()) {
      entries_.push_back(kEndOfTime);
      event_flags_.push_back(true);
      return entries_.size() - 1;
    }
    const uint32_t index = free_entries_.back();
    free_entries_.pop_back();
    return index;
  }

  void remove_entry(uint32_t index) {
    entries_[index] = kEndOfTime;
    event_flags_[index] = true;
    free_entries_.push_back(index);
  }

  // Compaction: every entry in use is moved below `entry_count`, and then the rest are dropped.
  void move_entry(uint32_t index, uint32_t new_index) {
    entries_[new_index] = entries_[index];
    event_flags_[new_index] = event_flags_[index];
  }
  void truncate_entries(size_t entry_count) {
    entries_.resize(entry_count);
    event_flags_.resize(entry_count);
    free_entries_.clear();
  }

 private:
  static constexpr Milliseconds kMaxSurveyDelay = 830ms;
  static constexpr Milliseconds kMaxCorrectionDelay = 330ms;

  void lower_time(UniverseTime& field, UniverseTime time) {
    if (time >= field) return;
    field = time;
    if (!is_refreshing_) owner_.on_due_earlier();
  }

  Owner& owner_;
  UniverseTime time_ = kDistantPast;
  UniverseTime refresh_time_ = kEndOfTime;
  UniverseTime output_time_ = kEndOfTime;
  ClusterTime output_log_time_;
  UniverseTime survey_time_ = kEndOfTime;
  UniverseTime survey_deadline_ = kEndOfTime;
  bool is_refreshing_ = false;
  bool is_refresh_requested_ = false;
  bool has_correction_ = false;
  CursorList prompt_cursors_;
  std::vector<UniverseTime> entries_;
  std::vector<bool> event_flags_;
  std::vector<uint32_t> free_entries_;
};

}  // namespace subspace
