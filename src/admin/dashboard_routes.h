#pragma once

#include "admin/route_table.h"

namespace subspace {

// Serves the files of web/. They hold no data, so they need no token.
void add_dashboard_routes(RouteTable& routes);

}  // namespace subspace
