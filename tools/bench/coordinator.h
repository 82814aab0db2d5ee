#pragma once

#include <atomic>

#include "bench/run_options.h"
#include "common/status.h"

namespace subspace::bench {

// Runs one scenario from the cluster's start to the report, and prints its progress. Fails on a
// violation, if the bots did not offer the load, or soon after `is_interrupted` is set. After
// that a thread may still run, so the process must end without destroying its static objects.
Status run_benchmark(RunOptions options, const std::atomic<bool>& is_interrupted);

}  // namespace subspace::bench
