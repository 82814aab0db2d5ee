#pragma once

#include "common/task_scope.h"
#include "common/timer.h"
#include "node/node_context.h"

namespace subspace {

// Closes all peer links while the disk hangs. Such a node stores no topology, entry or incarnation,
// so it would answer from outdated state and block restarts and moves. Peers, clients and commands
// all handle a node that is cut off.
class DiskWatchdog {
 public:
  explicit DiskWatchdog(NodeContext& node);

 private:
  void check_probe();

  NodeContext& node_;
  // Since the pending probe was queued; zero if there is none. A paused process counts no ticks.
  int probe_tick_count_ = 0;
  Timer timer_;
  TaskScope scope_;
};

}  // namespace subspace
