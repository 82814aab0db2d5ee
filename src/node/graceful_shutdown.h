#pragma once

#include <vector>

#include "common/timer.h"
#include "node/node_context.h"
#include "replication/replica_host.h"

namespace subspace {

// Transfers the leaderships that a node holds at construction, and then checkpoints its replicas.
class GracefulShutdown {
 public:
  GracefulShutdown(NodeContext& node, ReplicaHost& replicas, Task on_done);

 private:
  void advance_transfers();
  bool start_transfer(const GroupStatus& group);

  NodeContext& node_;
  ReplicaHost& replicas_;
  Task on_done_;
  const MonotonicTime deadline_;
  // As they were when their transfers started.
  std::vector<GroupStatus> led_groups_;
  Timer timer_;
};

}  // namespace subspace
