#include "shard/vessels/write_rules.h"

#include "model/validation.h"
#include "shard/clocks/lead_limit.h"
#include "shard/requests/request_kinds.h"
#include "shard/vessels/authority_rules.h"
#include "shard/vessels/goods.h"
#include "shard/vessels/hidden_cargo.h"
#include "shard/vessels/module_rules.h"
#include "shard/vessels/position_rules.h"

namespace subspace {
namespace {

v1::WriteKind get_write_kind(const v1::Request& request) {
  switch (request.kind_case()) {
    case v1::Request::kChangeDefinition:
      return v1::WRITE_KIND_CHANGE_DEFINITION;
    case v1::Request::kSeparate:
      return v1::WRITE_KIND_SEPARATE;
    case v1::Request::kRemove:
      return v1::WRITE_KIND_REMOVE;
    case v1::Request::kSetOffers:
      return v1::WRITE_KIND_SET_OFFERS;
    case v1::Request::kTransferOwnership:
      return v1::WRITE_KIND_TRANSFER_OWNERSHIP;
    case v1::Request::kRename:
      return v1::WRITE_KIND_RENAME;
    case v1::Request::kDiscardCargo:
      return v1::WRITE_KIND_DISCARD_CARGO;
    case v1::Request::kSetDockedState:
      return v1::WRITE_KIND_SET_DOCKED_STATE;
    default:
      return v1::WRITE_KIND_SET_ACCESS;
  }
}

Refusal check_permission(const WriteContext& write, const VesselSnapshot& vessel,
                         const v1::VesselAttributes& attributes, const v1::Request& request) {
  const Actor& actor = write.actor;
  if (request.has_change_definition() && write.rules.supports_modules &&
      has_right(actor, attributes, Right::kMerging)) {
    return std::nullopt;
  }
  if (request.has_separate()) return check_is_pilot(actor, vessel);
  return check_right(actor, vessel.id, attributes,
                     request.has_change_definition() || request.has_discard_cargo() ||
                             request.has_set_docked_state()
                         ? Right::kPiloting
                         : Right::kOwnership);
}

Refusal decide_separation(const WriteContext& write, const VesselSnapshot& vessel,
                          const v1::Separate& request, EventDecision& decision) {
  v1::VesselAttributes& parent = decision.draft.attributes;
  SUBSPACE_RETURN_IF_REFUSED(check_not_docked(vessel));
  if (request.part().has_access() || !request.part().offers().empty()) {
    SUBSPACE_RETURN_IF_REFUSED(check_right(write.actor, vessel.id, parent, Right::kOwnership));
  }
  SUBSPACE_RETURN_IF_REFUSED(attribute_cargo_refusal(
      write, vessel.id, parent, remove_goods(*parent.mutable_cargo(), request.part().cargo(), 1)));
  SUBSPACE_RETURN_IF_REFUSED(check_separated_states(write, *vessel.head, request));
  decision.draft.set_state(request.state());
  if (write.rules.stores_flight_plans) decision.draft.set_flight_plan(request.flight_plan());

  const PlayerId owner(parent.owner_id());
  decision.part = EventDraft::create_vessel(write, request.part(), owner, v1::WRITE_KIND_SEPARATE);
  v1::VesselAttributes& part = decision.part->attributes;
  if (!part.has_access() && parent.has_access()) *part.mutable_access() = parent.access();
  const std::optional<SubspaceId> owner_subspace = find_owner_subspace(vessel, parent);
  if (owner != write.actor.player && owner_subspace) {
    part.set_owner_subspace_id(owner_subspace->value);
  }
  return std::nullopt;
}

Refusal decide_removal(const VesselSnapshot& vessel, EventDecision& decision) {
  SUBSPACE_RETURN_IF_REFUSED(check_not_docked(vessel));
  SUBSPACE_RETURN_IF_REFUSED(check_no_visitors(vessel.id, decision.draft.attributes));
  SUBSPACE_RETURN_IF_REFUSED(check_no_foreign_modules(vessel.id, decision.draft.attributes));
  decision.ends_control = true;
  return std::nullopt;
}

Refusal decide_offers(const WriteContext& write, const v1::SetOffers& request, EventDraft& draft) {
  SUBSPACE_RETURN_IF_REFUSED(attribute_refusal(
      draft.version.vessel, check_offers_for_kind(draft.attributes.kind(), request.offers())));
  SUBSPACE_RETURN_IF_REFUSED(attribute_refusal(
      draft.version.vessel,
      check_offer_totals(write.settings, request.offers(), draft.attributes.vendor_offers())));
  draft.set_offers(request.offers(), write.get_actor_subspace());
  return std::nullopt;
}

void decide_transfer(const VesselSnapshot& vessel, PlayerId new_owner, EventDecision& decision) {
  transfer_modules(decision.draft.attributes, new_owner);
  decision.draft.attributes.set_owner_id(new_owner.value);
  decision.draft.attributes.clear_offers();
  decision.ends_control = vessel.pilot != new_owner;
}

void decide_access(const VesselSnapshot& vessel, const v1::AccessPolicy& access,
                   EventDecision& decision) {
  v1::VesselAttributes& attributes = decision.draft.attributes;
  decision.ends_control =
      vessel.pilot.value != attributes.owner_id() &&
      access.piloting().SerializeAsString() != attributes.access().piloting().SerializeAsString();
  *attributes.mutable_access() = access;
}

// Whether the actor owns `head`, which may be in their future, and is known to own the vessel
// already.
bool is_owner_before_head(const WriteContext& write, const Version& head,
                          std::optional<UniverseTime> ownership_stamp) {
  if (head.attributes->get_owner() != write.actor.player) return false;
  const v1::VesselAttributes attributes = head.attributes->decode();
  if (write.rules.records_owner_times) {
    if (ownership_stamp) return *ownership_stamp <= write.get_actor_time();
    if (attributes.launcher_id() == write.actor.player.value) return true;
  }
  // A transfer under older rules left only the previous owner's subspace.
  return attributes.has_owner_subspace_id() &&
         attributes.owner_subspace_id() <= write.get_actor_subspace().value;
}

}  // namespace

Refusal check_update(const WriteContext& write, const VesselSnapshot& vessel,
                     const VesselUpdate& update) {
  SUBSPACE_RETURN_IF_REFUSED(check_history(write, vessel, update.expected_sequence));
  SUBSPACE_RETURN_IF_REFUSED(check_is_pilot(write.actor, vessel));
  SUBSPACE_RETURN_IF_REFUSED(check_not_docked(vessel));
  const Version& head = *vessel.head;
  // An owner who pilots always passes, so the common update decodes no attributes.
  if (head.attributes->get_owner() != write.actor.player) {
    SUBSPACE_RETURN_IF_REFUSED(check_subspace(write, vessel, head.attributes->decode()));
  }
  return std::nullopt;
}

Refusal decide_event(const WriteContext& write, const VesselSnapshot& vessel,
                     const v1::Request& request, EventDecision& decision) {
  SUBSPACE_RETURN_IF_REFUSED(
      check_history(write, vessel, get_named_vessels(request).vessel.expected_sequence));
  EventDraft& draft = decision.draft;
  draft = EventDraft::follow_head(write, vessel, get_write_kind(request));
  SUBSPACE_RETURN_IF_REFUSED(check_permission(write, vessel, draft.attributes, request));
  SUBSPACE_RETURN_IF_REFUSED(check_subspace(write, vessel, draft.attributes));
  switch (request.kind_case()) {
    case v1::Request::kSeparate:
      return decide_separation(write, vessel, request.separate(), decision);
    case v1::Request::kRemove:
      return decide_removal(vessel, decision);
    case v1::Request::kSetOffers:
      return decide_offers(write, request.set_offers(), draft);
    case v1::Request::kChangeDefinition:
      draft.set_definition(request.change_definition().definition());
      return std::nullopt;
    case v1::Request::kTransferOwnership:
      decide_transfer(vessel, PlayerId(request.transfer_ownership().new_owner_id()), decision);
      return std::nullopt;
    case v1::Request::kSetDockedState:
      return decide_docked_state(request.set_docked_state(), draft);
    case v1::Request::kRename:
      draft.attributes.set_name(request.rename().name());
      return std::nullopt;
    case v1::Request::kDiscardCargo:
      return attribute_cargo_refusal(
          write, vessel.id, draft.attributes,
          remove_goods(*draft.attributes.mutable_cargo(), request.discard_cargo().goods(), 1));
    default:
      decide_access(vessel, request.set_access().access(), decision);
      return std::nullopt;
  }
}

Refusal decide_detach(const WriteContext& write, const VesselSnapshot& visitor,
                      const HostReading& reading, EventDraft& draft) {
  SUBSPACE_RETURN_IF_REFUSED(check_history(write, visitor, 0));
  const v1::VesselAttributes attributes = visitor.head->attributes->decode();
  SUBSPACE_RETURN_IF_REFUSED(check_right(write.actor, visitor.id, attributes, Right::kOwnership));
  const VesselId host = visitor.head->attributes->get_host();
  if (host == VesselId())
    return refuse_vessel(visitor.id, v1::NOT_DOCKED, "not docked to any host");
  SUBSPACE_RETURN_IF_REFUSED(check_subspace(write, visitor, attributes));
  WriteContext detach = write;
  SUBSPACE_RETURN_IF_REFUSED(stamp_at_reading(detach, visitor, reading, "host_id", host));
  draft = EventDraft::follow_head(detach, visitor, v1::WRITE_KIND_DETACH);
  draft.leave_host(write.solar_system, reading.motion);
  return std::nullopt;
}

Refusal check_take_control(const WriteContext& write, const VesselSnapshot& vessel) {
  SUBSPACE_RETURN_IF_REFUSED(check_history(write, vessel, 0));
  const v1::VesselAttributes attributes = vessel.head->attributes->decode();
  SUBSPACE_RETURN_IF_REFUSED(check_right(write.actor, vessel.id, attributes, Right::kPiloting));
  if (vessel.pilot != PlayerId() && vessel.pilot != write.actor.player) {
    return refuse_vessel(vessel.id, v1::PILOTED, "the vessel has another pilot");
  }
  return check_subspace(write, vessel, attributes);
}

Refusal check_release_control(const WriteContext& write, const VesselSnapshot& vessel,
                              std::optional<UniverseTime> ownership_stamp) {
  if (vessel.pilot == write.actor.player) return std::nullopt;
  // An owner can dismiss a pilot who has flown into their future.
  if (vessel.head != nullptr && is_owner_before_head(write, *vessel.head, ownership_stamp))
    return std::nullopt;
  SUBSPACE_RETURN_IF_REFUSED(check_history(write, vessel, 0));
  if (vessel.pilot == PlayerId()) return std::nullopt;
  return check_right(write.actor, vessel.id, vessel.head->attributes->decode(), Right::kOwnership);
}

}  // namespace subspace
