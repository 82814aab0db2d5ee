#pragma once

#include <optional>

#include "common/ids.h"
#include "orbit/motion.h"
#include "shard/records/format_version.h"
#include "subspace/v1/vessel.pb.h"

namespace subspace {

// The station of a Purchase, at HostReading::time.
struct StationReading {
  // Of the version in effect; zero if the station does not exist then.
  uint64_t sequence = 0;
  // The station's host, or the station itself if it is not docked.
  VesselId carrier;
  Motion carrier_motion;
  // The vendor offer with the requested offer_id.
  std::optional<v1::Offer> offer;
};

// For a Detach, Split or Purchase: where the vessel's host is at the actor's time. The gateway
// reads it from the host's history, because a shard decides from heads alone and the host's may be
// in the future.
struct HostReading {
  // The actor's, at the read.
  SubspaceId subspace;
  // Zero if the visitor was not docked, or the read failed.
  VesselId host;
  Motion motion;
  FieldsSince<3> since_version_3;
  // When the host had `motion`, and so the stamp of the write: it may have another by the time
  // that the visitor's shard decides.
  std::optional<UniverseTime> time;
  FieldsSince<4> since_version_4;
  // Empty if the read failed.
  std::optional<StationReading> station;
};

}  // namespace subspace
