#pragma once

#include "common/status.h"
#include "node/node_options.h"

namespace subspace {

// The only data node has no peer that could reveal an outdated disk. This fails if `topology` lists
// only one, and may be from before the cluster grew.
Status check_may_start_alone(const internal::Topology& topology, const NodeOptions& options);

}  // namespace subspace
