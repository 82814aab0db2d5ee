#include "node/loop_layout.h"

#include <algorithm>
#include <filesystem>
#include <fstream>

namespace subspace {
namespace {

constexpr size_t kCpusPerSceneLoop = 6;
// One in this many is left to the workers and the disk threads. With fewer, they use the time that
// the main loop leaves. See journal/decisions/event-loops-per-node.md.
constexpr size_t kCpusPerWorkerCpu = 8;

// Both version 1 and version 2 state the quota and then the period. "max" and -1 mean no quota.
size_t limit_by_group(size_t cpu_count, const std::filesystem::path& group) {
  int64_t quota_us = 0;
  int64_t period_us = 0;
  std::ifstream(group / "cpu.max") >> quota_us >> period_us;
  std::ifstream(group / "cpu.cfs_quota_us") >> quota_us;
  std::ifstream(group / "cpu.cfs_period_us") >> period_us;
  if (quota_us <= 0 || period_us <= 0) return cpu_count;
  return std::clamp<size_t>(quota_us / period_us, 1, cpu_count);
}

}  // namespace

LoopLayout choose_loop_layout(size_t cpu_count, bool is_gateway_only) {
  if (cpu_count <= 1) return {};
  if (is_gateway_only) return {.gateway_loop_count = std::min(cpu_count, kMaxGatewayLoopCount)};
  if (cpu_count == 2) return {.gateway_loop_count = 1};
  const size_t worker_cpu_count = cpu_count / kCpusPerWorkerCpu;
  const size_t scene_loop_count =
      std::clamp<size_t>(cpu_count / kCpusPerSceneLoop, 1, kMaxSceneLoopCount);
  return {scene_loop_count,
          std::min(cpu_count - 1 - scene_loop_count - worker_cpu_count, kMaxGatewayLoopCount)};
}

std::vector<LoopLayout> divide_loops(size_t cpu_count, const std::vector<bool>& is_gateway_only) {
  const size_t node_count = is_gateway_only.size();
  std::vector<LoopLayout> layouts(node_count);
  const size_t data_node_count = std::ranges::count(is_gateway_only, false);
  // A gateway-only node's main loop only relays, which fits in the time that a data node's main and
  // scene loops leave.
  const bool has_cpu_per_loop =
      data_node_count > 0 && cpu_count >= node_count + 2 * data_node_count;
  if (cpu_count < 2 * node_count && !has_cpu_per_loop) return layouts;
  const size_t share_count = data_node_count > 0 ? data_node_count : node_count;
  const LoopLayout share = choose_loop_layout(cpu_count / share_count, data_node_count == 0);
  const size_t gateway_loop_count = std::max(share.gateway_loop_count * share_count, node_count);
  for (size_t index = 0; index < node_count; ++index) {
    layouts[index] = {is_gateway_only[index] ? 0 : share.scene_loop_count,
                      (gateway_loop_count + index) / node_count};
  }
  return layouts;
}

size_t apply_cpu_quota(size_t cpu_count, const std::string& root) {
  std::ifstream memberships(root + "proc/self/cgroup");
  // Each line is "id:controllers:path". Version 2 lists no controllers.
  for (std::string id, controllers, path; std::getline(memberships, id, ':') &&
                                          std::getline(memberships, controllers, ':') &&
                                          std::getline(memberships, path);) {
    std::filesystem::path group = root + "sys/fs/cgroup/" + controllers;
    cpu_count = limit_by_group(cpu_count, group);
    for (const auto& name : std::filesystem::path(path).relative_path())
      cpu_count = limit_by_group(cpu_count, group /= name);
  }
  return cpu_count;
}

}  // namespace subspace
