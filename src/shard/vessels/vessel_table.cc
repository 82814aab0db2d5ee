#include "shard/vessels/vessel_table.h"

#include <algorithm>

namespace subspace {
namespace {

// Leaves 42 bits, or 139 years, for log time. A larger batch borrows from later milliseconds.
constexpr int kSerialBitsPerMillisecond = 6;

bool lists_visitor(const Version& host, VesselId visitor) {
  const v1::VesselAttributes attributes = host.attributes->decode();
  return std::any_of(
      attributes.occupied_ports().begin(), attributes.occupied_ports().end(),
      [&](const v1::OccupiedPort& port) { return port.visitor_id() == visitor.value; });
}

VersionPtr make_plan_update(const Version& head, const VesselUpdate& update,
                            const v1::FlightPlan* plan) {
  EventDraft draft{.version = {.vessel = head.vessel,
                               .sequence = head.sequence + 1,
                               .stamp = update.motion.epoch,
                               .write_kind = v1::WRITE_KIND_PLAN_UPDATE,
                               .motion = update.motion,
                               .attitude = update.attitude,
                               .payload = std::string(update.payload),
                               .pair_time = head.pair_time},
                   .attributes = head.attributes->decode()};
  draft.set_flight_plan(plan != nullptr ? *plan : v1::FlightPlan::default_instance());
  return std::move(draft).make_version();
}

}  // namespace

VesselTable::VesselTable(const ShardContext& context, RecordSet& records, ShardHistory& history,
                         const Controls& controls, const ReferenceTime& reference,
                         EventStream& event_stream)
    : context_(context),
      history_(history),
      controls_(controls),
      reference_(reference),
      event_stream_(event_stream),
      last_serials_(records, RecordKind::kVesselSerial),
      owner_subspaces_(records, RecordKind::kOwnerSubspace),
      owner_times_(records, RecordKind::kOwnerTimes),
      detached_visitors_(records, RecordKind::kDetachedVisitors) {}

WriteContext VesselTable::begin_write(const Actor& actor,
                                      std::optional<UniverseTime> client_stamp) const {
  return {context_.settings, context_.solar_system,
          reference_,        actor,
          context_.now,      client_stamp ? *client_stamp : actor.clock.get_time(context_.now),
          context_.rules};
}

VesselSnapshot VesselTable::read_vessel(VesselId vessel, PlayerId actor, VersionPtr head) const {
  VesselSnapshot snapshot{vessel, std::move(head), controls_.find_pilot(vessel)};
  if (snapshot.pilot != PlayerId() && snapshot.pilot != actor) {
    snapshot.pilot_clock = controls_.get_pilot_clock(snapshot.pilot);
  }
  if (const SubspaceId* subspace = owner_subspaces_.find(vessel)) {
    snapshot.owner_update_subspace = *subspace;
  }
  if (snapshot.head != nullptr && snapshot.head->attributes->get_owner() != actor) {
    if (const OwnerTimes* times = owner_times_.find(vessel))
      snapshot.observed_owner_time = times->observed_time;
  }
  if (snapshot.head != nullptr && snapshot.head->attributes->has_visitors()) {
    if (const auto* visitors = detached_visitors_.find(vessel))
      snapshot.detached_visitors = *visitors;
  }
  return snapshot;
}

void VesselTable::prefetch_vessel(VesselId vessel, PrefetchStage stage) const {
  if (stage == 0) {
    controls_.prefetch_control(vessel);
    owner_subspaces_.prefetch_record(vessel);
  }
  history_.prefetch_head(vessel, stage);
}

VesselId VesselTable::allocate_vessel_id(Slot slot) {
  uint64_t& serial = last_serials_.get_mutable(slot);
  serial =
      std::max(serial + 1, static_cast<uint64_t>(context_.now.value) << kSerialBitsPerMillisecond);
  SUBSPACE_CHECK(serial >> kVesselSerialBits == 0);
  return make_vessel_id(slot, serial);
}

void VesselTable::record_owner_clock(VesselId vessel, PlayerId owner, const Clock& clock,
                                     ClusterTime read_time) {
  const VersionPtr head = history_.find_head(vessel);
  if (head == nullptr || head->attributes->get_owner() != owner) return;
  owner_subspaces_.get_mutable(vessel) = clock.get_subspace(read_time);
  if (context_.rules.records_owner_times) {
    owner_times_.get_mutable(vessel).observed_time = clock.get_time(read_time);
  }
}

std::optional<UniverseTime> VesselTable::find_ownership_stamp(VesselId vessel) const {
  const OwnerTimes* times = owner_times_.find(vessel);
  return times != nullptr ? times->ownership_stamp : std::nullopt;
}

void VesselTable::update_owner_times(const Version& event) {
  const PlayerId owner = event.attributes->get_owner();
  if (event.is_removal()) {
    owner_times_.erase(event.vessel);
  } else if (event.write_kind == v1::WRITE_KIND_TRANSFER_OWNERSHIP ||
             (event.sequence == 1 && owner != PlayerId() && owner != event.actor)) {
    owner_times_.get_mutable(event.vessel) = {event.stamp};
  }
}

// Older rules recorded no stamp. The owner of `head` has owned it since its stamp at the latest,
// and by now in the subspace that its attributes name.
void VesselTable::record_missing_ownership_stamp(const Version* head, PlayerId actor) {
  if (!context_.rules.records_owner_times || head == nullptr) return;
  const PlayerId owner = head->attributes->get_owner();
  if (owner == actor || owner == PlayerId() || find_ownership_stamp(head->vessel)) return;
  const v1::VesselAttributes attributes = head->attributes->decode();
  if (attributes.launcher_id() == owner.value) return;
  const SubspaceId subspace(attributes.owner_subspace_id());
  owner_times_.get_mutable(head->vessel).ownership_stamp =
      attributes.has_owner_subspace_id()
          ? std::min(head->stamp, get_subspace_time(subspace, context_.now))
          : head->stamp;
}

void VesselTable::record_detached_visitor(VesselId host, const DetachedVisitor& visitor) {
  const VersionPtr head = history_.find_head(host);
  if (head == nullptr || !lists_visitor(*head, visitor.id)) return;
  detached_visitors_.get_mutable(host).push_back(visitor);
  history_.record_detach(host, visitor.id, visitor.stamp);
}

// The stamp does not tell: an event that was decided on another shard may precede the notice.
void VesselTable::erase_freed_visitors(const Version& event) {
  std::vector<DetachedVisitor>* visitors = detached_visitors_.find_mutable(event.vessel);
  if (visitors == nullptr) return;
  std::erase_if(*visitors, [&](const DetachedVisitor& visitor) {
    const bool docks_again = event.write_kind == v1::WRITE_KIND_DOCK && event.partner == visitor.id;
    return docks_again || !lists_visitor(event, visitor.id);
  });
  if (visitors->empty()) detached_visitors_.erase(event.vessel);
}

void VesselTable::append_version(const VersionPtr& version) {
  const bool is_by_owner = version->actor == version->attributes->get_owner() ||
                           version->write_kind == v1::WRITE_KIND_TRANSFER_OWNERSHIP;
  if (version->is_event() && is_by_owner) owner_subspaces_.erase(version->vessel);
  if (context_.rules.reads_owner_clocks &&
      version->write_kind == v1::WRITE_KIND_TRANSFER_OWNERSHIP) {
    // The attributes hold the previous owner's subspace, and the new owner may be at any time.
    owner_subspaces_.get_mutable(version->vessel) = get_subspace_at(UniverseTime(), context_.now);
  }
  const VersionPtr head = history_.find_head(version->vessel);
  record_missing_ownership_stamp(head.get(), version->actor);
  if (context_.rules.records_owner_times && version->is_event()) update_owner_times(*version);
  erase_freed_visitors(*version);
  event_stream_.append_event(version, head.get());
  history_.append(version);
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
                                const VesselUpdate& update, const v1::FlightPlan* plan) {
  const SubspaceId subspace = write.get_actor_subspace();
  if (write.actor.player == vessel.head->attributes->get_owner() &&
      vessel.owner_update_subspace != subspace) {
    owner_subspaces_.get_mutable(vessel.id) = subspace;
  }
  record_missing_ownership_stamp(vessel.head.get(), write.actor.player);
  // The history of an earlier release has not recorded them.
  for (const DetachedVisitor& visitor : vessel.detached_visitors)
    history_.record_detach(vessel.id, visitor.id, visitor.stamp);
  if (plan != nullptr || vessel.head->has_legs())
    return history_.append(make_plan_update(*vessel.head, update, plan));
  history_.append_update(update);
}

}  // namespace subspace
