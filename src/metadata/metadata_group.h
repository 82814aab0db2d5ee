#pragma once

#include "cluster/topology_store.h"
#include "replication/state_machine.h"

namespace subspace {

inline ShardId get_metadata_group_id(const internal::Topology& topology) {
  return ShardId(topology.settings().shard_count());
}

// A node's handle on the Raft group that decides the topology, whether or not it holds a replica.
// A command is a whole topology, and takes effect only if its version is the next one. Version 1
// comes from the cluster's initialization instead. It must outlive the ReplicaHost.
class MetadataGroup {
 public:
  explicit MetadataGroup(TopologyStore& topologies) : topologies_(topologies) {}

  StateMachineLoader make_loader();

  // The newest decided topology if this node leads and has no proposal in flight, or else null.
  const internal::Topology* find_proposal_base() const;
  bool is_leader() const;
  // May hold more than any decided topology, because fencing needs no quorum.
  const NodeIdList& get_fenced_nodes() const {
    return topologies_.find_topology()->fenced_node_ids();
  }

  // `topology` is an edited copy of find_proposal_base(). `on_done` gets kUnavailable if leadership
  // is lost first, in which case the proposal may still take effect.
  void propose_topology(internal::Topology topology, Callback<void(Status)> on_done);

 private:
  class TopologyStateMachine;

  void finish_proposal(const Status& status);

  TopologyStore& topologies_;
  TopologyStateMachine* state_machine_ = nullptr;
  Callback<void(Status)> on_proposal_done_;
};

}  // namespace subspace
