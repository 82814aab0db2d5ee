#pragma once

#include <cstddef>
#include <string>
#include <vector>

namespace subspace {

// A node's loops beside its main loop, which does the work of a kind that has none.
struct LoopLayout {
  friend bool operator==(const LoopLayout&, const LoopLayout&) = default;

  size_t scene_loop_count = 0;
  size_t gateway_loop_count = 0;
};

inline constexpr size_t kMaxSceneLoopCount = 64;
inline constexpr size_t kMaxGatewayLoopCount = 128;

// For a node that has `cpu_count` CPUs to itself.
LoopLayout choose_loop_layout(size_t cpu_count, bool is_gateway_only);
// For nodes that share `cpu_count` CPUs, in the order of `is_gateway_only`.
std::vector<LoopLayout> divide_loops(size_t cpu_count, const std::vector<bool>& is_gateway_only);

// `cpu_count`, or fewer if this process's control groups have a CPU quota. `root` replaces "/".
size_t apply_cpu_quota(size_t cpu_count, const std::string& root = "/");

}  // namespace subspace
