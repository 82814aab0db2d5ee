#include "bench/cpu_layout.h"

#include <sched.h>
#include <sys/resource.h>

#include <algorithm>
#include <filesystem>

#include <fmt/core.h>

#include "deployment/default_layout.h"
#include "node/loop_layout.h"

namespace subspace::bench {
namespace {

// About half a core under the reference workload.
constexpr size_t kBotsPerWorker = 3750;
// With more, a storm saturates the worker.
constexpr size_t kMaxBotsWithOwnSockets = 5000;
constexpr uint32_t kBotsPerSharedSocket = 1024;
constexpr size_t kMinWorkerCount = 2;
constexpr size_t kBotsPerServerCpu = 3750;
constexpr size_t kDefaultMachineCount = 3;
// For a node's files and peer links.
constexpr size_t kReservedNodeDescriptorCount = 3000;
// The default and the maximum of client.max_connections.
constexpr size_t kDefaultConnectionLimit = 16'000;
constexpr size_t kMaxConnectionLimit = 1'000'000;
// On a smaller machine, reserving whole CPUs for the bots would starve the nodes.
constexpr size_t kMinCpuCountToDivide = 16;
// A client has a TCP and a UDP socket, and another connection while it moves to another node.
constexpr size_t kDescriptorsPerBot = 3;
constexpr size_t kReservedDescriptorCount = 32;

size_t divide_rounding_up(size_t dividend, size_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

std::vector<int> subtract_cpus(std::vector<int> cpus, const std::vector<int>& used_cpus) {
  std::erase_if(cpus, [&](int cpu) { return std::ranges::count(used_cpus, cpu) > 0; });
  return cpus;
}

void divide_cpus(const std::vector<int>& cpus, size_t worker_count, RunOptions& options) {
  if (options.bot_cpus.empty() && options.server_cpus.empty()) {
    if (cpus.size() < kMinCpuCountToDivide) return;
    const auto count = static_cast<ptrdiff_t>(std::min(worker_count, cpus.size() / 2));
    options.bot_cpus.assign(cpus.end() - count, cpus.end());
  }
  if (options.bot_cpus.empty()) options.bot_cpus = subtract_cpus(cpus, options.server_cpus);
  if (options.server_cpus.empty()) options.server_cpus = subtract_cpus(cpus, options.bot_cpus);
}

cpu_set_t make_cpu_set(const std::vector<int>& cpus) {
  cpu_set_t cpu_set;
  CPU_ZERO(&cpu_set);
  for (const int cpu : cpus) CPU_SET(cpu, &cpu_set);
  return cpu_set;
}

}  // namespace

MachineLimits MachineLimits::read_current() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  MachineLimits machine{.max_descriptor_count = limit.rlim_max};
  cpu_set_t cpu_set;
  CPU_ZERO(&cpu_set);
  ::sched_getaffinity(0, sizeof(cpu_set), &cpu_set);
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &cpu_set)) machine.cpus.push_back(cpu);
  }
  return machine;
}

Status complete_cluster_layout(const MachineLimits& machine, size_t bot_count, Scenario& scenario,
                               size_t server_cpu_count) {
  const size_t connection_limit =
      std::clamp<size_t>(machine.max_descriptor_count, 2 * kReservedNodeDescriptorCount,
                         kMaxConnectionLimit) -
      kReservedNodeDescriptorCount;
  if (scenario.node_count == 0) {
    const size_t machine_count =
        scenario.machine_count != 0 ? scenario.machine_count : kDefaultMachineCount;
    const size_t bots_per_machine =
        divide_rounding_up(bot_count, std::max<size_t>(machine_count - 1, 1));
    if (scenario.data_node_count == 0) scenario.data_node_count = machine_count;
    scenario.nodes_per_machine = std::max<size_t>(
        {scenario.nodes_per_machine, divide_rounding_up(bots_per_machine, connection_limit),
         divide_rounding_up(scenario.data_node_count, machine_count)});
    // Nodes take players in proportion to their gateway loops, which may not divide evenly.
    const auto fits_connection_limit = [&](size_t node_count) {
      std::vector<bool> is_gateway_only(node_count, true);
      is_gateway_only.front() = false;
      const auto layouts = divide_loops(server_cpu_count / machine_count, is_gateway_only);
      size_t loop_count = 0;
      for (const LoopLayout& layout : layouts) loop_count += layout.gateway_loop_count;
      return loop_count > 0 &&
             bots_per_machine * layouts.back().gateway_loop_count <= connection_limit * loop_count;
    };
    if (!fits_connection_limit(scenario.nodes_per_machine) &&
        fits_connection_limit(scenario.nodes_per_machine + 1))
      ++scenario.nodes_per_machine;
    scenario.node_count = machine_count * scenario.nodes_per_machine;
  } else if (scenario.machine_count != 0) {
    scenario.nodes_per_machine = divide_rounding_up(scenario.node_count, scenario.machine_count);
    scenario.node_count = scenario.nodes_per_machine * scenario.machine_count;
  }
  if (2 * bot_count > scenario.node_count * kDefaultConnectionLimit) {
    scenario.node_config.insert(scenario.node_config.begin(),
                                fmt::format("client.max_connections={}", connection_limit));
  }
  for (Fault& fault : scenario.faults) {
    if (fault.machine != 0) fault.node = (fault.machine - 1) * scenario.nodes_per_machine + 1;
  }
  if (scenario.data_node_count == 0)
    scenario.data_node_count = choose_data_node_count(scenario.node_count);
  if (scenario.data_node_count <= scenario.node_count) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format("data_node_count {} exceeds node_count {}",
                                                scenario.data_node_count, scenario.node_count));
}

