#include "view/player/tracker.h"

#include <algorithm>

#include "common/bytes.h"
#include "feed/lag_bounds.h"
#include "model/inferred_removal.h"
#include "subspace/v1/frame.pb.h"
#include "view/output/wire_fields.h"

namespace subspace {

Tracker::Tracker(ViewContext& context, ViewOwner& owner, std::span<const VesselId> vessels,
                 UniverseTime time, const Tracker* previous)
    : context_(context), owner_(owner), cursors_(context, *this, time) {
  HashMap<VesselId, HeldVersionPtr> sent_versions;
  if (previous != nullptr) {
    for (const auto& [watch, sent] : previous->vessels_) {
      if (sent) sent_versions[sent->vessel] = sent;
    }
  }
  for (const VesselId vessel : vessels) {
    vessels_.push_back({context.subscriptions.watch_vessel(vessel, time), sent_versions[vessel]});
    cursors_.add_row(*vessels_.back().watch->members[0].vessel, kDistantPast);
  }
}

void Tracker::refresh(UniverseTime time, ClusterTime log_time, Milliseconds sampling_interval) {
  if (std::exchange(sampling_interval_, sampling_interval) != sampling_interval ||
      time >= get_tick_time()) {
    return run_tick(time);
  }
  if (sampling_interval_ == 0ms) cursors_.set_time(time);
  cursors_.apply_events();
  if (log_time >= cursors_.get_correction_deadline()) cursors_.apply_corrections();
}

void Tracker::run_tick(UniverseTime time) {
  const bool is_sampling = sampling_interval_ > 0ms;
  for (auto& [watch, sent] : vessels_) {
    if (!is_sampling && time >= watch->tube.interval.end)
      watch = context_.subscriptions.watch_vessel(watch->members[0].vessel->id, time);
  }
  last_tick_time_ = time;
  cursors_.set_time(time);
  cursors_.apply_events();
  cursors_.advance_all_rows();
  cursors_.apply_corrections();
  cursors_.look_ahead(is_sampling ? time : get_tick_time() + lag::kFetchLead);
}

// A sample waits for its fetches, but one unreachable shard must not stop the other vessels.
UniverseTime Tracker::get_tick_time() const {
  if (sampling_interval_ == 0ms) return last_tick_time_ + lag::get_tick_interval(lag::kMaxFarLag);
  return last_tick_time_ + (is_exact() ? 1 : 2) * sampling_interval_;
}

UniverseTime Tracker::get_due_time() const {
  const UniverseTime event_time = cursors_.get_event_time();
  const bool awaits_sample = sampling_interval_ > 0ms && event_time > cursors_.get_time();
  return awaits_sample ? get_tick_time() : std::min(event_time, get_tick_time());
}

// Cleanup has deleted the vessel before a feed reported its removal.
bool Tracker::has_missed_removal(RowIndex row) const {
  const HeldVersion* sent = vessels_[row].sent.get();
  const CursorTable::Row& cursor = cursors_.get_rows()[row];
  return cursor.version == nullptr && cursor.state == CursorTable::RowState::kKnown &&
         !cursor.is_blocked && sent != nullptr && !sent->is_removal &&
         sent->stamp < cursor.change_time && sent->stamp <= cursors_.get_time();
}

bool Tracker::has_change(RowIndex row, ChangeScope scope) const {
  if (has_missed_removal(row)) return scope == ChangeScope::kAll;
  const HeldVersion* sent = vessels_[row].sent.get();
  const HeldVersion* next = cursors_.get_rows()[row].version.get();
  return next != nullptr && next != sent && (sent == nullptr || next->sequence > sent->sequence) &&
         (scope == ChangeScope::kAll || !reveals_pair_write(sent, *next));
}

bool Tracker::has_changes(ChangeScope scope) const {
  for (RowIndex row = 0; row < vessels_.size(); ++row) {
    if (has_change(row, scope)) return true;
  }
  return false;
}

size_t Tracker::append_changes(ChangeScope scope, UniverseTime player_time, PlayerId player,
                               std::string& frame) {
  size_t version_count = 0;
  for (RowIndex row = 0; row < vessels_.size(); ++row) {
    if (!has_change(row, scope)) continue;
    vessels_[row].sent = cursors_.get_rows()[row].version;
    if (vessels_[row].sent) {
      append_tracked_version(*vessels_[row].sent, player_time, player, frame);
    } else {
      frame.push_back(kMessageTag<v1::ServerFrame::kTrackedVersionsFieldNumber>);
      append_length_prefixed(
          frame, make_inferred_removal(cursors_.get_rows()[row].vessel->id).SerializeAsString());
    }
    ++version_count;
  }
  return version_count;
}

}  // namespace subspace
