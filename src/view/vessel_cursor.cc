#include "view/vessel_cursor.h"

namespace subspace {
namespace {

constexpr Milliseconds kPrefetchLead = 2s;

}  // namespace

VesselCursor::VesselCursor(HeldVessel& vessel, RefreshSchedule& schedule)
    : cursor_index_(vessel.cursors.size()),
      schedule_index_(schedule.add_entry()),
      vessel_(vessel),
      schedule_(schedule) {
  vessel.cursors.push_back(this);
}

VesselCursor::~VesselCursor() {
  VesselCursor* last = vessel_.cursors.back();
  last->cursor_index_ = cursor_index_;
  vessel_.cursors[cursor_index_] = last;
  vessel_.cursors.pop_back();
  schedule_.remove_entry(schedule_index_);
}

bool VesselCursor::advance(VesselCache& cache, UniverseTime time, ClusterTime horizon) {
  const Timeline::Selection selection = vessel_.timeline.select_version(time, horizon);
  time_ = time;
  is_exact_ = selection.is_exact;
  blocked_pair_time_ = selection.blocked_pair_time;
  change_time_ = selection.next_stamp;
  if (change_time_ <= time) {
    cache.fetch_versions(vessel_, time);
    change_time_ = kEndOfTime;
  }
  due_time_ = delay_unless_prompt(change_time_);

  if (!is_exact_) return false;
  // Only cleanup of a removed vessel takes a version away.
  if (selection.version == nullptr) return std::exchange(version_, nullptr) != nullptr;
  if (version_ && version_->sequence >= (*selection.version)->sequence) return false;
  version_ = *selection.version;
  return true;
}

void VesselCursor::prefetch_versions(VesselCache& cache) {
  if (change_time_ == kEndOfTime) return;
  if (time_ + kPrefetchLead < change_time_) {
    due_time_ = std::min(due_time_, schedule_.get_survey_time(change_time_ - kPrefetchLead));
    return;
  }
  for (const UniverseTime time : {change_time_, time_ + kPrefetchLead}) {
    if (const std::optional<UniverseTime> gap = vessel_.timeline.find_gap(time)) {
      return cache.fetch_versions(vessel_, *gap);
    }
  }
}

void VesselCursor::set_prompt(bool is_prompt) {
  is_prompt_ = is_prompt;
  if (is_prompt) due_time_ = std::min(due_time_, change_time_);
}

bool VesselCursor::may_pass_event(UniverseTime time) const {
  return is_outdated(time) &&
         vessel_.timeline.may_have_event(version_ ? version_->sequence : 0, time);
}

void VesselCursor::lower_change_time(UniverseTime stamp, bool is_urgent) {
  const UniverseTime time = std::max(stamp, time_);
  change_time_ = std::min(change_time_, time);
  const UniverseTime due_time = is_urgent || !is_exact_ ? time : delay_unless_prompt(time);
  if (due_time >= due_time_) return;
  due_time_ = due_time;
  UniverseTime& entry = schedule_.get_entries()[schedule_index_];
  entry = std::min(entry, due_time);
  schedule_.request_refresh(due_time, is_shown_ && !is_urgent);
}

}  // namespace subspace
