#include "metadata/replica_reconciler.h"

#include <algorithm>

#include "cluster/placement.h"

namespace subspace {
namespace {

constexpr Duration kReconfigurationInterval = 100ms;

}  // namespace

ReplicaReconciler::ReplicaReconciler(EventLoop& loop, NodeId local_node,
                                     const internal::Topology& topology, ReplicaHost& replicas,
                                     bool is_founder)
    : local_node_(local_node),
      topology_(topology),
      replicas_(replicas),
      timer_(loop, [this] { reconfigure_groups(); }) {
  for (int index = 0; is_founder && index < topology_.placements_size(); ++index) {
    const std::vector<NodeId> voters = list_voters(topology_.placements(index));
    if (std::ranges::count(voters, local_node_) != 0) {
      replicas_.add_founding_group(ShardId(index), voters);
    }
  }
  on_topology_changed();
  timer_.start_periodic(kReconfigurationInterval);
}

void ReplicaReconciler::on_topology_changed() {
  converged_groups_.clear();
  for (int index = 0; index < topology_.placements_size(); ++index) {
    const std::vector<NodeId> holders = list_holders(topology_.placements(index));
    if (std::ranges::count(holders, local_node_) != 0) {
      replicas_.add_recovering_group(ShardId(index), holders);
    } else {
      replicas_.remove_group(ShardId(index));
    }
  }
}

void ReplicaReconciler::reconfigure_groups() {
  converged_groups_.clear();
  for (const ShardId group : replicas_.list_groups()) {
    if (group.value < topology_.placements_size() &&
        replicas_.reconfigure_group(group, list_voters(topology_.placements(group.value)))) {
      converged_groups_.insert(group);
    }
  }
}

}  // namespace subspace
