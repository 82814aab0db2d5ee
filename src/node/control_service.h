#pragma once

#include "metadata/control_channel.h"

namespace subspace {

class Node;

// Serves cluster operations from any member. Status and recovery ask the nodes directly, so they
// work without the metadata group; membership changes go to its leader.
class ControlService {
 public:
  explicit ControlService(Node& node);

  // A request that fails with kUnavailable may have taken effect, and is safe to repeat. `on_done`
  // may run before this returns, and never runs after the node is destroyed.
  void execute_request(const internal::ControlRequest& request, ControlCallback on_done);

  internal::NodeReport make_report() const;
  ControlChannel& get_channel() { return channel_; }

 private:
  void execute_locally(const internal::ControlRequest& request, ControlCallback on_done);
  void collect_status(ControlCallback on_done);
  void recover_cluster(const internal::RecoverCluster& request, ControlCallback on_done);
  void fence_nodes(const internal::RecoverCluster& request, ControlCallback on_done);
  void request_replica_recovery(const internal::RecoverCluster& request,
                                const ControlResults& fence_results, ControlCallback on_done);

  Node& node_;
  const MonotonicTime start_time_;
  ControlChannel channel_;
};

}  // namespace subspace
