#include "model/attributes.h"

#include "common/check.h"
#include "model/privacy.h"
#include "model/version.h"

namespace subspace {

PlanLegs::PlanLegs(const v1::FlightPlan& plan) {
  if (plan.legs_size() > 0) legs_ = std::make_unique<std::vector<Motion>>(decode_legs(plan));
}

Attributes::Attributes(const v1::VesselAttributes& message)
    : encoded_(message.SerializeAsString()),
      owner_(message.owner_id()),
      host_(message.host_id()),
      legs_(message.flight_plan()),
      has_visitors_(!message.occupied_ports().empty()),
      is_unlisted_(message.access().is_unlisted()),
      kind_(message.kind()) {}

bool Attributes::is_listed_for(PlayerId reader) const {
  return !is_unlisted_ || !is_stranger(reader, decode());
}

AttributesPtr Attributes::parse(std::string_view encoded) {
  v1::VesselAttributes message;
  if (!message.ParseFromArray(encoded.data(), static_cast<int>(encoded.size()))) return nullptr;
  return std::make_shared<const Attributes>(message);
}

v1::VesselAttributes Attributes::decode() const {
  v1::VesselAttributes message;
  SUBSPACE_CHECK(message.ParseFromString(encoded_));
  return message;
}

}  // namespace subspace
