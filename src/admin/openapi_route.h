#pragma once

#include "admin/route_table.h"

namespace subspace {

// Adds /openapi.json, which describes the routes that were added before it.
void add_openapi_route(RouteTable& routes);

}  // namespace subspace
