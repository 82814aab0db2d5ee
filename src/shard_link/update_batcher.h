#pragma once

#include "cluster/cluster_clock.h"
#include "common/timer.h"

namespace subspace {

// Times the updates that a gateway-only node forwards. A leader proposes only at multiples of the
// round interval in cluster time, so all updates of one interval leave together, just before its
// end. Meanwhile the loop wakes only at fixed ticks. See journal/decisions/gateway-layout.md.
class UpdateBatcher {
 public:
  UpdateBatcher(EventLoop& loop, const ClusterClock& clock, Duration round_interval,
                Task send_batch);

  // Returns false if updates have been rare, so that this one should be sent at once.
  bool try_defer_update();

 private:
  void finish_batch();
  void start_batch();

  EventLoop& loop_;
  const ClusterClock& clock_;
  const Duration round_interval_;
  Task send_batch_;
  int empty_batch_count_ = 0;
  Timer timer_;
};

}  // namespace subspace
