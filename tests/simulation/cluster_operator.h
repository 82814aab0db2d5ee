#pragma once

#include "simulation/node_supervisor.h"

namespace subspace {

// Changes the cluster's membership while faults run: adds, drains and removes nodes, and replaces
// a machine that is lost for good.
class ClusterOperator {
 public:
  ClusterOperator(RunContext& context, NodeSupervisor& supervisor)
      : context_(context), supervisor_(supervisor), random_(context.get_random()) {}

  void start_changes();
  // Changes that have begun are still completed.
  void stop_changes();
  // OK once no move is due and every group has all its replicas.
  Status check_balance();

 private:
  void run_step();
  void begin_change(const internal::Topology& topology);
  void complete_changes(const internal::Topology& topology);
  void lose_machine(NodeId node);
  // Starts the lost machine with its old disk, as an operator might by mistake.
  void restart_fenced_node();
  // Any request may be refused or lost.
  void send_request(const internal::ControlRequest& request);

  RunContext& context_;
  NodeSupervisor& supervisor_;
  SeededRandom& random_;
  bool is_active_ = false;
  size_t added_node_count_ = 0;
  std::optional<NodeId> lost_node_;
};

}  // namespace subspace
