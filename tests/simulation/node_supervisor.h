#pragma once

#include <map>
#include <optional>

#include "simulation/run_context.h"

namespace subspace {

// The process manager of the simulated machines. It restarts every node that is
// down, and keeps disk losses within what the restart rule tolerates: one node at a time, until
// that node has caught up.
class NodeSupervisor {
 public:
  explicit NodeSupervisor(RunContext& context);

  // Nodes that are down restart after a random delay of up to `max_downtime`.
  void set_max_downtime(Duration max_downtime);

  // The node whose disk may be lost now: `preferred_node`, unless another has not recovered yet.
  NodeId choose_disk_loss_target(NodeId preferred_node) const;
  // The disk of `node` has become empty or old.
  void record_disk_loss(NodeId node);
  // Corruption can stay undetected, so the node counts as unrecovered until its disk is replaced.
  void record_corruption(NodeId node);
  bool is_corrupt(NodeId node) const { return is_corrupt_ && unrecovered_node_ == node; }

  // The node is never restarted again.
  void retire_node(NodeId node);

  // The highest version that any node has been seen to hold.
  const internal::Topology& get_newest_topology() const { return newest_topology_; }

 private:
  void poll_nodes();
  void restart_node(NodeId node);
  void check_recovery();

  RunContext& context_;
  internal::Topology newest_topology_;
  Duration max_downtime_{};
  std::map<NodeId, Duration> restart_times_;
  std::optional<NodeId> unrecovered_node_;
  bool is_corrupt_ = false;
  std::set<NodeId> replaced_corrupt_nodes_;
  // Distinguishes the checkpoint that ends the newest disk loss from those of earlier ones.
  uint64_t disk_loss_count_ = 0;
};

}  // namespace subspace
