#pragma once

#include "shard/host_reading.h"
#include "view/view_service.h"

namespace subspace {

// Reads the host of `visitor`, and that host's motion, as `clock` shows them at `now`.
void read_host(ViewService& views, VesselId visitor, const Clock& clock, ClusterTime now,
               Callback<void(const HostReading&)> on_done);

}  // namespace subspace
