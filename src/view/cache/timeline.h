#pragma once

#include <optional>
#include <span>
#include <vector>

#include "common/prefetch.h"
#include "view/cache/held_version.h"

namespace subspace {

// Earlier than every player's time, with a margin for arithmetic.
inline constexpr UniverseTime kDistantPast{-kMaxUniverseTime.value};
inline constexpr ClusterTime kEndOfClusterTime{kEndOfTime.value};

// The versions of one vessel that a gateway holds, for viewers at any number of times. Each is
// known to be in effect from its stamp up to a next stamp; the times in between are gaps.
class Timeline {
 public:
  struct Selection {
    // False in a gap, or if the version that the low watermark allows is not held.
    bool is_exact = false;
    // Null if the vessel does not exist yet. Valid until the timeline changes.
    const HeldVersion* version = nullptr;
    // The selection is unchanged until then, unless the low watermark advances. Not later than the
    // selected time in a gap.
    UniverseTime next_stamp;
    // The lowest pair time that the low watermark holds back, or zero.
    ClusterTime blocked_pair_time;
  };

  // The newest version stamped at or before `time` whose pair time is below `low_watermark`.
  Selection select_version(UniverseTime time, ClusterTime low_watermark) const;
  // The start of the first gap that contains a time from `start` up to and including `end`.
  std::optional<UniverseTime> find_gap(UniverseTime start, UniverseTime end) const;
  // Whether version `sequence` is held, and known to be in effect until exactly `next_stamp`.
  bool holds_range(uint64_t sequence, UniverseTime next_stamp) const;
  // Whether an event may lie after `sequence` and at or before `time`.
  bool may_have_event(uint64_t sequence, UniverseTime time) const;
  // Calls `visit` with each held version in the same range.
  void visit_versions(uint64_t sequence, UniverseTime time, const auto& visit) const {
    for (size_t count = count_entries_until(time);
         count > 0 && entries_[count - 1].sequence > sequence; --count) {
      visit(*entries_[count - 1].version);
    }
  }
  // Null unless the newest version is held. It is not evicted while it is the head.
  const HeldVersion* find_head() const {
    return !entries_.empty() && entries_.back().next_stamp == kEndOfTime
               ? entries_.back().version.get()
               : nullptr;
  }
  // Request what a write reads, in this order. A full timeline is evicted first.
  void prefetch_head() const {
    if (is_full()) return prefetch_bytes(entries_.data(), entries_.size() * sizeof(Entry));
    if (!entries_.empty()) prefetch_bytes(&entries_.back(), 2 * sizeof(Entry));
  }
  void prefetch_expired_versions(MonotonicTime now) const {
    for (const Entry& entry : entries_) {
      if (entry.expiry <= now) __builtin_prefetch(entry.version.get());
    }
  }

  // The version before `sequence` is in effect only until `stamp`. An earlier head has missed
  // writes, so a gap follows it.
  void add_successor(uint64_t sequence, UniverseTime stamp);
  // `version` stands for all those from `first_sequence` on. Call add_successor() first.
  void add_head(HeldVersionPtr version, uint64_t first_sequence, MonotonicTime expiry);
  // Successive retained versions. With none, the vessel does not exist before `next_stamp`.
  void add_run(std::span<const HeldVersionPtr> versions, UniverseTime next_stamp,
               MonotonicTime expiry);
  // Writes may have been missed.
  void invalidate_head();

  // Keeps the versions that are in effect at some time from `start` to `end` until `expiry`.
  void retain_versions(UniverseTime start, UniverseTime end, MonotonicTime expiry);
  // Drops the expired versions that nothing else refers to, but never the newest.
  void evict_versions(MonotonicTime now);

  bool is_full() const { return entries_.size() == entries_.capacity(); }
  size_t get_version_count() const { return entries_.size(); }

 private:
  struct Entry {
    UniverseTime stamp;
    UniverseTime next_stamp;
    uint64_t sequence = 0;
    // No time and low watermark select a version from this sequence up to, but excluding,
    // `sequence`.
    uint64_t first_sequence = 0;
    // No version after this one, up to and including `sequence`, is an event.
    uint64_t event_sequence = 0;
    MonotonicTime expiry;
    HeldVersionPtr version;
  };

  size_t count_entries_until(UniverseTime time) const;
  // The first `count` entries, or the absence before all, are known to be in effect until then.
  UniverseTime get_known_end(size_t count) const {
    return count == 0 ? absent_until_ : entries_[count - 1].next_stamp;
  }
  bool follows_previous_entry(size_t index) const;
  // For a version that is to follow the first `index` entries.
  Entry make_entry(size_t index, HeldVersionPtr version, MonotonicTime expiry) const;
  size_t insert_entry(HeldVersionPtr version, uint64_t first_sequence, MonotonicTime expiry);
  void set_next_stamp(size_t index, UniverseTime next_stamp);

  // In sequence order.
  std::vector<Entry> entries_;
  // The vessel is known not to exist before this time.
  UniverseTime absent_until_ = kDistantPast;
};

}  // namespace subspace
