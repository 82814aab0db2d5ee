#include "shard/vessels/event_draft.h"

#include <algorithm>

#include <openssl/sha.h>

#include "common/check.h"
#include "orbit/frames.h"
#include "shard/vessels/goods.h"

namespace subspace {
namespace {

std::string hash_definition(const std::string& content) {
  if (content.empty()) return {};
  std::string hash(SHA256_DIGEST_LENGTH, '\0');
  SUBSPACE_CHECK(SHA256(reinterpret_cast<const unsigned char*>(content.data()), content.size(),
                        reinterpret_cast<unsigned char*>(hash.data())) != nullptr);
  return hash;
}

void stamp_event(const WriteContext& write, v1::WriteKind kind, EventDraft& draft) {
  draft.version.stamp = write.stamp;
  draft.version.write_kind = kind;
  draft.version.actor = write.actor.player;
  draft.version.cluster_time = write.now;
  if (write.actor.player != PlayerId() && write.actor.player.value == draft.attributes.owner_id()) {
    draft.attributes.set_owner_subspace_id(write.get_actor_subspace().value);
  }
}

void set_partner(Version& version, const Version& partner) {
  version.partner = partner.vessel;
  version.partner_sequence = partner.sequence;
  version.pair_time = version.cluster_time;
}

}  // namespace

EventDraft EventDraft::follow_head(const WriteContext& write, const VesselSnapshot& vessel,
                                   v1::WriteKind kind) {
  const Version& head = *vessel.head;
  EventDraft draft{.version = {.vessel = head.vessel,
                               .sequence = head.sequence + 1,
                               .motion = head.motion,
                               .attitude = head.attitude,
                               .payload = head.payload,
                               .pair_time = head.pair_time},
                   .attributes = head.attributes->decode()};
  stamp_event(write, kind, draft);
  const int visitor_count = draft.attributes.occupied_ports_size();
  for (const DetachedVisitor& visitor : vessel.detached_visitors) {
    if (visitor.stamp <= write.stamp) draft.free_port(visitor.id);
  }
  // A freed port is the other half of a Detach, so no view may show it first.
  if (write.rules.sets_pair_time_on_freed_ports &&
      draft.attributes.occupied_ports_size() < visitor_count) {
    draft.version.pair_time = write.now;
  }
  return draft;
}

EventDraft EventDraft::create_vessel(const WriteContext& write, const v1::NewVessel& vessel,
                                     PlayerId owner, v1::WriteKind kind) {
  EventDraft draft{.version = {.sequence = 1}};
  v1::VesselAttributes& attributes = draft.attributes;
  attributes.set_name(vessel.name());
  attributes.set_kind(vessel.kind());
  attributes.set_owner_id(owner.value);
  attributes.set_launcher_id(write.actor.player.value);
  attributes.set_port_count(vessel.port_count());
  *attributes.mutable_cargo() = sort_goods(vessel.cargo());
  if (vessel.has_access()) *attributes.mutable_access() = vessel.access();
  stamp_event(write, kind, draft);
  draft.set_state(vessel.state());
  if (write.rules.stores_flight_plans) draft.set_flight_plan(vessel.flight_plan());
  draft.set_definition(vessel.definition());
  draft.set_offers(vessel.offers(), write.get_actor_subspace());
  return draft;
}

void EventDraft::set_state(const v1::VesselState& state) {
  version.motion = decode_motion(state.motion(), version.stamp);
  version.attitude = state.attitude();
  version.payload = state.payload();
}

void EventDraft::set_flight_plan(const v1::FlightPlan& plan) {
  attributes.clear_flight_plan();
  // Encoding the legs again drops their unknown fields, whose size nothing has checked.
  if (plan.legs_size() > 0) *attributes.mutable_flight_plan() = encode_legs(decode_legs(plan));
}

void EventDraft::set_definition(const std::string& content) {
  std::string hash = hash_definition(content);
  if (!hash.empty() && hash != attributes.definition_hash()) new_definition = &content;
  attributes.set_definition_hash(std::move(hash));
  attributes.set_definition_size(content.size());
}

void EventDraft::set_offers(const google::protobuf::RepeatedPtrField<v1::Offer>& offers,
                            SubspaceId subspace) {
  *attributes.mutable_offers() = offers;
  for (v1::Offer& offer : *attributes.mutable_offers()) offer.set_subspace_id(subspace.value);
}

void EventDraft::set_vendor_offers(const google::protobuf::RepeatedPtrField<v1::Offer>& offers) {
  *attributes.mutable_vendor_offers() = offers;
  for (v1::Offer& offer : *attributes.mutable_vendor_offers()) {
    offer.DiscardUnknownFields();
    offer.set_is_standing(true);
    offer.clear_subspace_id();
  }
}

void EventDraft::set_pose(const v1::Pose& pose) {
  *attributes.mutable_pose() = pose;
  attributes.mutable_pose()->DiscardUnknownFields();
}

void EventDraft::free_port(VesselId visitor) {
  auto& ports = *attributes.mutable_occupied_ports();
  const auto holds_visitor = [&](const v1::OccupiedPort& port) {
    return port.visitor_id() == visitor.value;
  };
  ports.erase(std::remove_if(ports.begin(), ports.end(), holds_visitor), ports.end());
}

void EventDraft::leave_host(const SolarSystem& solar_system, const Motion& host_motion) {
  attributes.clear_host_id();
  attributes.clear_pose();
  attributes.clear_flight_plan();
  version.motion = host_motion;
  if (host_motion.is_landed) {
    version.motion.epoch = version.stamp;
    return;
  }
  // The visitor of a crashed host keeps the host's motion, and so has crashed with it.
  const Location location = locate(solar_system, host_motion, version.stamp);
  const Motion motion = make_motion(location.body, version.stamp, location.state);
  if (!location.is_crashed && validate_motion(solar_system, motion).ok()) version.motion = motion;
}

void EventDraft::leave_host_with_legs(const SolarSystem& solar_system,
                                      const FlightPath& host_path) {
  const Motion& host_motion = host_path.get_motion(version.stamp);
  leave_host(solar_system, host_motion);
  const auto later_legs = host_path.legs.subspan(host_path.count_started_legs(version.stamp));
  if (later_legs.empty()) return;
  // A rounded state could crash before the first leg starts.
  if (!host_motion.is_landed) version.motion = host_motion;
  *attributes.mutable_flight_plan() = encode_legs(later_legs);
}

VersionPtr EventDraft::make_version() && {
  version.attributes = std::make_shared<const Attributes>(attributes);
  return std::make_shared<const Version>(std::move(version));
}

void pair_drafts(EventDraft& first, EventDraft& second) {
  set_partner(first.version, second.version);
  set_partner(second.version, first.version);
}

}  // namespace subspace
