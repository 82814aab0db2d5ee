#include "view/table/cursor_table.h"

#include <algorithm>

#include "common/check.h"
#include "feed/lag_bounds.h"
#include "view/table/visit_prefetched.h"

namespace subspace {

CursorTable::CursorTable(ViewContext& context, Owner& owner, UniverseTime time)
    : time_(time),
      look_ahead_end_(time),
      context_(context),
      owner_(owner),
      low_watermark_waiter_([this] { lower_event_time(kDistantPast); }) {}

void CursorTable::clear_rows() {
  visit_prefetched(
      rows_, [](const Row& row) { prefetch_object(row.vessel); },
      [this](const Row& row) { stop_observing(row); });
  rows_.clear();
}

RowIndex CursorTable::add_row(HeldVessel& vessel, UniverseTime first_time) {
  const auto index = static_cast<RowIndex>(rows_.size());
  rows_.push_back({.change_time = kEndOfTime, .vessel = &vessel});
  row_revisions_.push_back(0);
  vessel.observers.push_back({this, index});
  lower_first_time(index, first_time);
  return index;
}

void CursorTable::lower_first_time(RowIndex index, UniverseTime first_time) {
  Row& row = rows_[index];
  if (row.state != RowState::kDormant || first_time >= row.change_time) return;
  row.change_time = first_time;
  if (first_time <= time_ || may_have_event(row)) add_to_event_list(index);
}

void CursorTable::release_row(RowIndex index) {
  Row& row = rows_[index];
  stop_observing(row);
  set_state(row, RowState::kReleased);
  row.change_time = kEndOfTime;
  row.head = nullptr;
  row.is_blocked = false;
  owner_.on_version_changed(index, std::exchange(row.version, nullptr).get());
}

void CursorTable::stop_observing(const Row& row) {
  if (row.state == RowState::kReleased) return;
  find_observation(row) = row.vessel->observers.back();
  row.vessel->observers.pop_back();
}

HeldVessel::Observation& CursorTable::find_observation(const Row& row) const {
  const VesselObserver* self = this;
  return *std::ranges::find(row.vessel->observers, self, &HeldVessel::Observation::observer);
}

void CursorTable::add_near_reader(RowIndex row, NearReader& reader, uint32_t entry_index) {
  rows_[row].near_readers.emplace_back(&reader, entry_index);
}

void CursorTable::remove_near_reader(RowIndex row, const NearReader& reader) {
  auto& readers = rows_[row].near_readers;
  *std::ranges::find(readers, &reader, [](auto entry) { return entry.first; }) = readers.back();
  readers.pop_back();
}

void CursorTable::set_time(UniverseTime time) {
  SUBSPACE_CHECK(time >= time_);
  time_ = time;
}

void CursorTable::prefetch_versions(const Row& row) {
  __builtin_prefetch(row.version.get());
  row.head != nullptr ? prefetch_object(row.head) : prefetch_object(row.vessel);
}

absl::InlinedVector<RowIndex, 256> CursorTable::list_changing_rows(UniverseTime time) const {
  absl::InlinedVector<RowIndex, 256> indexes;
  for (RowIndex index = 0; index < rows_.size(); ++index) {
    if (rows_[index].change_time <= time) indexes.push_back(index);
  }
  return indexes;
}

void CursorTable::advance_all_rows() {
  visit_prefetched(
      list_changing_rows(time_), [this](RowIndex index) { prefetch_versions(rows_[index]); },
      [this](RowIndex index) { select_version(index); });
}

Timeline::Selection CursorTable::find_selection(const Row& row) const {
  const FeedSet& feeds = context_.feeds;
  // The first test keeps a live row from loading its vessel.
  if (feeds.has_hidden_vessels() && feeds.is_hidden(row.vessel->id))
    return {.is_exact = owner_.can_omit_hidden_vessels(), .next_stamp = kEndOfTime};
  const ClusterTime low_watermark = feeds.get_low_watermark();
  if (row.head != nullptr && row.head->stamp <= time_ &&
      is_below_low_watermark(*row.head, low_watermark))
    return {.is_exact = true, .version = row.head, .next_stamp = kEndOfTime};
  return row.vessel->timeline.select_version(time_, low_watermark);
}

void CursorTable::select_version(RowIndex index) {
  Row& row = rows_[index];
  if (std::exchange(row.is_muted, false)) find_observation(row).is_muted = false;
  const bool was_dormant = row.state == RowState::kDormant;
  const Timeline::Selection selection = find_selection(row);
  set_state(row, selection.is_exact ? RowState::kKnown : RowState::kMissing);
  row.change_time = selection.next_stamp;
  if (row.change_time <= time_) {
    context_.cache.fetch_versions(*row.vessel, time_,
                                  {.has_low_priority = is_degraded_, .is_short = is_large()});
    row.change_time = kEndOfTime;
  }
  fetch_ahead(row);

  row.is_blocked = selection.blocked_pair_time != ClusterTime();
  if (row.is_blocked) {
    blocked_pair_time_ =
        std::min(selection.blocked_pair_time, blocked_pair_time_.value_or(kEndOfClusterTime));
    context_.feeds.await_low_watermark(selection.blocked_pair_time, low_watermark_waiter_);
  }
  if (row.is_blocked || !selection.is_exact) add_to_event_list(index);

  // Only cleanup or an outage takes a version away. Cleanup may leave an older keyframe.
  const HeldVersion* next = selection.version;
  if (selection.is_exact && next != row.version &&
      (next == nullptr || !row.version || next->sequence > row.version->sequence)) {
    owner_.on_version_changed(index, std::exchange(row.version, next).get());
  }
  // look_ahead() examines only the first version of a dormant row.
  if (was_dormant && !row.is_in_event_list && may_have_event(row)) add_to_event_list(index);
}

void CursorTable::set_state(Row& row, RowState state) {
  missing_count_ -= row.state == RowState::kMissing;
  missing_count_ += state == RowState::kMissing;
  row.state = state;
}

void CursorTable::revise_row(RowIndex index) {
  row_revisions_[index] = ++event_revision_;
  revised_rows_[event_revision_ % kLoggedRevisionCount] = index;
}

void CursorTable::look_ahead(UniverseTime end_time) {
  look_ahead_end_ = end_time;
  const auto indexes = list_changing_rows(end_time);
  // Versions that another table has fetched may be about to expire. Among thousands of rows, such
  // gaps would open faster than fetches close them.
  std::optional<MonotonicTime> expiry;
  if (is_large() && !indexes.empty())
    expiry = context_.loop.get_time() + (end_time - time_) + lag::kMaxPreloadLead;
  visit_prefetched(
      indexes, [this](RowIndex index) { prefetch_object(rows_[index].vessel); },
      [&](RowIndex index) {
        if (expiry) rows_[index].vessel->timeline.retain_versions(time_, end_time, *expiry);
        fetch_ahead(rows_[index]);
        if (may_have_event(rows_[index])) add_to_event_list(index);
      });
}

void CursorTable::fetch_ahead(const Row& row) {
  if (row.change_time > look_ahead_end_) return;
  context_.cache.retain_for_replay(*row.vessel, time_);
  const UniverseTime start = std::max(row.change_time, time_);
  const std::optional<UniverseTime> gap = row.vessel->timeline.find_gap(start, look_ahead_end_);
  if (!gap) return;
  context_.cache.fetch_versions(*row.vessel, std::max(*gap, start),
                                {.has_low_priority = is_degraded_ || is_large()});
}

bool CursorTable::may_have_event(const Row& row) const {
  if (row.change_time > look_ahead_end_) return false;
  const Timeline& timeline = row.vessel->timeline;
  if (row.state != RowState::kDormant)
    return timeline.may_have_event(row.version ? row.version->sequence : 0, look_ahead_end_);
  // Motion reaches a scene before it reaches a view, but a launch or a jump reaches both at once.
  const HeldVersion* first = timeline.select_version(row.change_time, kEndOfClusterTime).version;
  return first == nullptr || first->stamp == row.change_time;
}

void CursorTable::add_to_event_list(RowIndex index) {
  if (!std::exchange(rows_[index].is_in_event_list, true)) event_list_.push_back(index);
  lower_event_time(rows_[index].change_time);
}

void CursorTable::lower_event_time(UniverseTime time) {
  if (time >= event_time_) return;
  const bool was_due = std::exchange(event_time_, time) <= time_;
  if (!was_due) owner_.on_due_earlier();
}

void CursorTable::apply_events() {
  if (event_time_ > time_) return;
  UniverseTime next_time = kEndOfTime;
  blocked_pair_time_.reset();
  std::erase_if(event_list_, [&](RowIndex index) {
    Row& row = rows_[index];
    if (row.change_time <= time_ || row.is_blocked) {
      const HeldVersionPtr previous = row.version;
      const RowState previous_state = row.state;
      select_version(index);
      if (row.version != previous || row.state != previous_state) revise_row(index);
      row.is_in_event_list = may_have_event(row);
    } else {
      row.is_in_event_list = row.change_time <= look_ahead_end_;
    }
    row.is_in_event_list |= row.is_blocked || row.state == RowState::kMissing;
    if (row.is_in_event_list) next_time = std::min(next_time, row.change_time);
    return !row.is_in_event_list;
  });
  event_time_ = next_time;
}

void CursorTable::apply_corrections() {
  if (correction_list_.empty()) return;
  visit_prefetched(
      correction_list_, [this](RowIndex index) { prefetch_versions(rows_[index]); },
      [this](RowIndex index) {
        advance_row(index);
        revise_row(index);
        rows_[index].is_in_correction_list = false;
      });
  correction_list_.clear();
  correction_deadline_ = kEndOfClusterTime;
}

std::vector<VesselId> CursorTable::list_withheld_visitors() const {
  std::vector<VesselId> visitors;
  for (const RowIndex index : event_list_) {
    const Row& row = rows_[index];
    if (!row.is_blocked) continue;
    std::span<const VesselId> listed;
    if (row.version) listed = row.version->attributes->visitors;
    row.vessel->timeline.visit_versions(
        row.version ? row.version->sequence : 0, time_, [&](const HeldVersion& version) {
          std::ranges::set_difference(version.attributes->visitors, listed,
                                      std::back_inserter(visitors));
        });
  }
  return visitors;
}

void CursorTable::prefetch_write(uint32_t index, int level) const {
  if (level == 0) return prefetch_object(&rows_[index]);
  for (const auto& [reader, entry_index] : rows_[index].near_readers)
    level == 1 ? prefetch_bytes(reader, NearReader::kWriteBytes)
               : reader->prefetch_near_write(level - 2);
}

bool CursorTable::on_write(uint32_t index, const ReportedWrite& write) {
  Row& row = rows_[index];
  ++write_count_;
  if (row.state != RowState::kDormant) row.change_time = std::min(row.change_time, write.stamp);
  row.is_muted = schedule_write(index, write);
  row.head = row.is_muted ? nullptr : write.head;
  return row.is_muted;
}

bool CursorTable::schedule_write(RowIndex index, const ReportedWrite& write) {
  Row& row = rows_[index];
  if (std::max(row.change_time, write.stamp) > look_ahead_end_) return true;
  if (write.may_be_event || row.state == RowState::kMissing) {
    add_to_event_list(index);
  } else if (write.stamp + lag::kMinCorrectionAge < time_) {
    if (std::exchange(row.is_in_correction_list, true)) return row.near_readers.empty();
    correction_list_.push_back(index);
    ClusterTime deadline = write.log_time + lag::kMinTotalCorrectionDelay;
    if (deadline >= correction_deadline_) return false;
    deadline = std::max(deadline, context_.clock.get_time() + lag::kGatewayCorrectionDelay);
    if (deadline >= correction_deadline_) return false;
    correction_deadline_ = deadline;
    owner_.on_due_earlier();
  } else if (!row.near_readers.empty()) {
    for (const auto& [reader, entry_index] : row.near_readers)
      reader->on_near_write(entry_index, write);
    return is_degraded_;
  } else if (is_degraded_) {
    return true;
  } else if (write.is_jump(context_.system, get_min_jump(context_.settings.view_radius_m()))) {
    add_to_event_list(index);
  }
  return false;
}

void CursorTable::on_range_added(uint32_t index) {
  Row& row = rows_[index];
  row.head = nullptr;
  if (row.state != RowState::kMissing) return;
  row.change_time = kDistantPast;
  add_to_event_list(index);
}

}  // namespace subspace
