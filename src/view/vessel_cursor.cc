#include "view/vessel_cursor.h"

namespace subspace {

VesselCursor::VesselCursor(HeldVessel& vessel, RefreshSchedule& schedule)
    : schedule_(schedule),
      schedule_index_(schedule.add_entry()),
      cursor_index_(vessel.cursors.size()),
      vessel_(vessel) {
  vessel.cursors.push_back(this);
}

VesselCursor::~VesselCursor() {
  VesselCursor* last = vessel_.cursors.back();
  last->cursor_index_ = cursor_index_;
  vessel_.cursors[cursor_index_] = last;
  vessel_.cursors.pop_back();
  schedule_.remove_entry(schedule_index_);
  RefreshSchedule::CursorList& prompt_cursors = schedule_.get_prompt_cursors();
  if (is_listed_prompt_) prompt_cursors.erase(std::ranges::find(prompt_cursors, this));
}

bool VesselCursor::advance(VesselCache& cache, UniverseTime time, ClusterTime horizon) {
  const Timeline::Selection selection = select_version(time, horizon);
  time_ = time;
  is_exact_ = selection.is_exact;
  blocked_pair_time_ = selection.blocked_pair_time;
  change_time_ = selection.next_stamp;
  if (change_time_ <= time) {
    cache.fetch_versions(vessel_, time);
    change_time_ = kEndOfTime;
  }
  due_time_ = is_prompt_ ? change_time_ : kEndOfTime;
  set_event_flag(!is_exact_ || is_blocked() || change_time_ != kEndOfTime);

  if (!is_exact_) return false;
  // Only cleanup of a removed vessel takes a version away.
  if (selection.version == nullptr) return std::exchange(version_, nullptr) != nullptr;
  if (version_ && version_->sequence >= selection.version->sequence) return false;
  version_ = selection.version;
  return true;
}

Timeline::Selection VesselCursor::select_version(UniverseTime time, ClusterTime horizon) const {
  if (head_ != nullptr && head_->stamp <= time && is_below_horizon(*head_, horizon))
    return {.is_exact = true, .version = head_, .next_stamp = kEndOfTime};
  return vessel_.timeline.select_version(time, horizon);
}

void VesselCursor::fetch_ahead(VesselCache& cache, HeldVessel& vessel, UniverseTime time,
                               UniverseTime change_time) {
  if (time + kFetchLead < change_time) return;
  cache.retain_for_replay(vessel, time);
  for (const UniverseTime needed_time : {change_time, time + kFetchLead}) {
    if (const std::optional<UniverseTime> gap = vessel.timeline.find_gap(needed_time)) {
      return cache.fetch_versions(vessel, *gap);
    }
  }
}

void VesselCursor::set_prompt(bool is_prompt) {
  is_prompt_ = is_prompt;
  if (is_prompt) due_time_ = std::min(due_time_, change_time_);
}

void VesselCursor::update_schedule(UniverseTime survey_time) {
  survey_time = std::min(survey_time, get_survey_time());
  is_survey_requested_ = survey_time <= schedule_.get_time();
  lower_survey_entry(survey_time);
  schedule_.request_survey(survey_time);
  // A later one is listed by the survey that precedes it by kFetchLead.
  if (due_time_ <= schedule_.get_time() + kFetchLead) request_prompt_refresh(due_time_, is_shown_);
}

bool VesselCursor::may_pass_event(UniverseTime time) const {
  return event_flag_ && change_time_ <= time &&
         vessel_.timeline.may_have_event(version_ ? version_->sequence : 0, time);
}

bool VesselCursor::may_have_write_at(UniverseTime stamp) const {
  const Timeline::Selection selection =
      vessel_.timeline.select_version(stamp, ClusterTime(kEndOfTime.value));
  return selection.version == nullptr || selection.version->stamp == stamp;
}

std::vector<VesselId> VesselCursor::get_withheld_visitors() const {
  std::vector<VesselId> visitors;
  std::span<const VesselId> listed;
  if (version_) listed = version_->attributes->visitors;
  vessel_.timeline.visit_versions(
      version_ ? version_->sequence : 0, time_, [&](const HeldVersion& version) {
        std::ranges::set_difference(version.attributes->visitors, listed,
                                    std::back_inserter(visitors));
      });
  return visitors;
}

void VesselCursor::lower_change_time(UniverseTime stamp, bool is_urgent) {
  const UniverseTime time = std::max(stamp, time_);
  const bool is_earlier = time < change_time_;
  if (is_earlier) change_time_ = time;
  const bool is_correction = stamp + kMinCorrectionAge < schedule_.get_time();
  if (is_urgent || !is_exact_ || (is_prompt_ && !is_correction)) {
    if (time >= due_time_) return;
    due_time_ = time;
    return request_prompt_refresh(due_time_, is_shown_ && !is_urgent,
                                  head_ != nullptr ? head_->log_time : ClusterTime());
  }
  if (!is_earlier || (is_survey_requested_ && !is_correction)) return;
  lower_survey_entry(time);
  is_correction ? schedule_.request_correction_survey() : schedule_.request_survey(time);
}

void VesselCursor::lower_survey_entry(UniverseTime time) {
  UniverseTime& entry = schedule_.get_entries()[schedule_index_];
  entry = std::min(entry, time);
}

void VesselCursor::request_prompt_refresh(UniverseTime time, bool yields_output,
                                          ClusterTime log_time) {
  if (!std::exchange(is_listed_prompt_, true)) schedule_.get_prompt_cursors().push_back(this);
  schedule_.request_prompt_refresh(time, yields_output, log_time);
}

}  // namespace subspace
