#pragma once

#include "admin/admin_routes.h"

namespace subspace {

// Adds one route per kind of v1::OperatorRequest, and those for tokens, bodies, maps and history.
void add_operator_routes(RouteTable& routes, Node& node);

}  // namespace subspace
