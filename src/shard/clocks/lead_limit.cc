#include "shard/clocks/lead_limit.h"

#include "shard/clocks/reference_time.h"

namespace subspace {
namespace {

// What a lead is measured from.
struct LeadOrigin {
  SubspaceId subspace;
  const char* description = "the owner's subspace";
};

std::optional<LeadOrigin> find_lead_origin(const WriteContext& write, const VesselSnapshot& vessel,
                                           const v1::VesselAttributes& attributes) {
  const std::optional<SubspaceId> recorded = find_owner_subspace(vessel, attributes);
  if (!write.rules.reads_owner_clocks) {
    return recorded ? std::optional(LeadOrigin{*recorded}) : std::nullopt;
  }
  if (const PlayerId owner(attributes.owner_id()); owner != PlayerId()) {
    const OwnerClock* fresh = write.actor.find_owner_clock(owner);
    // A clock that stops leaves its subspace, so only its time is a lower bound.
    if (fresh == nullptr && write.rules.records_owner_times) {
      return LeadOrigin{get_subspace_at(vessel.observed_owner_time, write.now)};
    }
    if (fresh == nullptr) {
      return LeadOrigin{recorded.value_or(get_subspace_at(UniverseTime(), write.now))};
    }
    if (fresh->clock) return LeadOrigin{fresh->clock->get_subspace(write.now)};
  } else if (recorded && attributes.access().has_lead_limit_ms()) {
    return LeadOrigin{*recorded, "the subspace in which the limit was set"};
  }
  return LeadOrigin{write.reference.get_subspace(), "the reference time"};
}

}  // namespace

Refusal check_lead_limit(const WriteContext& write, const VesselSnapshot& vessel,
                         const v1::VesselAttributes& attributes) {
  const v1::AccessPolicy& access = attributes.access();
  const Milliseconds limit(access.has_lead_limit_ms() ? access.lead_limit_ms()
                                                      : write.settings.lead_limit_ms());
  if (limit < 0ms || has_right(write.actor, attributes, Right::kOwnership)) return std::nullopt;
  const std::optional<LeadOrigin> origin = find_lead_origin(write, vessel, attributes);
  if (!origin) return std::nullopt;
  const Milliseconds lead = write.stamp - get_subspace_time(origin->subspace, write.now);
  if (lead <= limit) return std::nullopt;
  return refuse_vessel(vessel.id, v1::TOO_FAR_AHEAD,
                       "a lead of {} ms over {} exceeds lead_limit_ms {}", lead.count(),
                       origin->description, limit.count());
}

std::optional<PlayerId> find_unread_owner(const WriteContext& write, const VesselSnapshot& vessel,
                                          const v1::Error& refusal) {
  if (!write.rules.reads_owner_clocks || refusal.code() != v1::TOO_FAR_AHEAD ||
      refusal.vessel_id() != vessel.id.value) {
    return std::nullopt;
  }
  const PlayerId owner = vessel.head->attributes->get_owner();
  if (owner == PlayerId() || write.actor.find_owner_clock(owner) != nullptr) return std::nullopt;
  return owner;
}

std::optional<SubspaceId> find_owner_subspace(const VesselSnapshot& vessel,
                                              const v1::VesselAttributes& attributes) {
  if (vessel.owner_update_subspace || !attributes.has_owner_subspace_id()) {
    return vessel.owner_update_subspace;
  }
  return SubspaceId(attributes.owner_subspace_id());
}

}  // namespace subspace