size_t count_loaded_cpus(const MachineLimits& machine, size_t bot_count,
                         const RunOptions& options) {
  const size_t cpu_count =
      options.server_cpus.empty() ? machine.cpus.size() / 2 : options.server_cpus.size();
  return std::min(divide_rounding_up(bot_count, kBotsPerServerCpu),
                  cpu_count * options.part.value_or(RunPart()).count);
}

Status complete_cpu_layout(const MachineLimits& machine, size_t bot_count, RunOptions& options) {
  size_t worker_count = std::max(kMinWorkerCount, divide_rounding_up(bot_count, kBotsPerWorker));
  if (!options.bot_cpus.empty()) worker_count = options.bot_cpus.size();
  if (options.addresses.empty()) {
    divide_cpus(machine.cpus, options.worker_count.value_or(worker_count), options);
  }
  if (!options.bot_cpus.empty()) worker_count = std::min(worker_count, options.bot_cpus.size());

  const size_t max_bots_per_worker =
      (std::max(machine.max_descriptor_count, 2 * kReservedDescriptorCount) -
       kReservedDescriptorCount) /
      kDescriptorsPerBot;
  const size_t min_worker_count = divide_rounding_up(bot_count, max_bots_per_worker);
  options.worker_count = std::min<size_t>(
      options.worker_count.value_or(std::max(worker_count, min_worker_count)), bot_count);
  if (!options.bots_per_udp_socket) {
    const bool is_crowded = bot_count > kMaxBotsWithOwnSockets * *options.worker_count;
    options.bots_per_udp_socket = is_crowded ? kBotsPerSharedSocket : 1;
  }
  if (*options.worker_count >= min_worker_count) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "--workers {} is below the {} that {} bots need with a descriptor limit of {}",
      *options.worker_count, min_worker_count, bot_count, machine.max_descriptor_count));
}

std::vector<int> select_machine_cpus(const std::vector<int>& cpus, size_t machine_index,
                                     size_t machine_count) {
  if (cpus.empty()) return {};
  if (cpus.size() < machine_count) return {cpus[machine_index % cpus.size()]};
  const auto get_start = [&](size_t index) {
    return cpus.begin() +
           static_cast<ptrdiff_t>(divide_rounding_up(index * cpus.size(), machine_count));
  };
  return {get_start(machine_index), get_start(machine_index + 1)};
}

void replace_affinity(pid_t pid, const std::vector<int>& old_cpus,
                      const std::vector<int>& new_cpus) {
  const cpu_set_t old_set = make_cpu_set(old_cpus);
  const cpu_set_t new_set = make_cpu_set(new_cpus);
  std::error_code ignored_error;
  for (const auto& task :
       std::filesystem::directory_iterator(fmt::format("/proc/{}/task", pid), ignored_error)) {
    const pid_t thread_id = std::stoi(task.path().filename());
    cpu_set_t current_set;
    if (::sched_getaffinity(thread_id, sizeof(current_set), &current_set) == 0 &&
        CPU_EQUAL(&current_set, &old_set)) {
      ::sched_setaffinity(thread_id, sizeof(new_set), &new_set);
    }
  }
}

}  // namespace subspace::bench
