#pragma once

#include <string>

#include "shard/vessels/vessel_rules.h"
#include "subspace/v1/write.pb.h"

namespace subspace {

// The version that an event will append, while it is being decided. A refusal discards it.
struct EventDraft {
  // The successor of a live head, with the same state and attributes. It frees the ports of the
  // visitors that have detached by its stamp.
  static EventDraft follow_head(const WriteContext& write, const VesselSnapshot& vessel,
                                v1::WriteKind kind);
  // The first version of a vessel, which has no id yet.
  static EventDraft create_vessel(const WriteContext& write, const v1::NewVessel& vessel,
                                  PlayerId owner, v1::WriteKind kind);

  void set_state(const v1::VesselState& state);
  void set_flight_plan(const v1::FlightPlan& plan);
  // `content` must outlive the draft.
  void set_definition(const std::string& content);
  void set_offers(const google::protobuf::RepeatedPtrField<v1::Offer>& offers, SubspaceId subspace);
  void set_vendor_offers(const google::protobuf::RepeatedPtrField<v1::Offer>& offers);
  void set_pose(const v1::Pose& pose);
  void free_port(VesselId visitor);
  // Continues from where a host with `host_motion` is at the draft's stamp.
  void leave_host(const SolarSystem& solar_system, const Motion& host_motion);
  // The same, but it also follows the legs of `host_path` that start later.
  void leave_host_with_legs(const SolarSystem& solar_system, const FlightPath& host_path);

  VersionPtr make_version() &&;

  // Without attributes.
  Version version;
  v1::VesselAttributes attributes;
  // Set if the event gives the vessel a definition that it did not have.
  const std::string* new_definition = nullptr;
};

// Makes two drafts the halves of one write, which views show together.
void pair_drafts(EventDraft& first, EventDraft& second);

}  // namespace subspace
