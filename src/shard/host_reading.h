#pragma once

#include "common/ids.h"
#include "orbit/motion.h"

namespace subspace {

// For a Detach: where the visitor's host is at the actor's time. The gateway reads it from the
// host's history, because a shard decides from heads alone and the host's may be in the future.
struct HostReading {
  // The actor's, at the read.
  SubspaceId subspace;
  // Zero if the visitor was not docked, or the read failed.
  VesselId host;
  Motion motion;
};

}  // namespace subspace
