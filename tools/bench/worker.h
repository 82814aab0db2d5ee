#pragma once

#include <filesystem>

#include "bench/cluster_access.h"
#include "bench/plan.h"
#include "bench/shared_state.h"

namespace subspace::bench {

struct WorkerInput {
  const Plan& plan;
  const ImportedIds& ids;
  const ClusterAccess& access;
  const SharedState& shared;
  // Empty if nothing is recorded.
  std::filesystem::path record_directory;
};

// Runs the bots whose index is `worker_index` modulo the worker count, on one event loop, until the
// measurement has ended and their requests are answered.
Status run_worker(const WorkerInput& input, size_t worker_index);

}  // namespace subspace::bench
