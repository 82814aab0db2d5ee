#pragma once

#include <sys/types.h>

#include <functional>
#include <vector>

#include "common/status.h"

namespace subspace::bench {

// Forked worker processes. They end with the pool or with this process.
class WorkerPool {
 public:
  WorkerPool() = default;
  WorkerPool(const WorkerPool&) = delete;
  WorkerPool& operator=(const WorkerPool&) = delete;
  ~WorkerPool();

  // Each process passes its index to `run_worker`. An empty `cpus` allows all.
  Status start_workers(size_t worker_count, const std::vector<int>& cpus,
                       const std::function<Status(size_t)>& run_worker);
  // Forgets the workers that have exited, and fails if one of them has failed. It does not block.
  Status reap_workers();
  const std::vector<pid_t>& get_pids() const { return pids_; }

 private:
  std::vector<pid_t> pids_;
};

}  // namespace subspace::bench
