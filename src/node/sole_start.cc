#include "node/sole_start.h"

#include <fmt/core.h>

#include "cluster/topology_format.h"

namespace subspace {

Status check_may_start_alone(const internal::Topology& topology, const NodeOptions& options) {
  if (count_data_nodes(topology) > 1 || topology.refuses_sole_growth() ||
      options.is_sole_data_node) {
    return absl::OkStatus();
  }
  return absl::UnavailableError(fmt::format(
      "the disk of node {} is from an earlier release, and lists no other data node. If the "
      "cluster "
      "has never had one, set is_sole_data_node = true; otherwise start the other nodes",
      options.mesh.local_node));
}

}  // namespace subspace
