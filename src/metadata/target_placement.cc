#include "metadata/target_placement.h"

#include <algorithm>
#include <map>

#include "cluster/placement.h"
#include "cluster/topology_format.h"

namespace subspace {
namespace {

// A copyset, with its preferred leader first.
using Target = std::vector<uint32_t>;

constexpr int kMaxAffinity = 2 * kReplicationFactor + 1;

// A replica that stays counts for more than a leadership that stays.
int compute_affinity(const internal::Placement& placement, const Target& target) {
  int affinity = placement.nodes(0) == target.front() ? 1 : 0;
  for (const uint32_t node : target) affinity += 2 * std::ranges::count(placement.nodes(), node);
  return affinity;
}

std::map<Target, int> count_ideal_targets(const internal::Topology& topology,
                                          const std::vector<uint32_t>& node_ids) {
  internal::Topology ideal;
  *ideal.mutable_placements() = topology.placements();
  for (const uint32_t id : node_ids) *ideal.add_nodes() = *find_node_record(topology, NodeId(id));
  ideal = place_shards(std::move(ideal), topology.settings().shard_count()).value();
  ideal.mutable_placements()->RemoveLast();
  std::map<Target, int> shard_counts;
  for (const internal::Placement& placement : ideal.placements()) {
    ++shard_counts[Target(placement.nodes().begin(), placement.nodes().end())];
  }
  return shard_counts;
}

void set_target(internal::Placement& placement, const Target& target) {
  placement.mutable_target_nodes()->Assign(target.begin(), target.end());
}

}  // namespace

void set_target_placement(internal::Topology& topology, const std::vector<uint32_t>& node_ids) {
  topology.mutable_planned_node_ids()->Assign(node_ids.begin(), node_ids.end());
  std::map<Target, int> vacancies = count_ideal_targets(topology, node_ids);
  auto& placements = *topology.mutable_placements();
  for (internal::Placement& placement : placements) placement.clear_target_nodes();

  for (int affinity = kMaxAffinity; affinity >= 0; --affinity) {
    for (internal::Placement& placement : placements) {
      // The metadata group carries no load, so it takes no vacancy.
      const bool is_metadata_group = &placement == &*placements.rbegin();
      for (auto& [target, vacancy_count] : vacancies) {
        if (!placement.target_nodes().empty()) break;
        if (compute_affinity(placement, target) != affinity) continue;
        if (is_metadata_group || vacancy_count-- > 0) set_target(placement, target);
      }
    }
  }
}

}  // namespace subspace
