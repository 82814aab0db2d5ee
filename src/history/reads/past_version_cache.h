#pragma once

#include <optional>

#include <absl/container/inlined_vector.h>

#include "common/event_loop.h"
#include "common/hash_map.h"
#include "history/reads/queries.h"

namespace subspace {

// Superseded versions that scenes have read from the store, so that the landings at one site share
// those reads whatever their times. A vessel's history only grows at its end, so no write outdates
// an entry. It belongs to the loop.
class PastVersionCache {
 public:
  explicit PastVersionCache(EventLoop& loop) : loop_(loop) {}

  // Nothing unless one cached version is the whole answer.
  std::optional<VersionRange> find_range(const VersionQuery& query) const;
  // `range` is the store's answer to `query`.
  void insert_range(const VersionQuery& query, const VersionRange& range);

 private:
  struct Entry {
    UniverseTime stamp;
    UniverseTime next_stamp;
    VersionPtr version;
  };

  EventLoop& loop_;
  // Each vessel's are sorted by stamp.
  HashMap<VesselId, absl::InlinedVector<Entry, 1>> entries_;
  size_t byte_count_ = 0;
  // Of all entries, so that a version outlives its retention only briefly.
  MonotonicTime expiry_time_;
};

}  // namespace subspace
