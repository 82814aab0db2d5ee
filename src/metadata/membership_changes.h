#pragma once

#include "cluster/topology_format.h"
#include "common/status.h"
#include "subspace/internal/control.pb.h"

namespace subspace {

bool is_membership_change(const internal::ControlRequest& request);

// `topology` after a membership change, or the reason to refuse it.
// `status` summarizes the same topology. Repeating a request changes nothing.
StatusOr<internal::Topology> apply_membership_change(internal::Topology topology,
                                                     const internal::ClusterStatus& status,
                                                     const internal::ControlRequest& request);

// Fails unless `node_ids` are members without which every group can still form a quorum.
Status check_can_fence(const internal::Topology& topology, const NodeIdList& node_ids);

}  // namespace subspace
