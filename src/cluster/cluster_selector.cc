#include "cluster/cluster_selector.h"

#include <algorithm>

#include <fmt/format.h>

#include "cluster/placement.h"

namespace subspace {

const internal::Topology* ClusterSelector::add_announcement(
    NodeId sender, const internal::TopologyAnnouncement& announcement) {
  cluster_ids_[sender] = announcement.cluster_id();
  internal::Topology& topology = topologies_by_cluster_id_[announcement.cluster_id()];
  std::set<uint32_t> fenced_ids(topology.fenced_node_ids().begin(),
                                topology.fenced_node_ids().end());
  fenced_ids.insert(announcement.fenced_node_ids().begin(), announcement.fenced_node_ids().end());
  if (announcement.topology().version() > topology.version()) topology = announcement.topology();
  topology.mutable_fenced_node_ids()->Assign(fenced_ids.begin(), fenced_ids.end());
  return topology.version() == 0 ? nullptr : &topology;
}

bool ClusterSelector::is_selected(const internal::Topology& topology) const {
  const internal::NodeRecord* record = find_node_record(topology, local_node_);
  if (record != nullptr && record->founding_boot_id() == boot_id_) return true;
  return policy_.allows_cluster(topology) &&
         (topology.placements().empty() || is_confirmed(topology));
}

bool ClusterSelector::is_confirmed(const internal::Topology& topology) const {
  const auto has_majority = [&](const internal::Placement& placement) {
    const std::vector<NodeId> witnesses = list_witnesses(topology, placement);
    const auto confirmation_count = std::ranges::count_if(
        witnesses, [&](NodeId node) { return has_announced(node, topology.cluster_id()); });
    return 2 * confirmation_count > std::ssize(witnesses);
  };
  return std::ranges::any_of(topology.placements(), has_majority);
}

Status ClusterSelector::explain_wait() const {
  for (const auto& [peer, cluster_id] : cluster_ids_) {
    const internal::Topology& topology = topologies_by_cluster_id_.at(cluster_id);
    if (topology.version() != 0) return explain_wait(topology);
  }
  return absl::OkStatus();
}

Status ClusterSelector::explain_wait(const internal::Topology& topology) const {
  if (!policy_.allows_cluster(topology)) {
    return absl::UnavailableError(
        fmt::format("node {} has no topology, and a peer offers another cluster than its "
                    "configuration names; to join it, set cluster_name = \"{}\"",
                    local_node_, get_cluster_name(topology)));
  }
  std::set<NodeId> nodes;
  for (const internal::Placement& placement : topology.placements()) {
    for (const NodeId node : list_witnesses(topology, placement)) {
      if (!has_announced(node, topology.cluster_id())) nodes.insert(node);
    }
  }
  const bool are_all_empty =
      std::ranges::all_of(nodes, [this](NodeId node) { return has_announced(node, 0); });
  return absl::UnavailableError(fmt::format(
      "node {} has no topology, and awaits node {} to confirm the cluster that a peer offers{}",
      local_node_, fmt::join(nodes, " or "),
      are_all_empty
          ? ". Those have none either; see \"Empty data directories\" in docs/operations.md"
          : ""));
}

std::vector<NodeId> ClusterSelector::list_witnesses(const internal::Topology& topology,
                                                    const internal::Placement& placement) const {
  std::vector<NodeId> nodes = list_holders(placement);
  std::erase_if(nodes, [&](NodeId node) {
    return node == local_node_ || is_fenced(topology, node.value) ||
           std::ranges::count(placement.arriving_nodes(), node.value) != 0;
  });
  return nodes;
}

bool ClusterSelector::has_announced(NodeId node, uint64_t cluster_id) const {
  const auto entry = cluster_ids_.find(node);
  return entry != cluster_ids_.end() && entry->second == cluster_id;
}

}  // namespace subspace
