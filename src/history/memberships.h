#pragma once

#include <span>
#include <vector>

#include "history/archive_context.h"
#include "history/keys.h"
#include "history/queries.h"

namespace subspace {

// The membership index maps (membership, vessel) to one interval that contains every time at which
// the vessel is a member. It may contain other times too, so a listing verifies each candidate.

// A docked visitor is at its host's body, which its own shard does not know.
inline constexpr Membership kDockedMembership{Membership::Kind::kBody, 0};

// Each vessel that `query` selects has one of these.
std::vector<Membership> get_memberships(const ListingQuery& query);

// False only if `version` has no membership that `previous` lacks, definitions aside. `previous` is
// null for a launch.
bool may_add_listing(const SolarSystem& system, const Version* previous, const Version& version);

// Whether `query` selects `version`, which is in effect at the query's time.
bool is_listed(const SolarSystem& system, const ListingQuery& query, const Version& version);

// `versions` are consecutive, and start with the stored head unless `is_new_vessel`.
Status update_memberships(ArchiveContext& context, std::span<const Version> versions,
                          bool is_new_vessel);

// Erases the memberships of `tasks` that ended before the floor, and the definitions that have no
// member left.
Status erase_memberships(ArchiveContext& context, std::span<const CleanupTask> tasks);

struct ListingCandidates {
  std::vector<VesselId> vessels;
  // As in ListingPage.
  VesselId next_after_vessel;
};

// `shards` are in ascending order. The work is proportional to query.limit.
StatusOr<ListingCandidates> find_listing_candidates(const KeyValueReader& store,
                                                    const ListingQuery& query,
                                                    std::span<const ShardId> shards);

}  // namespace subspace
