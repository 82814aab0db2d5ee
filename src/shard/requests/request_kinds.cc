#include "shard/requests/request_kinds.h"

namespace subspace {
namespace {

NamedVessels name_vessel(const auto& write) {
  return {{VesselId(write.vessel_id()), write.expected_sequence()}};
}

NamedVessels name_pair(const auto& write) {
  return {{VesselId(write.visitor_id()), write.expected_visitor_sequence()},
          {VesselId(write.host_id()), write.expected_host_sequence()}};
}

}  // namespace

NamedVessels get_named_vessels(const v1::Request& request) {
  switch (request.kind_case()) {
    case v1::Request::kUpdate:
      return name_vessel(request.update());
    case v1::Request::kChangeDefinition:
      return name_vessel(request.change_definition());
    case v1::Request::kSeparate:
      return name_vessel(request.separate());
    case v1::Request::kRemove:
      return name_vessel(request.remove());
    case v1::Request::kSetOffers:
      return name_vessel(request.set_offers());
    case v1::Request::kTransferOwnership:
      return name_vessel(request.transfer_ownership());
    case v1::Request::kSetAccess:
      return name_vessel(request.set_access());
    case v1::Request::kRename:
      return name_vessel(request.rename());
    case v1::Request::kDiscardCargo:
      return name_vessel(request.discard_cargo());
    case v1::Request::kSplit:
      return name_vessel(request.split());
    case v1::Request::kSetDockedState:
      return name_vessel(request.set_docked_state());
    case v1::Request::kPurchase:
      return name_vessel(request.purchase());
    case v1::Request::kMerge:
      return name_pair(request.merge());
    case v1::Request::kTakeControl:
      return {{VesselId(request.take_control().vessel_id())}};
    case v1::Request::kReleaseControl:
      return {{VesselId(request.release_control().vessel_id())}};
    case v1::Request::kDetach:
      return {{VesselId(request.detach().visitor_id())}};
    case v1::Request::kDock:
      return name_pair(request.dock());
    case v1::Request::kUndock:
      return name_pair(request.undock());
    case v1::Request::kTrade:
      return name_pair(request.trade());
    default:
      return {};
  }
}

std::optional<UniverseTime> get_client_stamp(const v1::Request& request) {
  if (request.has_update()) return UniverseTime(request.update().stamp());
  if (request.has_launch()) return UniverseTime(request.launch().stamp());
  if (request.has_separate()) return UniverseTime(request.separate().stamp());
  return std::nullopt;
}

bool is_vessel_request(const v1::Request& request) {
  return request.has_launch() || get_named_vessels(request).vessel.id != VesselId();
}

}  // namespace subspace
