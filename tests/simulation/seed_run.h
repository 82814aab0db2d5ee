#pragma once

#include <cstdint>

#include "simulation/run_options.h"
#include "simulation/run_result.h"

namespace subspace {

// Simulates one cluster under faults and checks it. The arguments determine the whole run. Path
// counters are global, so a process runs one seed at a time.
RunResult run_seed(uint64_t seed, const RunOptions& options = {});

}  // namespace subspace
