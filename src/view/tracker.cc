#include "view/tracker.h"

namespace subspace {

Tracker::Tracker(ViewContext& context, RefreshSchedule::Owner& owner)
    : context_(context),
      schedule_(owner),
      horizon_waiter_([this] { schedule_.request_refresh(); }) {}

void Tracker::set_vessels(std::span<const VesselId> vessels, UniverseTime time,
                          ViewWriter& writer) {
  std::erase_if(vessels_, [&](const auto& entry) {
    if (std::ranges::find(vessels, entry.first) != vessels.end()) return false;
    writer.discard_tracked_version(entry.first);
    return true;
  });
  for (const VesselId vessel : vessels) {
    if (vessels_.contains(vessel)) continue;
    vessels_.try_emplace(vessel, context_.subscriptions.watch_vessel(vessel, time), schedule_);
  }
  time_ = time;
  is_empty_ = vessels_.empty();
  is_exact_ |= is_empty_;
  schedule_.force_survey();
}

void Tracker::refresh(UniverseTime time, Milliseconds sampling_interval) {
  if (is_empty_) return;
  if (std::exchange(sampling_interval_, sampling_interval) != sampling_interval)
    schedule_.force_survey();
  if (time >= get_due_time()) survey_vessels(time);
}

void Tracker::survey_vessels(UniverseTime time) {
  const bool is_sampling = sampling_interval_ > 0ms;
  if (time >= get_next_sample_time()) time_ = time;

  const ClusterTime horizon = context_.feeds.get_horizon();
  CursorSummary summary;
  schedule_.force_survey();
  schedule_.begin_refresh(time_);
  schedule_.begin_survey_if_due();
  for (VesselCursor* cursor : schedule_.take_prompt_cursors()) cursor->leave_prompt_list();
  for (auto& [id, vessel] : vessels_) {
    if (!is_sampling && time_ >= vessel.watch->tube.interval.end) {
      vessel.watch = context_.subscriptions.watch_vessel(id, time_);
    }
    if (vessel.cursor.needs_advance(time_, horizon)) {
      vessel.cursor.set_prompt(false);
      has_changes_ |= vessel.cursor.advance(context_.cache, time_, horizon);
      if (!is_sampling) vessel.cursor.fetch_ahead(context_.cache);
    }
    summary.add_cursor(vessel.cursor);
    vessel.cursor.update_schedule();
  }
  is_exact_ = summary.is_exact;
  schedule_.end_refresh();
  if (summary.blocked_pair_time) {
    context_.feeds.await_horizon(*summary.blocked_pair_time, horizon_waiter_);
  }
}

UniverseTime Tracker::get_due_time() const {
  if (is_empty_) return kEndOfTime;
  const UniverseTime due_time = schedule_.get_due_time();
  if (sampling_interval_ == 0ms || due_time <= time_) return due_time;
  return std::max(due_time, get_next_sample_time());
}

bool Tracker::has_pair_change() const {
  return has_changes_ && std::ranges::any_of(vessels_, [](const auto& entry) {
           return entry.second.has_pair_change();
         });
}

void Tracker::stage_changes(ViewWriter& writer, bool allows_pair_changes) {
  if (!std::exchange(has_changes_, false)) return;
  for (auto& [id, vessel] : vessels_) {
    if (!allows_pair_changes && vessel.has_pair_change()) {
      has_changes_ = true;
    } else if (vessel.has_change()) {
      vessel.staged = vessel.cursor.get_version();
      writer.add_tracked_version(vessel.staged);
    }
  }
}

// A sample waits for its fetches, but one unreachable shard must not stop the other vessels.
UniverseTime Tracker::get_next_sample_time() const {
  return time_ + (is_exact_ ? 1 : 2) * sampling_interval_;
}

}  // namespace subspace
