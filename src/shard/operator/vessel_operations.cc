#include "shard/operator/vessel_operations.h"

#include <algorithm>

#include "model/validation.h"
#include "shard/vessels/goods.h"

namespace subspace {
namespace {

// The explicit lead limit of an ownerless vessel counts from the subspace of the version that sets
// it.
void anchor_lead_limit(EventDraft& draft, const Rules& rules) {
  v1::VesselAttributes& attributes = draft.attributes;
  const bool has_explicit_limit =
      attributes.access().has_lead_limit_ms() && attributes.access().lead_limit_ms() >= 0;
  if (rules.anchors_only_ownerless_lead_limits) {
    if (attributes.owner_id() != 0) return;
    if (!has_explicit_limit) attributes.clear_owner_subspace_id();
  }
  if (attributes.has_owner_subspace_id() || !has_explicit_limit) return;
  attributes.set_owner_subspace_id(
      get_subspace_at(draft.version.stamp, draft.version.cluster_time).value);
}

Refusal rename_module(const v1::RenameVessel& request, v1::VesselAttributes& attributes) {
  auto& modules = *attributes.mutable_modules();
  const auto module = std::ranges::find(modules, request.module_id(), &v1::Module::module_id);
  if (module == modules.end()) {
    return refuse_vessel(VesselId(request.vessel_id()), v1::NOT_FOUND, "no module has module_id {}",
                         request.module_id());
  }
  module->set_name(request.name());
  return std::nullopt;
}

// A suspension names the station's id, so it does not apply to a relaunched copy.
void remove_suspended_offers(const v1::Settings& settings, VesselId station,
                             v1::VesselAttributes& attributes) {
  auto& offers = *attributes.mutable_vendor_offers();
  for (const v1::SuspendedOffer& entry : settings.suspended_offers()) {
    const auto offer = std::ranges::find(offers, entry.offer_id(), &v1::Offer::offer_id);
    if (entry.station_id() == station.value && offer != offers.end()) offers.erase(offer);
  }
}

Slot get_first_slot(ShardId shard, uint32_t shard_count) {
  return Slot(((uint32_t{shard.value} << kSlotBits) + shard_count - 1) / shard_count);
}

}  // namespace

v1::Error make_missing_vessel_error(VesselId vessel) {
  return *refuse_vessel(vessel, v1::NOT_FOUND, "the vessel does not exist or has been removed");
}

void VesselOperations::create_vessels(const v1::CreateVessels& request,
                                      v1::OperatorResult& result) {
  for (const v1::ImportedVessel& imported : request.vessels()) {
    const Actor actor = make_actor(UniverseTime(imported.stamp()));
    EventDraft draft =
        EventDraft::create_vessel(vessels_.begin_write(actor), imported.vessel(),
                                  PlayerId(imported.owner_id()), v1::WRITE_KIND_LAUNCH);
    if (context_.rules.supports_vendor_offers) draft.set_vendor_offers(imported.vendor_offers());
    anchor_lead_limit(draft, context_.rules);
    result.add_vessel_ids(append_new_vessel(std::move(draft)).value);
  }
}

VesselId VesselOperations::relaunch_vessel(const v1::VesselVersion& retained,
                                           const std::string& definition) {
  EventDraft draft{.version = {.sequence = 1,
                               .stamp = UniverseTime(retained.stamp()),
                               .write_kind = v1::WRITE_KIND_LAUNCH,
                               .cluster_time = context_.now},
                   .attributes = retained.attributes()};
  draft.set_state(retained.state());
  draft.version.motion.epoch = draft.version.stamp - Milliseconds(retained.state_age_ms());
  draft.attributes.clear_host_id();
  draft.attributes.clear_pose();
  draft.attributes.clear_occupied_ports();
  draft.attributes.clear_launcher_id();
  draft.attributes.clear_definition_hash();
  draft.set_definition(definition);
  if (context_.rules.supports_vendor_offers)
    remove_suspended_offers(context_.settings, VesselId(retained.vessel_id()), draft.attributes);
  return append_new_vessel(std::move(draft));
}

Refusal VesselOperations::change_vessel(const v1::OperatorRequest& request,
                                        v1::OperatorResult& result) {
  const VesselSnapshot vessel = vessels_.read_vessel(get_changed_vessel(request), PlayerId());
  if (vessel.head == nullptr) return make_missing_vessel_error(vessel.id);
  EventDraft draft;
  SUBSPACE_RETURN_IF_REFUSED(decide_change(request, vessel, draft));
  if (request.has_remove_vessel()) {
    controls_.release_control(vessel.id);
    mailboxes_.send_refund({PlayerId(draft.attributes.launcher_id()), draft.version.stamp});
  }
  encode_version(*vessels_.append_draft(std::move(draft)), *result.add_versions());
  return std::nullopt;
}

Refusal VesselOperations::decide_change(const v1::OperatorRequest& request,
                                        const VesselSnapshot& vessel, EventDraft& draft) const {
  v1::VesselAttributes& attributes = draft.attributes;
  switch (request.kind_case()) {
    case v1::OperatorRequest::kGrantGoods:
      draft = begin_event(vessel, v1::WRITE_KIND_GRANT_GOODS);
      return attribute_refusal(
          vessel.id,
          add_goods(*attributes.mutable_cargo(), request.grant_goods().goods(), 1,
                    context_.settings,
                    get_max_goods_count(attributes.cargo(), context_.settings, context_.rules)));
    case v1::OperatorRequest::kTakeGoods:
      draft = begin_event(vessel, v1::WRITE_KIND_TAKE_GOODS);
      return attribute_refusal(
          vessel.id, remove_goods(*attributes.mutable_cargo(), request.take_goods().goods(), 1));
    case v1::OperatorRequest::kRenameVessel:
      draft = begin_event(vessel, v1::WRITE_KIND_RENAME);
      if (context_.rules.supports_modules && request.rename_vessel().module_id() != 0)
        return rename_module(request.rename_vessel(), attributes);
      attributes.set_name(request.rename_vessel().name());
      return std::nullopt;
    case v1::OperatorRequest::kSetVendorOffers:
      draft = begin_event(vessel, v1::WRITE_KIND_SET_VENDOR_OFFERS);
      draft.set_vendor_offers(request.set_vendor_offers().offers());
      SUBSPACE_RETURN_IF_REFUSED(attribute_refusal(
          vessel.id, check_vendor_kind(attributes.kind(), attributes.vendor_offers())));
      return attribute_refusal(vessel.id, check_offer_totals(context_.settings, attributes.offers(),
                                                             attributes.vendor_offers()));
    case v1::OperatorRequest::kRemoveVessel:
      draft = begin_event(vessel, v1::WRITE_KIND_REMOVE);
      SUBSPACE_RETURN_IF_REFUSED(check_not_docked(vessel));
      return check_no_visitors(vessel.id, attributes);
    default:
      draft = begin_event(vessel, v1::WRITE_KIND_SET_ACCESS);
      attributes.mutable_access()->clear_lead_limit_ms();
      if (request.set_lead_limit().has_lead_limit_ms()) {
        attributes.mutable_access()->set_lead_limit_ms(request.set_lead_limit().lead_limit_ms());
      }
      anchor_lead_limit(draft, context_.rules);
      return std::nullopt;
  }
}

Actor VesselOperations::make_actor(UniverseTime stamp) const {
  return {.clock = {.start_cluster_time = context_.now, .start_time = stamp}};
}

EventDraft VesselOperations::begin_event(const VesselSnapshot& vessel, v1::WriteKind kind) const {
  UniverseTime stamp = vessel.head->stamp;
  // A host must exist until its last visitor has detached, which may be after its newest version.
  for (const DetachedVisitor& visitor : vessel.detached_visitors) {
    if (kind == v1::WRITE_KIND_REMOVE) stamp = std::max(stamp, visitor.stamp);
  }
  const Actor actor = make_actor(stamp);
  return EventDraft::follow_head(vessels_.begin_write(actor), vessel, kind);
}

VesselId VesselOperations::append_new_vessel(EventDraft draft) {
  Slot slot = get_slot(PlayerId(draft.attributes.owner_id()));
  if (context_.get_shard(slot) != context_.shard) {
    slot = get_first_slot(context_.shard, context_.settings.shard_count());
  }
  draft.version.vessel = vessels_.allocate_vessel_id(slot);
  return vessels_.append_draft(std::move(draft))->vessel;
}

}  // namespace subspace
