#pragma once

#include <cstdint>
#include <deque>
#include <set>
#include <string>
#include <vector>

#include <fmt/core.h>

#include "harness/simulated_cluster.h"
#include "simulation/run_config.h"
#include "simulation/run_result.h"

namespace subspace {

// What the fault injector, the workload and the checks of one seed share.
struct RunContext {
  explicit RunContext(RunConfig run_config);

  SeededRandom& get_random() { return simulation.get_random(); }
  std::vector<std::string> list_host_names();
  // Null if the node is down or paused.
  Node* find_responsive_node(NodeId id);
  // Those that are not retired.
  std::vector<NodeId> list_active_nodes() const;
  // The cluster's DNS name resolves to the active nodes, whatever their health or membership.
  void update_dns_records();
  // With the addresses of the active nodes, that name, or both. `player` is zero for the operator.
  ClientOptions make_client_options(PlayerId player = {});

  // Prints one line with the virtual time, if RunOptions::is_traced.
  template <typename... Arguments>
  void write_trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (config.options.is_traced)
      print_line(fmt::vformat(format, fmt::make_format_args(arguments...)));
  }
  void print_line(std::string_view text) const;
  void add_failure(std::string description);

  const RunConfig config;
  Simulation simulation;
  SimulatedCluster cluster;
  std::deque<SimulatedMachine> client_machines;
  // Removed or lost, and never restarted.
  std::set<NodeId> retired_nodes;
  // The sum of all forward steps of monotonic clocks.
  Duration total_clock_step{};
  RunResult result;
};

}  // namespace subspace
