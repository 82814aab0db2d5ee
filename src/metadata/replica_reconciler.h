#pragma once

#include <map>
#include <set>

#include "cluster/peer_router.h"
#include "cluster/topology_store.h"
#include "common/timer.h"
#include "replication/replica_host.h"

namespace subspace {

// Makes one node's replicas match the topology: creates and removes them, and changes the members
// of the groups that the node leads.
class ReplicaReconciler {
 public:
  // `topology` is the TopologyStore's current one. If `is_bootstrap_member`, the replicas that it
  // places on the node now are exempt from the restart rule.
  ReplicaReconciler(EventLoop& loop, const PeerNetwork& peers, const PeerRouter& router,
                    const internal::Topology& topology, ReplicaHost& replicas,
                    bool is_bootstrap_member);

  void on_topology_changed();
  // Lets the replicas that wait only for `lost_nodes` go on, and returns their number. Those nodes
  // must be fenced on this node's disk.
  uint32_t recover_replicas(const NodeIdList& lost_nodes);

  // This node leads `group`, whose committed members are those of the current topology.
  bool has_converged(ShardId group) const { return converged_groups_.contains(group); }

 private:
  void reconfigure_groups();
  void prepare_restarts();
  void recover_without_fenced_nodes();
  std::vector<NodeId> make_member_hint(const internal::Placement& placement) const;
  std::vector<NodeId> choose_voters(ShardId group) const;

  EventLoop& loop_;
  const PeerNetwork& peers_;
  const PeerRouter& router_;
  const NodeId local_node_;
  const internal::Topology& topology_;
  ReplicaHost& replicas_;
  std::set<ShardId> converged_groups_;
  // For each fenced node, the time from which no replica waits for it.
  std::map<uint32_t, MonotonicTime> exclusion_times_;
  Timer timer_;
};

}  // namespace subspace
