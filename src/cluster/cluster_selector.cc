#include "cluster/cluster_selector.h"

#include <algorithm>

#include "cluster/placement.h"

namespace subspace {
namespace {

// Every running member dials within this time: its hello timeout plus its longest redial delay.
constexpr Duration kDiscoveryPeriod = 3s;
// In a partition, one cluster's links close later than another's. The other cluster must count
// until the discovery period restarts.
constexpr Duration kConfirmationLifetime = 10s;

}  // namespace

const internal::Topology* ClusterSelector::add_announcement(
    NodeId sender, const internal::TopologyAnnouncement& announcement) {
  // Without a recent confirmation, the local node may itself have been disconnected until now.
  if (std::ranges::none_of(topologies_by_cluster_id_, [this](const auto& entry) {
        return is_confirmed(entry.second, kDiscoveryPeriod);
      })) {
    start_time_ = loop_.get_time();
  }
  cluster_ids_[sender] = announcement.cluster_id();
  internal::Topology& topology = topologies_by_cluster_id_[announcement.cluster_id()];
  std::set<uint32_t> fenced_ids(topology.fenced_node_ids().begin(),
                                topology.fenced_node_ids().end());
  fenced_ids.insert(announcement.fenced_node_ids().begin(), announcement.fenced_node_ids().end());
  if (announcement.topology().version() > topology.version()) topology = announcement.topology();
  topology.mutable_fenced_node_ids()->Assign(fenced_ids.begin(), fenced_ids.end());
  return topology.version() == 0 ? nullptr : &topology;
}

void ClusterSelector::remove_peer(NodeId peer) {
  if (const auto entry = cluster_ids_.extract(peer)) {
    disconnection_times_[{peer, entry.mapped()}] = loop_.get_time();
  }
}

const internal::Topology* ClusterSelector::select_topology() const {
  for (const auto& [cluster_id, topology] : topologies_by_cluster_id_) {
    const internal::NodeRecord* record = find_node_record(topology, local_node_);
    if (record != nullptr && record->founding_boot_id() == boot_id_) return &topology;
    if (topology.version() != 0 && topology.placements().empty()) return &topology;
  }
  const std::vector<uint64_t> cluster_ids = list_confirmed_cluster_ids();
  if (cluster_ids.size() != 1) return nullptr;
  if (loop_.get_time() - start_time_ < kDiscoveryPeriod) return nullptr;
  const internal::Topology& topology = topologies_by_cluster_id_.at(cluster_ids.front());
  return is_confirmed(topology, 0s) ? &topology : nullptr;
}

std::vector<uint64_t> ClusterSelector::list_confirmed_cluster_ids() const {
  std::vector<uint64_t> cluster_ids;
  for (const auto& [cluster_id, topology] : topologies_by_cluster_id_) {
    if (is_confirmed(topology, kConfirmationLifetime)) cluster_ids.push_back(cluster_id);
  }
  return cluster_ids;
}

bool ClusterSelector::is_confirmed(const internal::Topology& topology,
                                   Duration max_disconnection_age) const {
  const auto has_majority = [&](const internal::Placement& placement) {
    const std::vector<NodeId> witnesses = list_witnesses(topology, placement);
    const auto confirmation_count = std::ranges::count_if(witnesses, [&](NodeId node) {
      return has_announced(node, topology.cluster_id(), max_disconnection_age);
    });
    return 2 * confirmation_count > std::ssize(witnesses);
  };
  return std::ranges::any_of(topology.placements(), has_majority);
}

std::set<NodeId> ClusterSelector::list_awaited_nodes() const {
  std::set<NodeId> nodes;
  for (const auto& [peer, cluster_id] : cluster_ids_) {
    const internal::Topology& topology = topologies_by_cluster_id_.at(cluster_id);
    for (const internal::Placement& placement : topology.placements()) {
      for (const NodeId node : list_witnesses(topology, placement)) {
        if (!has_announced(node, cluster_id, 0s)) nodes.insert(node);
      }
    }
  }
  return nodes;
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

bool ClusterSelector::has_announced(NodeId node, uint64_t cluster_id,
                                    Duration max_disconnection_age) const {
  const auto entry = cluster_ids_.find(node);
  if (entry != cluster_ids_.end() && entry->second == cluster_id) return true;
  const auto disconnection = disconnection_times_.find({node, cluster_id});
  return disconnection != disconnection_times_.end() &&
         loop_.get_time() - disconnection->second < max_disconnection_age;
}

}  // namespace subspace
