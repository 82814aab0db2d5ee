#include "history/reads/range_collector.h"

#include <algorithm>

namespace subspace {
namespace {

// About 50 ms of decoding.
constexpr uint64_t kMaxScannedSequenceCount = 100'000;

}  // namespace

bool RangeCollector::has_capacity_at(UniverseTime stamp) const {
  return stamp <= query_.interval.start ||
         (stamp < query_.interval.end && range_.versions.size() < query_.limit);
}

void RangeCollector::add_version(const VersionPtr& version) {
  if (is_complete() || version->sequence <= skipped_sequence_) return;
  if (version->stamp <= query_.interval.start) range_.versions.clear();
  if (version->sequence <= query_.after_sequence) return;
  const bool ends_scan =
      query_.events_only && version->sequence - initial_after_sequence_ >= kMaxScannedSequenceCount;
  if (query_.events_only && is_update_kind(version->write_kind) && !ends_scan) return;
  if (has_capacity_at(version->stamp)) {
    range_.versions.push_back(version);
    if (ends_scan && is_update_kind(version->write_kind)) range_.next_stamp = version->stamp;
  } else {
    range_.next_stamp = version->stamp;
  }
}

bool RangeCollector::add_version_before(const VersionPtr& version, uint64_t end_sequence) {
  if (version->sequence < end_sequence) add_version(version);
  return version->sequence + 1 < end_sequence && !is_complete();
}

void RangeCollector::skip_through(uint64_t sequence) {
  skipped_sequence_ = std::max(skipped_sequence_, sequence);
  query_.after_sequence = std::max(query_.after_sequence, sequence);
}

void RangeCollector::end_range(UniverseTime next_stamp) {
  range_.next_stamp =
      range_.versions.empty() ? next_stamp : std::max(next_stamp, range_.versions.back()->stamp);
}

VersionRange RangeCollector::finish(const VersionRange& later) {
  for (const VersionPtr& version : later.versions) add_version(version);
  if (!is_complete()) range_.next_stamp = later.next_stamp;
  return std::move(range_);
}

VersionRange select_versions(const VersionQuery& query, std::span<const VersionPtr> versions) {
  auto version = std::ranges::partition_point(versions, [&](const VersionPtr& candidate) {
    return can_start_at(query, {candidate->stamp, candidate->sequence});
  });
  if (version != versions.begin()) --version;
  RangeCollector collector(query);
  while (version != versions.end() && !collector.is_complete()) collector.add_version(*version++);
  return collector.finish();
}

}  // namespace subspace
