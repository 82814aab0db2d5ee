#pragma once

#include <functional>

#include "admin/route_table.h"
#include "node/node.h"

namespace subspace {

class MetricSet;

// It outlives the routes.
struct AdminContext {
  Node& node;
  // How a topology should list this process.
  internal::NodeRecord record;
  // What SIGHUP does.
  std::function<Status()> reload_config;
  std::function<void(MetricSet&)> add_host_metrics;
};

// Adds every endpoint of the HTTP API.
void add_admin_routes(RouteTable& routes, const AdminContext& context);

}  // namespace subspace
