#pragma once

#include "simulation/run_context.h"

namespace subspace {

// Counts the mean and the maximum traffic and connections of data and gateway-only nodes, and the
// process's peak memory. Traffic is averaged over the run so far, and includes that to clients.
void count_node_costs(RunContext& context);

}  // namespace subspace
