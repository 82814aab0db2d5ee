#pragma once

#include <map>
#include <set>

#include "cluster/topology_format.h"
#include "common/event_loop.h"
#include "subspace/internal/peer.pb.h"

namespace subspace {

// Decides which cluster a node without a topology joins. A leftover node of an earlier cluster has
// valid certificates and dials the same addresses, so one peer's offer is not enough. A topology is
// confirmed once most other replicas of one of its groups have announced its cluster_id. Fenced
// nodes and arriving replicas do not count. Several leftover nodes can confirm their cluster too,
// so the node first gives every running cluster time to dial it, and joins none while two are
// confirmed.
class ClusterSelector {
 public:
  ClusterSelector(const EventLoop& loop, NodeId local_node, uint64_t boot_id)
      : loop_(loop), local_node_(local_node), boot_id_(boot_id), start_time_(loop.get_time()) {}

  // Returns the newest topology that was offered for the sender's cluster, or null.
  const internal::Topology* add_announcement(NodeId sender,
                                             const internal::TopologyAnnouncement& announcement);
  void remove_peer(NodeId peer);

  // The topology to adopt, or null. One that names this process is selected at once. The result
  // also changes with time.
  const internal::Topology* select_topology() const;
  // The nodes that have not confirmed a topology which a connected peer offers.
  std::set<NodeId> list_awaited_nodes() const;
  // Counts recently connected peers too, because those of two clusters that share a node id keep
  // replacing each other's links.
  std::vector<uint64_t> list_confirmed_cluster_ids() const;

 private:
  bool is_confirmed(const internal::Topology& topology, Duration max_disconnection_age) const;
  std::vector<NodeId> list_witnesses(const internal::Topology& topology,
                                     const internal::Placement& placement) const;
  bool has_announced(NodeId node, uint64_t cluster_id, Duration max_disconnection_age) const;

  const EventLoop& loop_;
  const NodeId local_node_;
  const uint64_t boot_id_;
  // Of the discovery period.
  MonotonicTime start_time_;
  // Of connected peers. Zero for one without a topology.
  std::map<NodeId, uint64_t> cluster_ids_;
  // By peer and cluster id.
  std::map<std::pair<NodeId, uint64_t>, MonotonicTime> disconnection_times_;
  std::map<uint64_t, internal::Topology> topologies_by_cluster_id_;
};

}  // namespace subspace
