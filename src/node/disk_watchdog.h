#pragma once

#include <array>

#include "common/timer.h"
#include "node/node_context.h"

namespace subspace {

// Closes all peer links while the disk hangs. Such a node cannot read or store anything,
// so it would answer from outdated state and block restarts and moves. Peers, clients and commands
// all handle a node that is cut off.
class DiskWatchdog {
 public:
  explicit DiskWatchdog(NodeContext& node);

 private:
  struct WatchedQueue {
    BackgroundQueue queue;
    const char* operation;
    Duration timeout;
    uint64_t finished_job_count = 0;
    // In timer ticks, of which a paused process has none.
    Duration stall_duration{};
  };

  void check_queues();

  NodeContext& node_;
  // On a healthy disk, a checkpoint may take seconds, and a maintenance job has no bound.
  std::array<WatchedQueue, 3> queues_{{{BackgroundQueue::kLog, "disk write", 5s},
                                       {BackgroundQueue::kRead, "disk read", 5s},
                                       {BackgroundQueue::kStore, "checkpoint", 60s}}};
  Timer timer_;
};

}  // namespace subspace
