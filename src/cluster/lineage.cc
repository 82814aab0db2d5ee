#include "cluster/lineage.h"

#include <algorithm>
#include <utility>

#include "subspace/internal/topology.pb.h"

namespace subspace {

void add_sole_start(internal::Topology& topology, uint64_t id, NodeId node) {
  internal::SoleStart& start = *topology.add_sole_starts();
  start.set_id(id);
  start.set_node_id(node.value);
  start.set_topology_version(topology.version());

  auto& starts = *topology.mutable_sole_starts();
  if (std::cmp_less_equal(starts.size(), kMaxSoleStartCount)) return;
  // Other nodes refer only to the last start of each version, so the earlier ones go first.
  const auto superseded =
      std::ranges::adjacent_find(starts, {}, &internal::SoleStart::topology_version);
  starts.erase(superseded != starts.end() ? superseded : starts.begin());
}

std::optional<SoleStart> find_fork(const Lineage& lineage, const Lineage& other) {
  std::optional<SoleStart> newest;
  for (const SoleStart& start : lineage.sole_starts) {
    if (start.topology_version < other.topology_version) newest = start;
  }
  if (newest && std::ranges::count(other.sole_starts, newest->id, &SoleStart::id) != 0) return {};
  return newest;
}

}  // namespace subspace
