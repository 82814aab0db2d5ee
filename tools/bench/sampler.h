#pragma once

#include "bench/managed_cluster.h"
#include "bench/run_result.h"
#include "bench/shared_state.h"
#include "bench/worker_pool.h"

namespace subspace::bench {

// Takes samples of the cluster's processes and of the workers.
class Sampler {
 public:
  // `cluster` is null if the benchmark did not start it. It then samples `external_nodes`.
  Sampler(const ManagedCluster* cluster, std::vector<MonitoredProcess> external_nodes,
          const WorkerPool& workers, const SharedState& shared)
      : cluster_(cluster),
        external_nodes_(std::move(external_nodes)),
        workers_(workers),
        shared_(shared) {}

  // Leaves the traffic between nodes empty.
  Sample take_sample();
  // Walks all sockets of the machine, which stalls a worker for about 30 ms at full size.
  Status sample_peer_traffic(Sample& sample);
  // Call it several times between samples. It estimates the time that threads wait for the disk.
  void poll_thread_states() { server_monitor_.poll_thread_states(); }

 private:
  const ManagedCluster* cluster_;
  std::vector<MonitoredProcess> external_nodes_;
  const WorkerPool& workers_;
  const SharedState& shared_;
  ProcessMonitor server_monitor_;
  ProcessMonitor bot_monitor_;
  ListenerMonitor peer_monitor_;
};

// One line with the rates between two samples.
std::string format_progress(const Sample& previous, const Sample& current);
// The waits of which over 1% exceeded their limit between two samples. Empty if there is none.
std::string format_late_waits(const Sample& previous, const Sample& current);

}  // namespace subspace::bench
