#pragma once

#include "bench/cluster_access.h"
#include "bench/plan.h"
#include "bench/recording.h"
#include "bench/shared_state.h"

namespace subspace::bench {

struct WorkerInput {
  const Plan& plan;
  const ImportedIds& ids;
  const ClusterAccess& access;
  const SharedState& shared;
  RecordOptions record;
  size_t bots_per_udp_socket = 1;
};

// Runs one worker's share of the local bots, on one event loop, until the
// measurement has ended and their requests are answered.
Status run_worker(const WorkerInput& input, size_t worker_index);

}  // namespace subspace::bench
