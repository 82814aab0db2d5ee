#pragma once

#include <memory>
#include <vector>

#include "history/records/keys.h"

namespace subspace {

// A run of one shard's current memberships, as a listing has read it from the store. Listings in
// the past skip the vessels that became members later, which is far quicker in memory.
struct ScannedMemberships {
  struct Entry {
    VesselId vessel;
    UniverseTime start;
  };

  ShardId shard;
  Membership membership;
  // The run has every member with an id above `after_vessel` and up to `last_vessel`, in id order.
  VesselId after_vessel;
  VesselId last_vessel;
  std::vector<Entry> entries;
};

using ScannedRuns = std::vector<std::shared_ptr<const ScannedMemberships>>;

}  // namespace subspace
