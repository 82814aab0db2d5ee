#pragma once

#include "bench/plan.h"
#include "bench/run_options.h"

namespace subspace::bench {

// Reads the scenario and the catalog, and applies the command line to them.
StatusOr<Plan> load_plan(const RunOptions& options);

}  // namespace subspace::bench
