#pragma once

#include <map>
#include <set>
#include <string>

#include "cluster/topology_format.h"
#include "subspace/internal/peer.pb.h"

namespace subspace {

// Which cluster a node without a topology may join by itself. A leftover node of an earlier cluster
// has valid certificates and dials the same addresses, so peers cannot decide that.
struct JoinPolicy {
  bool allows_cluster(const internal::Topology& topology) const {
    return cluster_name.empty() ? joins_any_cluster : cluster_name == get_cluster_name(topology);
  }

  std::string cluster_name;
  // Applies if `cluster_name` is empty.
  bool joins_any_cluster = true;
};

// Collects the offers that peers make to a node without a topology. Its replicas may have been lost
// with its disk, so an offer counts only once most other replicas of one group have announced that
// cluster. Two empty nodes of three therefore never continue from the third disk by themselves.
// Fenced nodes and arriving replicas do not count.
class ClusterSelector {
 public:
  ClusterSelector(NodeId local_node, uint64_t boot_id)
      : local_node_(local_node), boot_id_(boot_id) {}

  const JoinPolicy& get_policy() const { return policy_; }
  void set_policy(JoinPolicy policy) { policy_ = std::move(policy); }

  // Returns the newest topology that was offered for the sender's cluster, or null.
  const internal::Topology* add_announcement(NodeId sender,
                                             const internal::TopologyAnnouncement& announcement);
  void remove_peer(NodeId peer) { cluster_ids_.erase(peer); }

  // Whether to adopt a result of add_announcement(). True at once if it names this process.
  bool is_selected(const internal::Topology& topology) const;
  // Why no offer of a connected peer is selected. OK if there is none.
  Status explain_wait() const;

 private:
  bool is_confirmed(const internal::Topology& topology) const;
  std::vector<NodeId> list_witnesses(const internal::Topology& topology,
                                     const internal::Placement& placement) const;
  bool has_announced(NodeId node, uint64_t cluster_id) const;
  Status explain_wait(const internal::Topology& topology) const;

  const NodeId local_node_;
  const uint64_t boot_id_;
  JoinPolicy policy_;
  // Of connected peers. Zero for one without a topology.
  std::map<NodeId, uint64_t> cluster_ids_;
  std::map<uint64_t, internal::Topology> topologies_by_cluster_id_;
};

}  // namespace subspace
