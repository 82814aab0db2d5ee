#pragma once

#include <optional>

#include "common/ids.h"
#include "common/time.h"
#include "subspace/v1/request.pb.h"

// What the kinds of request have in common.

namespace subspace {

struct NamedVessel {
  VesselId id;
  uint64_t expected_sequence = 0;
};

// An id is zero if the request names no such vessel.
struct NamedVessels {
  // The only vessel, the parent of a separation, or the visitor.
  NamedVessel vessel;
  NamedVessel host;
};

NamedVessels get_named_vessels(const v1::Request& request);

// Nothing for a request that the server stamps.
std::optional<UniverseTime> get_client_stamp(const v1::Request& request);

// An update with legs, which unlike others is limited and logged as a command.
inline bool has_plan_update(const v1::Request& request) {
  return request.update().flight_plan().legs_size() > 0;
}

// Launches and all requests that name a vessel. They carry the actor's clock.
bool is_vessel_request(const v1::Request& request);

inline bool is_pair_write(const v1::Request& request) {
  return request.has_dock() || request.has_undock() || request.has_trade() || request.has_merge();
}

// Whether the request waits in the actor's shard for a HostReading.
inline bool needs_host_reading(const v1::Request& request) {
  return request.has_detach() || request.has_split() || request.has_purchase();
}

inline bool creates_vessel(const v1::Request& request) {
  return request.has_launch() || request.has_separate() || request.has_split();
}

inline bool grants_control(const v1::Request& request) {
  return creates_vessel(request) || request.has_take_control();
}

inline bool changes_clock(const v1::Request& request) {
  return request.has_warp() || request.has_stop_warp() || request.has_sync() ||
         request.has_logout();
}

}  // namespace subspace
