#pragma once

#include <optional>
#include <vector>

#include "model/clock.h"
#include "model/refusal.h"
#include "model/version.h"
#include "shard/records/format_version.h"
#include "shard/rules.h"
#include "subspace/v1/settings.pb.h"

// The checks that vessel writes share, as pure functions.

namespace subspace {

class ReferenceTime;
class SolarSystem;

// The clock of a vessel's owner, read from their shard after a request arrived.
struct OwnerClock {
  PlayerId owner;
  // Empty if the owner has no account.
  std::optional<Clock> clock;
};

// A player who makes a request, as the shard of a vessel knows them.
struct Actor {
  bool is_operator() const { return player == PlayerId(); }

  const OwnerClock* find_owner_clock(PlayerId owner) const;

  PlayerId player;
  uint64_t first_login_id = 0;
  Clock clock;
  // Sorted.
  std::vector<GroupId> groups;
  FieldsSince<2> since_version_2;
  // Those that were read for the lead limits of this request.
  std::vector<OwnerClock> owner_clocks;
  FieldsSince<4> since_version_4;
  bool is_service = false;
};

// A visitor that has left by a Detach, but that its host's head still lists.
struct DetachedVisitor {
  VesselId id;
  UniverseTime stamp;
};

// Everything about one vessel that a decision depends on.
struct VesselSnapshot {
  VesselId id;
  // Null for an unknown or removed vessel.
  VersionPtr head;
  // Zero if there is none.
  PlayerId pilot;
  Clock pilot_clock;
  // The owner's subspace when it was last observed, if that followed their last event on the
  // vessel.
  std::optional<SubspaceId> owner_update_subspace;
  FieldsSince<2> since_version_2;
  std::vector<DetachedVisitor> detached_visitors;
  FieldsSince<3> since_version_3;
  // The owner's time when their clock was last read for this vessel; zero if it never was, or if
  // the actor is the owner.
  UniverseTime observed_owner_time;
};

// One write, at the log time of the shard that decides it.
struct WriteContext {
  UniverseTime get_actor_time() const { return actor.clock.get_time(now); }
  SubspaceId get_actor_subspace() const { return get_subspace_at(get_actor_time(), now); }

  const v1::Settings& settings;
  const SolarSystem& solar_system;
  const ReferenceTime& reference;
  const Actor& actor;
  ClusterTime now;
  UniverseTime stamp;
  // As in ShardContext.
  const Rules& rules;
};

enum class Right { kOwnership, kPiloting, kDocking, kTrading, kMerging, kPaying };

// Sets `vessel` as the cause of `refusal`, if there is one.
Refusal attribute_refusal(VesselId vessel, Refusal refusal);

// Until check_paradox() has passed, anything else about a vessel may be from the actor's future.
Refusal check_paradox(const WriteContext& write, const VesselSnapshot& vessel);
// PARADOX, STALE or NOT_FOUND. Once it has passed, the head is a live version in the actor's past.
Refusal check_history(const WriteContext& write, const VesselSnapshot& vessel,
                      uint64_t expected_sequence);

bool has_right(const Actor& actor, const v1::VesselAttributes& attributes, Right right);
Refusal check_right(const Actor& actor, VesselId vessel, const v1::VesselAttributes& attributes,
                    Right right);

Refusal check_is_pilot(const Actor& actor, const VesselSnapshot& vessel);
Refusal check_not_docked(const VesselSnapshot& vessel);
// `attributes` are those of a draft, which no longer lists the visitors that have detached.
Refusal check_no_visitors(VesselId vessel, const v1::VesselAttributes& attributes);

// Whether the actor's subspace may write to the vessel: PILOTED or TOO_FAR_AHEAD.
Refusal check_subspace(const WriteContext& write, const VesselSnapshot& vessel,
                       const v1::VesselAttributes& attributes);

template <typename... Arguments>
Refusal refuse_vessel(VesselId vessel, v1::ErrorCode code, fmt::format_string<Arguments...> format,
                      Arguments&&... arguments) {
  return attribute_refusal(vessel, make_error(code, format, std::forward<Arguments>(arguments)...));
}

}  // namespace subspace
