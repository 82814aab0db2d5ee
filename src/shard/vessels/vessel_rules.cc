#include "shard/vessels/vessel_rules.h"

#include <algorithm>

#include "model/history_errors.h"
#include "shard/clocks/lead_limit.h"

namespace subspace {
namespace {

Refusal add_current_version(const Version& head, Refusal refusal) {
  encode_version(head, *refusal->mutable_current_version());
  return refusal;
}

bool is_listed(const Actor& actor, const v1::Grant& grant) {
  const auto is_actor = [&](uint64_t player) { return player == actor.player.value; };
  const auto has_actor = [&](uint64_t group) {
    return std::ranges::binary_search(actor.groups, GroupId(group));
  };
  return std::any_of(grant.player_ids().begin(), grant.player_ids().end(), is_actor) ||
         std::any_of(grant.group_ids().begin(), grant.group_ids().end(), has_actor);
}

bool is_granted(const Actor& actor, const v1::Grant& grant) {
  return grant.everyone() || is_listed(actor, grant);
}

Refusal check_pilot_subspace(const WriteContext& write, const VesselSnapshot& vessel) {
  if (vessel.pilot == PlayerId() || vessel.pilot == write.actor.player) return std::nullopt;
  // The members of a group warp share a subspace throughout.
  if (vessel.pilot_clock.get_time(write.now) == write.get_actor_time() &&
      vessel.pilot_clock.get_rate(write.now) == write.actor.clock.get_rate(write.now)) {
    return std::nullopt;
  }
  return refuse_vessel(vessel.id, v1::PILOTED, "the vessel has a pilot in another subspace");
}

}  // namespace

const OwnerClock* Actor::find_owner_clock(PlayerId owner) const {
  const auto entry = std::ranges::find(owner_clocks, owner, &OwnerClock::owner);
  return entry == owner_clocks.end() ? nullptr : &*entry;
}

Refusal attribute_refusal(VesselId vessel, Refusal refusal) {
  if (!refusal) return std::nullopt;
  return attribute_error(vessel, *std::move(refusal));
}

Refusal check_paradox(const WriteContext& write, const VesselSnapshot& vessel) {
  if (vessel.head == nullptr || vessel.head->stamp <= write.get_actor_time()) return std::nullopt;
  return make_paradox_error(vessel.id, vessel.head->stamp, write.get_actor_time());
}

Refusal check_history(const WriteContext& write, const VesselSnapshot& vessel,
                      uint64_t expected_sequence) {
  SUBSPACE_RETURN_IF_REFUSED(check_paradox(write, vessel));
  const Version* head = vessel.head.get();
  if (head == nullptr)
    return make_provisional_error(vessel.id, write.stamp, write.get_actor_time());
  if (head->stamp > write.stamp) {
    return add_current_version(*head, make_overtaken_error(vessel.id, head->stamp, write.stamp));
  }
  if (expected_sequence != 0 && expected_sequence != head->sequence) {
    return add_current_version(
        *head, refuse_vessel(vessel.id, v1::STALE, "expected_sequence {} differs from sequence {}",
                             expected_sequence, head->sequence));
  }
  return std::nullopt;
}

bool has_right(const Actor& actor, const v1::VesselAttributes& attributes, Right right) {
  if (attributes.owner_id() == actor.player.value) return true;
  switch (right) {
    case Right::kPiloting:
      return is_granted(actor, attributes.access().piloting());
    case Right::kDocking:
      return is_granted(actor, attributes.access().docking());
    case Right::kTrading:
      return is_granted(actor, attributes.access().trading());
    case Right::kMerging:
      return is_granted(actor, attributes.access().merging());
    // The other vessel's owner sets the terms and may be the actor, so whoever pays with a cargo
    // can take it. A grant that only opens the vessel's own offers must not allow that.
    case Right::kPaying:
      return is_granted(actor, attributes.access().piloting()) &&
             is_listed(actor, attributes.access().trading());
    case Right::kOwnership:
      break;
  }
  return false;
}

Refusal check_right(const Actor& actor, VesselId vessel, const v1::VesselAttributes& attributes,
                    Right right) {
  if (has_right(actor, attributes, right)) return std::nullopt;
  if (right == Right::kPaying) {
    return refuse_vessel(vessel, v1::PERMISSION_DENIED,
                         "player_id {} needs the piloting right, and an entry in player_ids or "
                         "group_ids of the trading grant, to pay with the cargo",
                         actor.player);
  }
  constexpr std::array kNames = {"ownership", "piloting", "docking", "trading", "merging"};
  return refuse_vessel(vessel, v1::PERMISSION_DENIED, "player_id {} lacks the {} right",
                       actor.player, kNames[static_cast<size_t>(right)]);
}

Refusal check_is_pilot(const Actor& actor, const VesselSnapshot& vessel) {
  if (vessel.pilot == actor.player) return std::nullopt;
  return refuse_vessel(vessel.id, v1::NOT_PILOT, "player_id {} is not the pilot", actor.player);
}

Refusal check_not_docked(const VesselSnapshot& vessel) {
  const Attributes& attributes = *vessel.head->attributes;
  if (!attributes.is_docked()) return std::nullopt;
  return refuse_vessel(vessel.id, v1::DOCKED, "docked to host_id {}", attributes.get_host());
}

Refusal check_no_visitors(VesselId vessel, const v1::VesselAttributes& attributes) {
  if (attributes.occupied_ports().empty()) return std::nullopt;
  return refuse_vessel(vessel, v1::DOCKED, "a visitor is docked to the vessel");
}

Refusal check_subspace(const WriteContext& write, const VesselSnapshot& vessel,
                       const v1::VesselAttributes& attributes) {
  SUBSPACE_RETURN_IF_REFUSED(check_pilot_subspace(write, vessel));
  return check_lead_limit(write, vessel, attributes);
}

}  // namespace subspace
