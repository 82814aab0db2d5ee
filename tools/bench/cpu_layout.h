#pragma once

#include <sys/types.h>

#include <vector>

#include "bench/run_options.h"
#include "bench/scenario.h"
#include "common/status.h"

namespace subspace::bench {

struct MachineLimits {
  // Of this process.
  static MachineLimits read_current();

  std::vector<int> cpus;
  // The hard limit of one process.
  uint64_t max_descriptor_count = 0;
};

// Fills in the counts of machines, nodes and data nodes that `scenario` leaves open. By default
// there are three machines. Each has one data node, and the gateway-only nodes without which the
// descriptor limit would not let all bots connect while one machine is down.
Status complete_cluster_layout(const MachineLimits& machine, size_t bot_count, Scenario& scenario,
                               size_t server_cpu_count = 0);

// The CPUs that the load can keep busy: one per 3,750 bots, up to those that nodes may use. Each
// part of a run is taken to add as many of those.
size_t count_loaded_cpus(const MachineLimits& machine, size_t bot_count, const RunOptions& options);

// Fills in whichever of worker_count, bot_cpus and server_cpus the command line left out. Fails if
// a worker would exceed the descriptor limit.
Status complete_cpu_layout(const MachineLimits& machine, size_t bot_count, RunOptions& options);

// The share of `cpus` that belongs to one of `machine_count` machines. Shares are disjoint and
// differ by at most one CPU. With fewer CPUs than machines, each has one, which others use too.
std::vector<int> select_machine_cpus(const std::vector<int>& cpus, size_t machine_index,
                                     size_t machine_count);

// Applies to the threads of `pid` whose affinity is exactly `old_cpus`, so a pinned loop stays
// pinned.
void replace_affinity(pid_t pid, const std::vector<int>& old_cpus,
                      const std::vector<int>& new_cpus);

}  // namespace subspace::bench
