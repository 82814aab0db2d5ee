#pragma once

#include <span>
#include <vector>

#include "history/archive/archive_context.h"
#include "history/reads/queries.h"
#include "history/records/keys.h"

namespace subspace {

// The membership index maps (membership, vessel) to intervals that contain every time at which the
// vessel is a member. They may contain other times too, so a listing verifies each candidate. An
// interval of a body or an owner moves to an EndedMembership when it ends.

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

// `bytes` is the value of a make_membership_key().
StatusOr<TimeInterval> decode_membership_interval(std::string_view bytes, VesselId vessel);

}  // namespace subspace
