#pragma once

#include <set>

#include "cluster/topology_store.h"
#include "common/timer.h"
#include "replication/replica_host.h"

namespace subspace {

// Makes one node's replicas match the topology: creates and removes them, and changes the members
// of the groups that the node leads.
class ReplicaReconciler {
 public:
  // `topology` is the TopologyStore's current one. If `is_founder`, the replicas that it places on
  // the node now are exempt from the restart rule.
  ReplicaReconciler(EventLoop& loop, NodeId local_node, const internal::Topology& topology,
                    ReplicaHost& replicas, bool is_founder);

  void on_topology_changed();

  // This node leads `group`, whose committed members are those of the current topology.
  bool has_converged(ShardId group) const { return converged_groups_.contains(group); }

 private:
  void reconfigure_groups();

  const NodeId local_node_;
  const internal::Topology& topology_;
  ReplicaHost& replicas_;
  std::set<ShardId> converged_groups_;
  Timer timer_;
};

}  // namespace subspace
