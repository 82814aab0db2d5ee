#pragma once

#include "common/status.h"
#include "subspace/internal/control.pb.h"

namespace subspace {

bool is_membership_change(const internal::ControlRequest& request);

// `topology` after an add_nodes, drain_nodes or remove_nodes request, or the reason to refuse it.
// `status` summarizes the same topology. Repeating a request changes nothing.
StatusOr<internal::Topology> apply_membership_change(internal::Topology topology,
                                                     const internal::ClusterStatus& status,
                                                     const internal::ControlRequest& request);

// Fails with kNotFound unless `topology` lists `node_id`.
Status check_is_member(const internal::Topology& topology, uint32_t node_id);

}  // namespace subspace
