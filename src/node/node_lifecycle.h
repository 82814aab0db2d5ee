#pragma once

#include "common/callback.h"
#include "common/ids.h"
#include "common/status.h"

namespace subspace {

namespace internal {
class Topology;
}

// The order matters: a node is a member from kUnconfirmed to kStopping.
enum class NodePhase {
  // It has no topology, and no peer offers one.
  kEmpty,
  // It has no topology, and awaits the confirmation of an offer.
  kJoining,
  // Its topology does not list it: it has yet to be added, or was removed. An ephemeral gateway
  // asks to be listed.
  kUnlisted,
  // It is the only data node on a disk of an earlier release, which may be from before the cluster
  // grew. It awaits a later topology, or a restart with is_sole_data_node.
  kUnconfirmed,
  kServing,
  kDraining,
  kStopping,
  // Another process has taken the node id. This phase is final.
  kReplaced,
};

// Decides what one process may do under its node id. It does no I/O: the topology store, the
// process registry, the disk watchdog and the shutdown report events, and all others ask it.
class NodeLifecycle {
 public:
  // `on_link_permission` gets each new result of check_may_link().
  NodeLifecycle(NodeId id, bool is_sole_data_node, Callback<void(Status)> on_link_permission);

  NodePhase get_phase() const { return phase_; }

  // `wait_reason` is OK if no peer offers a topology. Only before on_topology().
  void on_offers_changed(Status wait_reason);
  // The node's services exist if `topology` lists it.
  void on_topology(const internal::Topology& topology);
  void on_stop_requested();
  void on_replaced(Status reason);
  // A hung disk suspends the node in any phase, until `stall` is OK again.
  void on_disk_stall_changed(Status stall);

  // Each fails with the reason, and each implies the one before.
  Status check_may_link() const;
  // It answers for its cluster.
  Status check_membership() const;
  // Its replicas may pass the restart rule without an answer from another one.
  Status check_trusts_disk() const;
  Status check_accepts_players() const;

  // Whether an ephemeral gateway should ask to join now.
  bool may_request_listing() const { return phase_ == NodePhase::kUnlisted && !is_stop_requested_; }

 private:
  NodePhase select_phase(const internal::Topology& topology) const;
  void enter_phase(NodePhase phase);
  Status describe_phase() const;

  const NodeId id_;
  const bool is_sole_data_node_;
  Callback<void(Status)> on_link_permission_;
  NodePhase phase_ = NodePhase::kEmpty;
  bool is_stop_requested_ = false;
  // Of kJoining or kReplaced.
  Status phase_reason_;
  Status disk_stall_;
};

}  // namespace subspace
