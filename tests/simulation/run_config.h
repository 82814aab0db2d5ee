#pragma once

#include <string>

#include "harness/simulated_cluster.h"
#include "simulation/run_options.h"

namespace subspace {

struct RunConfig {
  uint64_t seed = 0;
  RunOptions options;
  SimulatedClusterOptions cluster;
  FabricOptions network;

  // How long the workload and the faults run before everything is healed.
  Duration fault_phase_duration{};
  Duration mean_fault_interval{};
  Duration max_fault_duration{};
  bool changes_membership = false;
  bool takes_backup = false;
  // One link is cut after the recovery, and stays cut during all final checks.
  bool ends_with_cut_link = false;

  size_t player_count = 0;
  // Launches and separations become rare once this many vessels exist.
  size_t target_vessel_count = 0;
  size_t site_count = 0;
  Duration mean_action_interval{};
  UniverseTime start_time;
};

RunConfig generate_run_config(uint64_t seed, const RunOptions& options);
std::string describe_run_config(const RunConfig& config);

}  // namespace subspace
