#pragma once

#include <span>

#include "history/reads/queries.h"
#include "history/records/keys.h"

namespace subspace {

// True if the versions before `position` cannot affect the answer to `query`.
inline bool can_start_at(const VersionQuery& query, VersionPosition position) {
  return position.stamp <= query.interval.start || position.sequence - 1 <= query.after_sequence;
}

// Answers a query from the retained versions in sequence order, starting with the first one or with
// any for which can_start_at() holds.
//
// Events may be millions of versions apart. So under events_only, a range that reaches far beyond
// after_sequence ends with an update, after which the next query can continue.
class RangeCollector {
 public:
  explicit RangeCollector(const VersionQuery& query)
      : query_(query), initial_after_sequence_(query.after_sequence) {}

  // Its after_sequence reflects skip_through().
  const VersionQuery& get_query() const { return query_; }
  bool is_complete() const { return range_.has_next(); }
  // False if a version with `stamp` would complete the range instead of entering it.
  bool has_capacity_at(UniverseTime stamp) const;
  // Does nothing once the range is complete.
  void add_version(const VersionPtr& version);
  // Adds `version` if it is below `end_sequence`. Returns whether its successor may be added too.
  bool add_version_before(const VersionPtr& version, uint64_t end_sequence);
  // Ignores versions up to `sequence` from now on, so that a second source may overlap the first.
  void skip_through(uint64_t sequence);
  void end_range(UniverseTime next_stamp);
  void discard_versions() { range_.versions.clear(); }
  // `later` is the answer to the same query from all the remaining versions.
  VersionRange finish(const VersionRange& later = {});

 private:
  VersionQuery query_;
  uint64_t initial_after_sequence_;
  uint64_t skipped_sequence_ = 0;
  VersionRange range_;
};

VersionRange select_versions(const VersionQuery& query, std::span<const VersionPtr> versions);

}  // namespace subspace
