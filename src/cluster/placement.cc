#include "cluster/placement.h"

#include <algorithm>
#include <map>
#include <set>
#include <string>

#include <fmt/core.h>

#include "cluster/placement_cells.h"
#include "cluster/topology_format.h"

namespace subspace {
namespace {

// The metadata group's id is shard_count, which must fit in a ShardId.
constexpr uint32_t kMaxShardCount = 65535;

using Copyset = std::vector<DataNode*>;

// Takes one node from each machine in turn, and marks those beyond `max_count` gateway-only.
std::vector<DataNode> select_data_nodes(internal::Topology& topology, size_t max_count) {
  std::map<std::string, size_t> machine_sizes;
  std::multimap<size_t, internal::NodeRecord*> records_by_rank;
  for (internal::NodeRecord& record : *topology.mutable_nodes()) {
    if (record.is_gateway_only() || record.is_draining()) continue;
    records_by_rank.emplace(machine_sizes[record.machine()]++, &record);
  }
  std::vector<DataNode> nodes;
  std::map<std::string, size_t> machine_indexes;
  for (const auto& [rank, record] : records_by_rank) {
    if (nodes.size() < max_count) {
      const auto machine = machine_indexes.emplace(record->machine(), machine_indexes.size()).first;
      nodes.push_back({record->id(), machine->second});
    } else {
      record->set_is_gateway_only(true);
    }
  }
  return nodes;
}

// The least loaded nodes that the machines allow. Ties go to the first, so the copysets of a cell
// are consecutive runs of its cyclic node list.
Copyset choose_copyset(Cell cell, size_t max_replicas_per_machine) {
  std::ranges::stable_sort(cell, {}, &DataNode::replica_count);
  Copyset copyset;
  for (DataNode* node : cell) {
    const size_t colocated_count =
        std::ranges::count(copyset, node->machine_index, &DataNode::machine_index);
    if (copyset.size() < kReplicationFactor && colocated_count < max_replicas_per_machine) {
      copyset.push_back(node);
    }
  }
  return copyset;
}

size_t count_replicas(const Copyset& copyset) {
  size_t replica_count = 0;
  for (const DataNode* node : copyset) replica_count += node->replica_count;
  return replica_count;
}

Copyset place_group(const std::vector<Cell>& cells, size_t max_replicas_per_machine) {
  std::vector<Copyset> candidates;
  candidates.reserve(cells.size());
  for (const Cell& cell : cells)
    candidates.push_back(choose_copyset(cell, max_replicas_per_machine));
  Copyset replicas = std::ranges::min(candidates, {}, count_replicas);
  for (DataNode* node : replicas) ++node->replica_count;
  std::ranges::stable_sort(replicas, {}, &DataNode::leader_count);
  ++replicas.front()->leader_count;
  return replicas;
}

// Passes one leadership of `node` along a chain of shards to a node that leads fewer than `limit`.
bool pass_leadership(std::vector<Copyset>& shards, DataNode* node, size_t limit,
                     std::set<uint32_t>& visited_ids) {
  if (node->leader_count < limit) return true;
  if (!visited_ids.insert(node->id).second) return false;
  for (Copyset& replicas : shards) {
    if (replicas.front() != node) continue;
    for (DataNode*& follower : replicas) {
      if (!pass_leadership(shards, follower, limit, visited_ids)) continue;
      ++follower->leader_count;
      --node->leader_count;
      std::swap(follower, replicas.front());
      return true;
    }
  }
  return false;
}

void balance_leaders(std::vector<Copyset>& shards, std::vector<DataNode>& nodes) {
  for (DataNode& node : nodes) {
    while (node.leader_count > 1) {
      std::set<uint32_t> visited_ids;
      if (!pass_leadership(shards, &node, node.leader_count - 1, visited_ids)) break;
    }
  }
}

}  // namespace

StatusOr<internal::Topology> place_shards(internal::Topology topology, uint32_t shard_count,
                                          size_t max_data_nodes) {
  if (shard_count == 0 || shard_count > kMaxShardCount) {
    return absl::InvalidArgumentError(
        fmt::format("shard_count {} is outside 1 to {}", shard_count, kMaxShardCount));
  }
  std::vector<DataNode> nodes = select_data_nodes(topology, max_data_nodes);
  if (nodes.empty()) {
    return absl::InvalidArgumentError(
        fmt::format("none of the {} nodes is a data node", topology.nodes_size()));
  }

  const std::vector<Cell> cells = form_cells(nodes, topology);
  const size_t machine_limit = get_max_replicas_per_machine(nodes);
  std::vector<Copyset> groups;
  while (groups.size() < shard_count) groups.push_back(place_group(cells, machine_limit));
  // The metadata group carries no load, so it does not count toward the balance.
  balance_leaders(groups, nodes);
  groups.push_back(place_group(cells, machine_limit));

  topology.clear_placements();
  for (const Copyset& replicas : groups) {
    internal::Placement& placement = *topology.add_placements();
    for (const DataNode* node : replicas) placement.add_nodes(node->id);
  }
  return topology;
}

StatusOr<internal::Topology> make_founding_topology(
    uint64_t cluster_id, const v1::Settings& settings,
    const std::vector<internal::NodeRecord>& nodes) {
  internal::Topology topology;
  topology.set_format_version(kTopologyFormatVersion);
  topology.set_cluster_id(cluster_id);
  topology.set_version(1);
  topology.set_epoch(1);
  topology.set_refuses_sole_growth(true);
  *topology.mutable_settings() = settings;
  topology.mutable_nodes()->Assign(nodes.begin(), nodes.end());
  SUBSPACE_RETURN_IF_ERROR(validate_topology(topology));
  SUBSPACE_ASSIGN_OR_RETURN(topology, place_shards(std::move(topology), settings.shard_count()));
  for (const internal::NodeRecord& record : topology.nodes()) {
    if (!record.is_gateway_only()) topology.add_planned_node_ids(record.id());
  }
  return topology;
}

std::vector<NodeId> list_voters(const internal::Placement& placement) {
  return std::vector<NodeId>(placement.nodes().begin(), placement.nodes().end());
}

std::vector<NodeId> list_holders(const internal::Placement& placement) {
  std::vector<NodeId> nodes = list_voters(placement);
  for (const uint32_t node : placement.departing_nodes()) nodes.emplace_back(node);
  return nodes;
}

size_t get_replica_count(const internal::Topology& topology) {
  int count = 0;
  for (const internal::Placement& placement : topology.placements()) {
    count = std::max({count, placement.nodes_size(), placement.target_nodes_size()});
  }
  return count;
}

bool is_moving(const internal::Placement& placement) {
  return !placement.arriving_nodes().empty() || !placement.departing_nodes().empty();
}

Status check_survives_machine_loss(const internal::Topology& topology) {
  if (topology.placements().empty()) {
    return absl::FailedPreconditionError("the topology has no placements");
  }
  for (int group = 0; group < topology.placements_size(); ++group) {
    const auto& replicas = topology.placements(group).nodes();
    std::map<std::string, int> replica_counts;
    for (const uint32_t node : replicas) {
      const internal::NodeRecord* record = find_node_record(topology, NodeId(node));
      if (record == nullptr) return validate_topology(topology);
      ++replica_counts[record->machine()];
    }
    for (const auto& [machine, replica_count] : replica_counts) {
      if (2 * replica_count < replicas.size()) continue;
      return absl::FailedPreconditionError(fmt::format(
          "group {} has {} of its {} replicas on machine \"{}\" and no majority without it", group,
          replica_count, replicas.size(), machine));
    }
  }
  return absl::OkStatus();
}

}  // namespace subspace
