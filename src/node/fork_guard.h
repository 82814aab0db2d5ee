#pragma once

#include "node/node_context.h"

namespace subspace {

// Guards against a disk from the time when this node was the cluster's only data node. Such a disk
// names no peer, so the node waits for peers to dial it, and records its start before it goes on
// alone. It stops for good if a peer later shows that this start has forked the history.
class ForkGuard {
 public:
  explicit ForkGuard(NodeContext& node);

  // Fails if an earlier process has found a fork. Blocks.
  Status check_disk() const;
  // See ReplicaHostDependencies::may_recover_alone.
  bool may_recover_alone();

 private:
  void stop_node(const SoleStart& start, NodeId peer);

  NodeContext& node_;
  const MonotonicTime start_time_;
  bool has_logged_wait_ = false;
};

}  // namespace subspace
