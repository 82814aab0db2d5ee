#pragma once

#include <sys/types.h>

#include <vector>

#include "bench/run_options.h"
#include "common/status.h"

namespace subspace::bench {

struct MachineLimits {
  // Of this process.
  static MachineLimits read_current();

  std::vector<int> cpus;
  // The hard limit of one process.
  uint64_t max_descriptor_count = 0;
};

// At least three. Beyond that, one per 3,750 bots, and at most one per CPU that nodes may use.
uint32_t choose_node_count(const MachineLimits& machine, size_t bot_count,
                           const RunOptions& options);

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
