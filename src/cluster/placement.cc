#include "cluster/placement.h"

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <tuple>

#include <fmt/core.h>

#include "cluster/topology_format.h"

namespace subspace {
namespace {

// The metadata group's id is shard_count, which must fit in a ShardId.
constexpr uint32_t kMaxShardCount = 65535;

struct DataNode {
  uint32_t id = 0;
  std::string machine;
  size_t copyset_count = 0;
  size_t leader_count = 0;
};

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
  for (const auto& [rank, record] : records_by_rank) {
    if (nodes.size() < max_count) {
      nodes.push_back({record->id(), record->machine()});
    } else {
      record->set_is_gateway_only(true);
    }
  }
  return nodes;
}

// Prefers a machine that `copyset` lacks, then the machine with the most unused memberships: left
// for last, its nodes could share copysets only with each other.
DataNode& choose_member(std::vector<DataNode>& nodes, const Copyset& copyset,
                        size_t copysets_per_node) {
  std::map<std::string_view, std::ptrdiff_t> unused_memberships;
  for (const DataNode& node : nodes) {
    unused_memberships[node.machine] +=
        static_cast<std::ptrdiff_t>(copysets_per_node - node.copyset_count);
  }
  return *std::ranges::min_element(nodes, {}, [&](const DataNode& node) {
    return std::tuple(std::ranges::count(copyset, &node),
                      std::ranges::count(copyset, node.machine, &DataNode::machine),
                      -unused_memberships[node.machine], node.copyset_count);
  });
}

std::vector<Copyset> fill_copysets(std::vector<DataNode>& nodes, size_t replica_count,
                                   size_t copysets_per_node) {
  for (DataNode& node : nodes) node.copyset_count = 0;
  std::vector<Copyset> copysets(nodes.size() * copysets_per_node / replica_count);
  for (Copyset& copyset : copysets) {
    while (copyset.size() < replica_count) {
      DataNode& member = choose_member(nodes, copyset, copysets_per_node);
      ++member.copyset_count;
      copyset.push_back(&member);
    }
  }
  return copysets;
}

// Cuts the cyclic node list into consecutive runs. For n nodes that gives n / 3 disjoint copysets
// if 3 divides n, and otherwise n. Either way every third node covers them all.
std::vector<Copyset> build_ring_copysets(std::vector<DataNode>& nodes, size_t replica_count) {
  std::vector<Copyset> copysets;
  size_t index = 0;
  do {
    Copyset& copyset = copysets.emplace_back();
    while (copyset.size() < replica_count) copyset.push_back(&nodes[index++ % nodes.size()]);
  } while (index % nodes.size() != 0);
  return copysets;
}

size_t count_machines(const Copyset& copyset) {
  std::set<std::string_view> machines;
  for (const DataNode* node : copyset) machines.insert(node->machine);
  return machines.size();
}

std::vector<Copyset> build_copysets(std::vector<DataNode>& nodes) {
  const size_t replica_count = std::min(kReplicationFactor, nodes.size());
  Copyset all_nodes;
  for (DataNode& node : nodes) all_nodes.push_back(&node);
  const size_t machines_per_copyset = std::min(replica_count, count_machines(all_nodes));
  std::vector<Copyset> ring = build_ring_copysets(nodes, replica_count);
  if (count_machines(*std::ranges::min_element(ring, {}, count_machines)) == machines_per_copyset) {
    return ring;
  }

  // The machines differ in size.
  std::vector<Copyset> disjoint = fill_copysets(nodes, replica_count, 1);
  if (std::ranges::all_of(nodes, &DataNode::copyset_count)) return disjoint;
  return fill_copysets(nodes, replica_count, replica_count);
}

// Moves leadership to less loaded members until no move reduces the imbalance.
void balance_leaders(std::vector<Copyset>& shards) {
  for (const Copyset& replicas : shards) ++replicas.front()->leader_count;
  for (bool has_moved = true; std::exchange(has_moved, false);) {
    for (Copyset& replicas : shards) {
      DataNode*& candidate = *std::ranges::min_element(replicas, {}, &DataNode::leader_count);
      if (candidate->leader_count + 1 >= replicas.front()->leader_count) continue;
      ++candidate->leader_count;
      --replicas.front()->leader_count;
      std::swap(candidate, replicas.front());
      has_moved = true;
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

  const std::vector<Copyset> copysets = build_copysets(nodes);
  std::vector<Copyset> groups;
  for (size_t shard = 0; shard < shard_count; ++shard) {
    Copyset& replicas = groups.emplace_back(copysets[shard % copysets.size()]);
    std::swap(replicas.front(), replicas[shard / copysets.size() % replicas.size()]);
  }
  // The metadata group carries no load, so it does not count toward the balance.
  balance_leaders(groups);
  groups.push_back(copysets[shard_count % copysets.size()]);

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
