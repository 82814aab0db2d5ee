#pragma once

#include <atomic>

#include "bench/run_options.h"
#include "common/status.h"

namespace subspace::bench {

// Runs one scenario from the cluster's start to the report, and prints its progress. Fails on a
// violation, if the bots did not offer the load, or soon after `is_interrupted` is set.
Status run_benchmark(RunOptions options, const std::atomic<bool>& is_interrupted);

}  // namespace subspace::bench
