#include "history/reads/past_version_cache.h"

#include <algorithm>

namespace subspace {
namespace {

constexpr size_t kCapacityBytes = size_t{32} << 20;
// A Version, its Attributes, and their share of the table.
constexpr size_t kEntryOverheadBytes = 400;
constexpr Duration kLifetime = 60s;
// A version of a burn is in effect for too short a time to be read again.
constexpr Milliseconds kMinVersionDuration = 10s;

bool is_unfiltered(const VersionQuery& query) {
  return query.after_sequence == 0 && !query.events_only;
}

}  // namespace

std::optional<VersionRange> PastVersionCache::find_range(const VersionQuery& query) const {
  const auto vessel = entries_.find(query.vessel);
  if (vessel == entries_.end() || !is_unfiltered(query) || loop_.get_time() >= expiry_time_)
    return std::nullopt;
  const auto& entries = vessel->second;
  const auto next = std::ranges::upper_bound(entries, query.interval.start, {}, &Entry::stamp);
  if (next == entries.begin()) return std::nullopt;
  const Entry& entry = *std::prev(next);
  if (query.interval.start >= entry.next_stamp || query.interval.end > entry.next_stamp)
    return std::nullopt;
  return VersionRange{{entry.version}, entry.next_stamp};
}

void PastVersionCache::insert_range(const VersionQuery& query, const VersionRange& range) {
  if (range.needs_object_store || range.versions.empty() || !range.has_next() ||
      !is_unfiltered(query)) {
    return;
  }
  const VersionPtr& version = range.versions.back();
  if (range.next_stamp - version->stamp < kMinVersionDuration) return;
  if (const MonotonicTime now = loop_.get_time();
      now >= expiry_time_ || byte_count_ >= kCapacityBytes) {
    loop_.run_in_background(
        BackgroundQueue::kMaintenance,
        [garbage = std::exchange(entries_, {})]() mutable { garbage = {}; }, nullptr);
    byte_count_ = 0;
    expiry_time_ = now + kLifetime;
  }
  auto& entries = entries_[query.vessel];
  const auto position = std::ranges::lower_bound(entries, version->stamp, {}, &Entry::stamp);
  if (position != entries.end() && position->stamp == version->stamp) return;
  entries.insert(position, {version->stamp, range.next_stamp, version});
  byte_count_ +=
      kEntryOverheadBytes + version->payload.size() + version->attributes->get_encoded().size();
}

}  // namespace subspace
