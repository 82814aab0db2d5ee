#pragma once

#include "cluster/cluster_clock.h"
#include "common/deadline_table.h"
#include "common/timer.h"
#include "view/signal.h"

namespace subspace {

// Wakes the viewers of a gateway, in slices so that acknowledgements pass a burst of them. Nearly
// every frame changes its viewer's wake time, so the times are in a table that each tick scans.
class WakeQueue {
 public:
  static constexpr ClusterTime kNever{kEndOfTime.value};

  // The wake time of one viewer.
  class Alarm {
   public:
    Alarm(WakeQueue& queue, Task on_wake);
    Alarm(const Alarm&) = delete;
    Alarm& operator=(const Alarm&) = delete;
    ~Alarm();

    // Replaces the previous time. The wake-up is up to a tick late.
    void set_time(ClusterTime time);
    // An alarm that is already queued keeps its position.
    void wake_now() { queue_.enqueue_waiter(waiter_); }

   private:
    friend class WakeQueue;

    WakeQueue& queue_;
    const uint32_t index_;
    // A copy of the entry in `alarms_`.
    ClusterTime time_ = kNever;
    Waiter waiter_;
  };

  WakeQueue(EventLoop& loop, const ClusterClock& clock);

 private:
  void enqueue_waiter(Waiter& waiter);
  void schedule_tick(ClusterTime time);
  void run_tick();
  void request_slice();
  void run_slice();

  EventLoop& loop_;
  const ClusterClock& clock_;

  DeadlineTable<Alarm, ClusterTime> alarms_{kNever};
  ClusterTime last_tick_time_;
  ClusterTime next_tick_time_ = kNever;
  Signal due_waiters_;
  MonotonicTime slice_requested_at_;
  Timer tick_timer_;
  Timer slice_timer_;
};

}  // namespace subspace
