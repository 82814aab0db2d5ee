#pragma once

#include "admin/admin_routes.h"

namespace subspace {

// Adds /metrics, which docs/monitoring.md describes.
void add_metrics_route(RouteTable& routes, const AdminContext& context);

}  // namespace subspace
