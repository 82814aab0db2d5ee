#pragma once

#include "common/timer.h"
#include "node/node_context.h"
#include "replication/replica_host.h"

namespace subspace {

// Transfers a node's leaderships, and then checkpoints its replicas.
class GracefulShutdown {
 public:
  GracefulShutdown(NodeContext& node, ReplicaHost& replicas, Task on_done);

 private:
  void advance_transfers();
  void start_transfer(const GroupStatus& group);

  NodeContext& node_;
  ReplicaHost& replicas_;
  Task on_done_;
  const MonotonicTime deadline_;
  Timer timer_;
};

}  // namespace subspace
