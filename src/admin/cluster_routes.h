#pragma once

#include "admin/route_table.h"
#include "node/node.h"

namespace subspace {

// Cluster status, membership changes, recovery, backup and restore.
void add_cluster_routes(RouteTable& routes, Node& node);

}  // namespace subspace
