#pragma once

#include <optional>
#include <vector>

#include "bench/resource_monitor.h"
#include "bench/socket_traffic.h"
#include "bench/statistics.h"
#include "checker/checker.h"
#include "common/ids.h"
#include "common/time.h"

namespace subspace::bench {

struct Sample {
  MonotonicTime time;
  int64_t online_count = 0;
  // Distinct subspaces of online bots.
  size_t subspace_count = 0;
  // Totals since the workers started.
  uint64_t started_count = 0;
  EnumArray<Counter, uint64_t> counts{};
  ProcessUsage bots;
  ProcessUsage server;
  uint64_t disk_bytes_per_replica = 0;
  double steal_time_s = 0;
  Traffic peer_traffic;
  // The part of it between different machines. Zero if it is unknown.
  Traffic inter_machine_traffic;
  EnumArray<Wait, uint64_t> wait_counts{};
  EnumArray<Wait, uint64_t> late_counts{};
  // Since the previous sample.
  Duration max_bot_lag{};
};

struct InjectedFault {
  // Zero if the fault has no single target.
  NodeId node;
  // Later than Fault::at_s if an earlier operation was still running.
  double started_at_s = 0;
};

struct PartSummary {
  uint32_t number = 0;
  uint32_t part_count = 0;
  std::string host;
  uint64_t player_count = 0;
  // The numbers under which `threads` lists the nodes of this part's machine.
  std::vector<uint32_t> nodes;
  // On the clock of part 1, so it identifies the run.
  int64_t start_time_ns = 0;
  double clock_uncertainty_ms = 0;
  double clock_drift_ms = 0;
  double server_cpu_cores = 0;
  double bot_cpu_cores = 0;
  double steal_cores = 0;
  double bot_lag_p99_ms = 0;
};

// What the coordinator observed. The workers' observations are in SharedState.
struct RunResult {
  // Of a run with --partition, by part. The report of one part has one.
  std::vector<PartSummary> parts;
  bool has_server_usage = false;
  // The benchmark has started the cluster, and so has sampled its disks and peer links.
  bool is_cluster_managed = false;
  uint64_t player_count = 0;
  size_t worker_count = 0;
  uint64_t vessel_count = 0;
  double population_s = 0;
  // In the order in which the stages ran.
  std::vector<std::pair<std::string, double>> stage_durations_s;
  // One for each second of the measurement, and one for its end.
  std::vector<Sample> samples;
  std::vector<InjectedFault> faults;
  // Empty if the run was not checked.
  std::optional<checker::CheckResult> check;
  // The check lacked the records of some players; see CheckOptions::has_unrecorded_players.
  bool is_sample_check = false;
};

}  // namespace subspace::bench
