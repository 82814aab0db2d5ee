#pragma once

#include <vector>

#include "cluster/cluster_clock.h"
#include "common/timer.h"
#include "view/signal.h"

namespace subspace {

// Wakes the viewers of a gateway, in slices so that acknowledgements pass a burst of them. Nearly
// every frame changes its viewer's wake time, so the times are in an array that each tick scans:
// setting one is a single store, where a timer would cost two heap operations.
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
    size_t index_;
    // A copy of the entry in `times_`.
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
  // Parallel.
  std::vector<ClusterTime> times_;
  std::vector<Alarm*> alarms_;
  ClusterTime last_tick_time_;
  ClusterTime next_tick_time_ = kNever;
  Signal due_waiters_;
  MonotonicTime slice_requested_at_;
  Timer tick_timer_;
  Timer slice_timer_;
};

}  // namespace subspace
