#pragma once

#include "common/prefetch.h"
#include "view/vessel_cache.h"

namespace subspace {

// One viewer's position in one vessel's timeline. It only moves forward, fetches ahead of itself,
// and tells its schedule when it has to move again. `vessel` and `schedule` must outlive it.
class VesselCursor {
 public:
  // Covers the members that on_write() reads.
  static constexpr size_t kWriteBytes = 52;

  VesselCursor(HeldVessel& vessel, RefreshSchedule& schedule);
  VesselCursor(const VesselCursor&) = delete;
  VesselCursor& operator=(const VesselCursor&) = delete;
  ~VesselCursor();

  bool needs_advance(UniverseTime time, ClusterTime horizon) const {
    return get_survey_time() <= time || is_unblocked(horizon);
  }
  // Returns true if the version changed. If the result is not exact, the version stays as it was.
  bool advance(VesselCache& cache, UniverseTime time, ClusterTime horizon);
  // Call it after advance(), unless the viewer will skip the coming versions.
  void fetch_ahead(VesselCache& cache) { fetch_ahead(cache, vessel_, time_, change_time_); }
  // The same for a reader at `time` that has no cursor, and whose version ends at `change_time`.
  static void fetch_ahead(VesselCache& cache, HeldVessel& vessel, UniverseTime time,
                          UniverseTime change_time);
  // Precedes the first advance(), which then selects no older version.
  void start_at_version(HeldVersionPtr version) { version_ = std::move(version); }

  // A prompt cursor is due at each version; any other only at events and surveys.
  void set_prompt(bool is_prompt);
  void set_shown(bool is_shown) { is_shown_ = is_shown; }

  // Call it in a refresh that has advanced the cursor or made it prompt. It also requests a survey
  // of this cursor from `survey_time` on.
  void update_schedule(UniverseTime survey_time = kEndOfTime);
  // Lists the cursor as prompt, and requests a refresh at `time`.
  void request_prompt_refresh(UniverseTime time, bool yields_output, ClusterTime log_time = {});
  // For each of the schedule's prompt cursors, when a refresh empties that list. Returns true if
  // the cursor is due. Either way, update_schedule() has to follow.
  bool leave_prompt_list() {
    is_listed_prompt_ = false;
    return due_time_ <= schedule_.get_time();
  }

  uint32_t get_schedule_index() const { return schedule_index_; }
  // Follows RefreshSchedule::move_entry().
  void set_schedule_index(uint32_t index) { schedule_index_ = index; }
  const RefreshSchedule& get_schedule() const { return schedule_; }
  VesselId get_vessel() const { return vessel_.id; }
  // Null while the vessel does not exist, or is not known to.
  const HeldVersionPtr& get_version() const { return version_; }
  bool is_prompt() const { return is_prompt_; }
  bool is_shown() const { return is_shown_; }
  bool is_exact() const { return is_exact_; }
  // Whether the horizon holds back a version, and the lowest pair time of those.
  bool is_blocked() const { return blocked_pair_time_ != ClusterTime(); }
  ClusterTime get_blocked_pair_time() const { return blocked_pair_time_; }
  bool is_unblocked(ClusterTime horizon) const {
    return is_blocked() && blocked_pair_time_ < horizon;
  }
  // Whether advancing to `time` may pass an event.
  bool may_pass_event(UniverseTime time) const;
  bool may_have_write_at(UniverseTime stamp) const;
  // The visitors that only the versions that the horizon holds back list.
  std::vector<VesselId> get_withheld_visitors() const;

  void prefetch_versions() const {
    prefetch_object(version_.get());
    if (change_time_ == kEndOfTime) return;
    head_ != nullptr ? prefetch_bytes(head_, HeldVersion::kPrefetchBytes)
                     : prefetch_object(&vessel_);
  }

  enum class WriteType { kUpdate, kEvent, kUnknown };
  // `head` is Timeline::find_head().
  void on_write(UniverseTime stamp, WriteType type, const HeldVersion* head) {
    head_ = head;
    if (type != WriteType::kUpdate) set_event_flag(true);
    const bool is_event = type == WriteType::kEvent;
    if (is_prompt_ || is_event || !is_exact_ || stamp < change_time_)
      lower_change_time(stamp, is_event);
  }
  void on_range_added() {
    head_ = nullptr;
    if (!is_exact_) lower_change_time(kDistantPast, true);
  }

 private:
  static constexpr Milliseconds kFetchLead = 2s;

  UniverseTime get_survey_time() const {
    const bool is_distant = change_time_ != kEndOfTime && time_ + kFetchLead < change_time_;
    return is_distant ? change_time_ - kFetchLead : change_time_;
  }
  Timeline::Selection select_version(UniverseTime time, ClusterTime horizon) const;
  void lower_change_time(UniverseTime stamp, bool is_urgent);
  void set_event_flag(bool value) {
    if (std::exchange(event_flag_, value) != value)
      schedule_.get_event_flags()[schedule_index_] = value;
  }
  void lower_survey_entry(UniverseTime time);

  // When a prompt refresh is needed. It is never earlier than `change_time_`.
  UniverseTime due_time_ = kDistantPast;
  // The selection is known to be unchanged before this time.
  UniverseTime change_time_ = kDistantPast;
  UniverseTime time_ = kDistantPast;
  // Null, or the timeline's head: a live viewer then advances without loading the timeline.
  const HeldVersion* head_ = nullptr;
  RefreshSchedule& schedule_;
  uint32_t schedule_index_;
  bool is_exact_ = false;
  bool is_prompt_ = true;
  bool is_shown_ = false;
  bool is_listed_prompt_ = false;
  // Whether the next survey is known to examine it anyway.
  bool is_survey_requested_ = false;
  // A copy of the one in the schedule.
  bool event_flag_ = true;
  uint32_t cursor_index_;
  HeldVersionPtr version_;
  ClusterTime blocked_pair_time_;
  HeldVessel& vessel_;
};

// The state of a set of cursors after a refresh.
struct CursorSummary {
  void add_cursor(const VesselCursor& cursor) {
    is_exact &= cursor.is_exact();
    if (!cursor.is_blocked()) return;
    const ClusterTime blocked = cursor.get_blocked_pair_time();
    blocked_pair_time = std::min(blocked, blocked_pair_time.value_or(blocked));
  }

  bool is_exact = true;
  std::optional<ClusterTime> blocked_pair_time;
};

}  // namespace subspace
