#include "view/cache/timeline.h"

#include <algorithm>

namespace subspace {

Timeline::Selection Timeline::select_version(UniverseTime time, ClusterTime low_watermark) const {
  size_t count = count_entries_until(time);
  Selection selection{.next_stamp = get_known_end(count)};
  if (selection.next_stamp <= time) return selection;
  for (; count > 0; --count) {
    const HeldVersionPtr& version = entries_[count - 1].version;
    if (is_below_low_watermark(*version, low_watermark)) {
      selection.version = version.get();
      break;
    }
    selection.blocked_pair_time = version->pair_time;
    if (!follows_previous_entry(count - 1)) return selection;
  }
  selection.is_exact = true;
  return selection;
}

std::optional<UniverseTime> Timeline::find_gap(UniverseTime start, UniverseTime end) const {
  size_t count = count_entries_until(start);
  UniverseTime known_until = get_known_end(count);
  // Of the versions with one stamp, the last is in effect.
  while (count < entries_.size() && entries_[count].stamp <= known_until && known_until <= end)
    known_until = entries_[count++].next_stamp;
  return end < known_until ? std::nullopt : std::optional(known_until);
}

bool Timeline::may_have_event(uint64_t sequence, UniverseTime time) const {
  size_t count = count_entries_until(time);
  if (get_known_end(count) <= time) return true;
  for (; count > 0 && entries_[count - 1].sequence > sequence; --count) {
    const Entry& entry = entries_[count - 1];
    if (entry.event_sequence <= sequence) return false;
    if (entry.version->is_event || entry.first_sequence != entry.sequence ||
        !follows_previous_entry(count - 1)) {
      return true;
    }
  }
  return false;
}

void Timeline::add_successor(uint64_t sequence, UniverseTime stamp) {
  absent_until_ = std::min(absent_until_, stamp);
  const bool is_newest = entries_.empty() || entries_.back().sequence < sequence;
  const auto successor = is_newest
                             ? entries_.end()
                             : std::ranges::lower_bound(entries_, sequence, {}, &Entry::sequence);
  if (successor == entries_.begin()) return;
  Entry& predecessor = *std::prev(successor);
  const bool is_outdated_head =
      predecessor.next_stamp == kEndOfTime && predecessor.sequence + 1 < sequence;
  predecessor.next_stamp =
      is_outdated_head ? predecessor.stamp : std::min(predecessor.next_stamp, stamp);
}

void Timeline::add_head(HeldVersionPtr version, uint64_t first_sequence, MonotonicTime expiry) {
  const bool is_next_update =
      !entries_.empty() && entries_.back().sequence + 1 == version->sequence && !version->is_event;
  if (!is_next_update)
    return set_next_stamp(insert_entry(std::move(version), first_sequence, expiry), kEndOfTime);
  entries_.push_back({version->stamp, kEndOfTime, version->sequence, first_sequence,
                      entries_.back().event_sequence, expiry, nullptr});
  entries_.back().version = std::move(version);
}

bool Timeline::holds_range(uint64_t sequence, UniverseTime next_stamp) const {
  const auto entry = std::ranges::lower_bound(entries_, sequence, {}, &Entry::sequence);
  return entry != entries_.end() && entry->sequence == sequence && entry->next_stamp == next_stamp;
}

void Timeline::add_run(std::span<const HeldVersionPtr> versions, UniverseTime next_stamp,
                       MonotonicTime expiry) {
  if (versions.empty()) {
    // Versions are held here only if cleanup has deleted the vessel since.
    std::erase_if(entries_, [&](const Entry& entry) { return entry.stamp < next_stamp; });
    absent_until_ = next_stamp;
    return;
  }
  const size_t first = insert_entry(versions[0], versions[0]->sequence, expiry);
  size_t last = first;
  // Each stretch that lies between two held versions moves the later entries once.
  for (auto next = versions.begin() + 1; next != versions.end();) {
    const uint64_t held_sequence =
        last + 1 < entries_.size() ? entries_[last + 1].sequence : UINT64_MAX;
    const auto end = std::find_if(next, versions.end(), [&](const HeldVersionPtr& version) {
      return version->sequence >= held_sequence;
    });
    entries_.insert(entries_.begin() + static_cast<ptrdiff_t>(last + 1), end - next, Entry());
    for (; next != end; ++next) {
      ++last;
      entries_[last] = make_entry(last, *next, expiry);
    }
    if (next == versions.end()) break;
    Entry& held = entries_[++last];
    if (held.sequence != (*next)->sequence) continue;
    held.expiry = std::max(held.expiry, expiry);
    ++next;
  }
  // Held versions that cleanup has since dropped are extended too, or their gaps would never close.
  for (size_t index = first;
       index < entries_.size() && (index <= last || entries_[index].stamp < next_stamp); ++index) {
    set_next_stamp(index, next_stamp);
  }
}

void Timeline::invalidate_head() {
  UniverseTime& known_until = entries_.empty() ? absent_until_ : entries_.back().next_stamp;
  if (known_until != kEndOfTime) return;
  known_until = entries_.empty() ? kDistantPast : entries_.back().stamp;
}

void Timeline::retain_versions(UniverseTime start, UniverseTime end, MonotonicTime expiry) {
  for (size_t index = std::max<size_t>(count_entries_until(start), 1) - 1;
       index < entries_.size() && entries_[index].stamp <= end; ++index) {
    entries_[index].expiry = std::max(entries_[index].expiry, expiry);
  }
}

void Timeline::evict_versions(MonotonicTime now) {
  if (entries_.empty()) return;
  const uint64_t newest_sequence = entries_.back().sequence;
  prefetch_expired_versions(now);
  std::erase_if(entries_, [&](const Entry& entry) {
    return entry.expiry <= now && entry.sequence != newest_sequence &&
           entry.version->reference_count == 1;
  });
  if (entries_.back().expiry > now) {
    // A full timeline is evicted again, so this keeps that cost constant per write.
    entries_.reserve(entries_.size() + entries_.size() / 2 + 2);
  } else if (entries_.capacity() > 4 * entries_.size()) {
    entries_.shrink_to_fit();
  }
}

size_t Timeline::count_entries_until(UniverseTime time) const {
  if (!entries_.empty() && entries_.back().stamp <= time) return entries_.size();
  return std::ranges::upper_bound(entries_, time, {}, &Entry::stamp) - entries_.begin();
}

bool Timeline::follows_previous_entry(size_t index) const {
  return entries_[index].first_sequence <= (index == 0 ? 0 : entries_[index - 1].sequence) + 1;
}

Timeline::Entry Timeline::make_entry(size_t index, HeldVersionPtr version,
                                     MonotonicTime expiry) const {
  const uint64_t sequence = version->sequence;
  const bool is_next_update =
      index > 0 && entries_[index - 1].sequence + 1 == sequence && !version->is_event;
  const uint64_t event_sequence = is_next_update ? entries_[index - 1].event_sequence : sequence;
  const UniverseTime stamp = version->stamp;
  return {stamp, stamp, sequence, sequence, event_sequence, expiry, std::move(version)};
}

size_t Timeline::insert_entry(HeldVersionPtr version, uint64_t first_sequence,
                              MonotonicTime expiry) {
  const uint64_t sequence = version->sequence;
  add_successor(sequence, version->stamp);
  auto entry = std::ranges::lower_bound(entries_, sequence, {}, &Entry::sequence);
  if (entry == entries_.end() || entry->sequence != sequence) {
    entry =
        entries_.insert(entry, make_entry(entry - entries_.begin(), std::move(version), expiry));
  }
  entry->first_sequence = std::min(entry->first_sequence, first_sequence);
  entry->expiry = std::max(entry->expiry, expiry);
  return entry - entries_.begin();
}

void Timeline::set_next_stamp(size_t index, UniverseTime next_stamp) {
  const bool is_last = index + 1 == entries_.size();
  entries_[index].next_stamp =
      is_last ? next_stamp : std::min(next_stamp, entries_[index + 1].stamp);
}

}  // namespace subspace
