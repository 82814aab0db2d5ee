#pragma once

#include <optional>

#include "common/ids.h"
#include "orbit/motion.h"
#include "shard/records/format_version.h"

namespace subspace {

// For a Detach: where the visitor's host is at the actor's time. The gateway reads it from the
// host's history, because a shard decides from heads alone and the host's may be in the future.
struct HostReading {
  // The actor's, at the read.
  SubspaceId subspace;
  // Zero if the visitor was not docked, or the read failed.
  VesselId host;
  Motion motion;
  FieldsSince<3> since_version_3;
  // When the host had `motion`, and so the stamp of the Detach: it may have another by the time
  // that the visitor's shard decides.
  std::optional<UniverseTime> time;
};

}  // namespace subspace
