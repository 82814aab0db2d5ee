#pragma once

#include <atomic>

#include "cluster/cluster_clock.h"
#include "common/task_scope.h"
#include "common/timer.h"

namespace subspace {

// Paces the main loop of a gateway-only node while its gateway loops send update batches. It then
// wakes twice in a round: to relay the batches, and to pass replies on before the gateway loops'
// next tick. On a data node, RoundScheduler does this.
class RelayPacer {
 public:
  RelayPacer(EventLoop& loop, const ClusterClock& clock, Duration round_interval);

  // Any thread may call it.
  void record_batch();

 private:
  void pace_round();

  EventLoop& loop_;
  const ClusterClock& clock_;
  const Duration round_interval_;
  // While it is positive, a call of pace_round() is pending.
  std::atomic<int> remaining_round_count_ = 0;
  Timer timer_;
  TaskScope scope_;
};

}  // namespace subspace
