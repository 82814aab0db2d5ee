#pragma once

#include <span>
#include <vector>

#include "history/reads/queries.h"
#include "history/reads/scanned_memberships.h"
#include "storage/key_value_store.h"

namespace subspace {

struct ListingCandidates {
  std::vector<VesselId> vessels;
  // As in ListingPage.
  VesselId next_after_vessel;
  // What the scan has read from the store and mostly skipped.
  ScannedRuns new_runs;
};

// Scans the membership index. `shards` are in ascending order. The work is proportional to
// query.limit, and does not depend on the memberships that ended far from the query's time. It
// takes what it can from `runs`, which are in the order of their shards and were read before this
// call. Blocks.
StatusOr<ListingCandidates> find_listing_candidates(const KeyValueReader& store,
                                                    const ListingQuery& query,
                                                    std::span<const ShardId> shards,
                                                    const ScannedRuns& runs);

}  // namespace subspace
