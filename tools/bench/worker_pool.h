#pragma once

#include <sys/types.h>

#include "bench/worker.h"

namespace subspace::bench {

// The forked worker processes. They end with the pool or with this process.
class WorkerPool {
 public:
  WorkerPool() = default;
  WorkerPool(const WorkerPool&) = delete;
  WorkerPool& operator=(const WorkerPool&) = delete;
  ~WorkerPool();

  // An empty `cpus` allows all.
  Status start_workers(const WorkerInput& input, const std::vector<int>& cpus);
  // Forgets the workers that have exited, and fails if one of them has failed. It does not block.
  Status reap_workers();
  const std::vector<pid_t>& get_pids() const { return pids_; }

 private:
  std::vector<pid_t> pids_;
};

}  // namespace subspace::bench
