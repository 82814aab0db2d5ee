#pragma once

#include <map>
#include <set>

#include "cluster/topology_format.h"
#include "subspace/internal/peer.pb.h"

namespace subspace {

// Decides which cluster a node without a topology joins. A leftover node of an earlier cluster has
// valid certificates and dials the same addresses, so one peer's offer is not enough. A topology is
// confirmed once most other replicas of one of its groups have announced its cluster_id. Fenced
// nodes and arriving replicas do not count.
class ClusterSelector {
 public:
  ClusterSelector(NodeId local_node, uint64_t boot_id)
      : local_node_(local_node), boot_id_(boot_id) {}

  // Returns the newest topology that was offered for the sender's cluster, or null.
  const internal::Topology* add_announcement(NodeId sender,
                                             const internal::TopologyAnnouncement& announcement);
  void remove_peer(NodeId peer) { cluster_ids_.erase(peer); }

  // Also true if `topology` names this process as a founder.
  bool is_confirmed(const internal::Topology& topology) const;
  // The nodes that have not confirmed a topology which a connected peer offers.
  std::set<NodeId> list_awaited_nodes() const;

 private:
  std::vector<NodeId> list_witnesses(const internal::Topology& topology,
                                     const internal::Placement& placement) const;
  bool has_announced(NodeId node, uint64_t cluster_id) const;

  const NodeId local_node_;
  const uint64_t boot_id_;
  // Of connected peers. Zero for one without a topology.
  std::map<NodeId, uint64_t> cluster_ids_;
  std::map<uint64_t, internal::Topology> topologies_by_cluster_id_;
};

}  // namespace subspace
