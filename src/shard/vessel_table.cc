#include "shard/vessel_table.h"

namespace subspace {
namespace {

// Leaves 42 bits, or 139 years, for log time. A larger batch borrows from later milliseconds.
constexpr int kSerialBitsPerMillisecond = 6;

}  // namespace

VesselTable::VesselTable(const ShardContext& context, RecordSet& records, ShardHistory& history,
                         const Controls& controls, const ReferenceTime& reference)
    : context_(context),
      history_(history),
      controls_(controls),
      reference_(reference),
      last_serials_(records, RecordKind::kVesselSerial),
      owner_subspaces_(records, RecordKind::kOwnerSubspace) {}

WriteContext VesselTable::begin_write(const Actor& actor,
                                      std::optional<UniverseTime> client_stamp) const {
  return {context_.settings,
          context_.solar_system,
          reference_,
          actor,
          context_.now,
          client_stamp ? *client_stamp : actor.clock.get_time(context_.now),
          context_.rules_version};
}

VesselSnapshot VesselTable::read_vessel(VesselId vessel, PlayerId actor, VersionPtr head) const {
  VesselSnapshot snapshot{vessel, std::move(head), controls_.find_pilot(vessel)};
  if (snapshot.pilot != PlayerId() && snapshot.pilot != actor) {
    snapshot.pilot_clock = controls_.get_pilot_clock(snapshot.pilot);
  }
  if (const SubspaceId* subspace = owner_subspaces_.find(vessel)) {
    snapshot.owner_update_subspace = *subspace;
  }

  return snapshot;
}

void VesselTable::prefetch_vessels(std::span<const VesselId> vessels) const {
  for (const VesselId vessel : vessels) {
    controls_.prefetch_control(vessel);
    owner_subspaces_.prefetch_record(vessel);
  }
  history_.prefetch_heads(vessels);
  if (context_.observer != nullptr) context_.observer->prefetch_vessels(context_.shard, vessels);
}

VesselId VesselTable::allocate_vessel_id(Slot slot) {
  uint64_t& serial = last_serials_.get_mutable(slot);
  serial =
      std::max(serial + 1, static_cast<uint64_t>(context_.now.value) << kSerialBitsPerMillisecond);
  SUBSPACE_CHECK(serial >> kVesselSerialBits == 0);
  return make_vessel_id(slot, serial);
}

void VesselTable::record_owner_subspace(VesselId vessel, PlayerId owner, SubspaceId subspace) {
  const VersionPtr head = history_.find_head(vessel);
  if (head != nullptr && head->attributes->get_owner() == owner) {
    owner_subspaces_.get_mutable(vessel) = subspace;
  }
}

void VesselTable::append_version(const VersionPtr& version) {
  const bool is_by_owner = version->actor == version->attributes->get_owner() ||
                           version->write_kind == v1::WRITE_KIND_TRANSFER_OWNERSHIP;
  if (version->is_event() && is_by_owner) owner_subspaces_.erase(version->vessel);
  if (context_.rules_version >= 2 && version->write_kind == v1::WRITE_KIND_TRANSFER_OWNERSHIP) {
    // The attributes hold the previous owner's subspace, and the new owner may be at any time.
    owner_subspaces_.get_mutable(version->vessel) = get_subspace_at(UniverseTime(), context_.now);
  }
  history_.append(version);
  if (context_.observer != nullptr) context_.observer->on_version_appended(context_.shard, version);
}

VersionPtr VesselTable::append_draft(EventDraft draft) {
  if (draft.new_definition != nullptr) {
    history_.store_definition(draft.attributes.definition_hash(), *draft.new_definition);
  }
  VersionPtr version = std::move(draft).make_version();
  append_version(version);
  return version;
}

void VesselTable::append_update(const WriteContext& write, const VesselSnapshot& vessel,
                                const VesselUpdate& update) {
  const SubspaceId subspace = write.get_actor_subspace();
  if (write.actor.player == vessel.head->attributes->get_owner() &&
      vessel.owner_update_subspace != subspace) {
    owner_subspaces_.get_mutable(vessel.id) = subspace;
  }
  const VersionPtr& version = history_.append_update(update);
  if (context_.observer != nullptr) context_.observer->on_version_appended(context_.shard, version);
}

}  // namespace subspace
