#pragma once

#include <algorithm>

#include "view/vessel_cache.h"

namespace subspace {

// One viewer's position in one vessel's timeline. It only moves forward, fetches ahead of itself,
// and tells its schedule when it has to move again. `vessel` and `schedule` must outlive it.
class VesselCursor {
 public:
  VesselCursor(HeldVessel& vessel, RefreshSchedule& schedule);
  VesselCursor(const VesselCursor&) = delete;
  VesselCursor& operator=(const VesselCursor&) = delete;
  ~VesselCursor();

  // Returns true if the version changed. If the result is not exact, the version stays as it was.
  bool advance(VesselCache& cache, UniverseTime time, ClusterTime horizon);
  // Call it after advance(), unless the viewer will skip the coming versions.
  void prefetch_versions(VesselCache& cache);
  // A prompt cursor is due at each version; any other only at events and surveys.
  void set_prompt(bool is_prompt);
  void set_shown(bool is_shown) { is_shown_ = is_shown; }

  uint32_t get_schedule_index() const { return schedule_index_; }
  VesselId get_vessel() const { return vessel_.id; }
  // Null while the vessel does not exist, or is not known to.
  const HeldVersionPtr& get_version() const { return version_; }
  bool is_exact() const { return is_exact_; }
  std::optional<ClusterTime> get_blocked_pair_time() const { return blocked_pair_time_; }
  UniverseTime get_due_time() const { return due_time_; }
  bool is_due(UniverseTime time, ClusterTime horizon) const {
    return due_time_ <= time || (blocked_pair_time_ && *blocked_pair_time_ < horizon);
  }
  // Whether advancing to `time` may pass a version, or an event.
  bool is_outdated(UniverseTime time) const { return change_time_ <= time; }
  bool may_pass_event(UniverseTime time) const;
  // The visitors that are listed in the versions that the horizon holds back.
  void append_withheld_visitors(std::vector<VesselId>& visitors) const {
    vessel_.timeline.append_visitors(version_ ? version_->sequence : 0, time_, visitors);
  }

  void on_write(UniverseTime stamp, bool is_event) {
    if (stamp < change_time_ || is_event || !is_exact_) lower_change_time(stamp, is_event);
  }
  void on_gap_filled() {
    if (!is_exact_) lower_change_time(kDistantPast, true);
  }

 private:
  void lower_change_time(UniverseTime stamp, bool is_urgent);
  UniverseTime delay_unless_prompt(UniverseTime time) const {
    return is_prompt_ ? time : schedule_.get_survey_time(time);
  }

  UniverseTime due_time_ = kDistantPast;
  // The selection is known to be unchanged before this time.
  UniverseTime change_time_ = kDistantPast;
  bool is_exact_ = false;
  bool is_prompt_ = true;
  bool is_shown_ = false;
  uint32_t cursor_index_;
  uint32_t schedule_index_;
  std::optional<ClusterTime> blocked_pair_time_;
  UniverseTime time_ = kDistantPast;
  HeldVersionPtr version_;
  HeldVessel& vessel_;
  RefreshSchedule& schedule_;
};

// The state of a set of cursors after a refresh.
struct CursorSummary {
  void add_cursor(const VesselCursor& cursor) {
    is_exact &= cursor.is_exact();
    if (const std::optional<ClusterTime> blocked = cursor.get_blocked_pair_time()) {
      blocked_pair_time = std::min(*blocked, blocked_pair_time.value_or(*blocked));
    }
  }

  bool is_exact = true;
  std::optional<ClusterTime> blocked_pair_time;
};

}  // namespace subspace
