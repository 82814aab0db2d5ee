#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <thread>

#include "bench/cpu_quota.h"
#include "bench/managed_cluster.h"
#include "bench/plan.h"
#include "bench/run_result.h"
#include "bench/shared_state.h"

namespace subspace::bench {

// Runs a scenario's fault schedule on a thread of its own, which operates `cluster` until
// finish_schedule().
class FaultInjector {
 public:
  // Requires RunControl::start_time.
  FaultInjector(const Plan& plan, VesselId hot_station, ManagedCluster& cluster,
                const SharedState& shared);

  // Runs the remaining recoveries at once. The result has an entry for each fault that started.
  StatusOr<std::vector<InjectedFault>> finish_schedule();

 private:
  void run_schedule(const std::stop_token& stop_token);
  Status start_fault(const Fault& fault);
  StatusOr<NodeId> select_target(const Fault& fault);
  Status apply_fault(const Fault& fault, NodeId target);
  void start_partition(const Fault& fault, NodeId target, MonotonicTime end_time);
  Status slow_down_machine(const Fault& fault, NodeId target, bool is_slow);
  // Continues with scheduled steps until `end_time`.
  void enforce_cpu_quota(CpuQuota quota, NodeId target, MonotonicTime end_time);
  double read_machine_cpu_s(NodeId target) const;
  Status lose_quorum(MonotonicTime end_time);
  Status restart_with_old_disk(NodeId node, MonotonicTime end_time);
  Status erase_disk(NodeId node);
  void schedule_restart(NodeId node, MonotonicTime time);
  std::filesystem::path get_data_directory(NodeId node) const;

  VesselId hot_station_;
  ManagedCluster& cluster_;
  LocalCluster& nodes_;
  RunControl& control_;
  std::span<NodeLink> node_links_;
  Random random_;
  std::multimap<MonotonicTime, std::function<Status()>> schedule_;
  std::vector<InjectedFault> injected_faults_;
  Status status_;
  bool is_finishing_ = false;
  std::jthread thread_;
};

}  // namespace subspace::bench
