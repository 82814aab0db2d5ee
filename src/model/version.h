#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "common/ids.h"
#include "common/time.h"
#include "model/attributes.h"
#include "orbit/flight_path.h"
#include "subspace/v1/clock.pb.h"
#include "subspace/v1/vessel.pb.h"

namespace subspace {

// One entry of a vessel's history; v1::VesselVersion describes the public fields. Immutable once
// it is shared, so any thread may read it.
struct Version {
  // A plan update counts, because it may change the attributes. So a version for which this is
  // false has no legs, and neither has its predecessor.
  bool is_event() const { return write_kind != v1::WRITE_KIND_UPDATE; }
  bool is_removal() const { return write_kind == v1::WRITE_KIND_REMOVE; }
  bool has_legs() const { return is_event() && !attributes->get_legs().empty(); }
  FlightPath get_path() const {
    return {motion, is_event() ? attributes->get_legs() : std::span<const Motion>()};
  }

  VesselId vessel;
  uint64_t sequence = 0;
  UniverseTime stamp;
  v1::WriteKind write_kind = v1::WRITE_KIND_UPDATE;
  Motion motion;
  uint64_t attitude = 0;
  std::string payload;
  AttributesPtr attributes;

  // When the newest two-vessel write up to and including this version was decided. A view shows
  // this version only once every shard has resolved all such writes up to that time.
  ClusterTime pair_time;

  // Events only.
  PlayerId actor;
  ClusterTime cluster_time;
  VesselId partner;
  uint64_t partner_sequence = 0;
};

using VersionPtr = std::shared_ptr<const Version>;

// Whether an Update writes versions of `kind`. The protocol calls all others events.
constexpr bool is_update_kind(v1::WriteKind kind) {
  return kind == v1::WRITE_KIND_UPDATE || kind == v1::WRITE_KIND_PLAN_UPDATE;
}

Motion decode_motion(const v1::Motion& message, UniverseTime epoch);
Motion make_surface_motion(const v1::SurfacePoint& point);
void encode_motion(const Motion& motion, v1::Motion& message);
std::vector<Motion> decode_legs(const v1::FlightPlan& plan);
v1::FlightPlan encode_legs(std::span<const Motion> legs);
// The state of `message`, or the leg of its flight plan, that is in effect at `time`.
Motion decode_motion_at(const v1::VesselVersion& message, UniverseTime time);

// `pair_time` is not public, and is left at zero. `attributes` is null if the message has none.
Version decode_version(const v1::VesselVersion& message);
void encode_version(const Version& version, v1::VesselVersion& message);
void encode_version_without_attributes(const Version& version, v1::VesselVersion& message);

}  // namespace subspace
