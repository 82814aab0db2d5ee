#pragma once

#include <span>

#include "history/keys.h"
#include "history/queries.h"

namespace subspace {

// True if the versions before `position` cannot affect the answer to `query`.
inline bool can_start_at(const VersionQuery& query, VersionPosition position) {
  return position.stamp <= query.interval.start || position.sequence - 1 <= query.after_sequence;
}

// Answers a query from the retained versions in sequence order, starting with the first one or with
// any for which can_start_at() holds.
class RangeCollector {
 public:
  explicit RangeCollector(const VersionQuery& query) : query_(query) {}

  bool is_complete() const { return range_.has_next(); }
  // Does nothing once the range is complete.
  void add_version(const VersionPtr& version);
  // `later` is the answer to the same query from all the remaining versions.
  VersionRange finish(const VersionRange& later = {});

 private:
  const VersionQuery& query_;
  VersionRange range_;
};

VersionRange select_versions(const VersionQuery& query, std::span<const VersionPtr> versions);

}  // namespace subspace
