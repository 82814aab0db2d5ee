#pragma once

#include "support/event_group.h"
#include "support/scheduler.h"

namespace subspace {

// The core on which the tasks of one EventGroup run. A task still executes in one instant of the
// scheduler's time, so the time that it consumes puts its process ahead of the scheduler. No other
// task of the group starts until the scheduler has caught up.
class SimulatedCpu {
 public:
  SimulatedCpu(Scheduler& scheduler, EventGroup& tasks)
      : scheduler_(scheduler), tasks_(tasks), wakeups_(scheduler) {}

  // Does nothing unless a task of the group is running.
  void consume_time(Duration duration);

  // How far the process is ahead of the scheduler.
  Duration get_lead() const;
  Duration get_busy_time() const { return busy_time_; }

 private:
  void unblock_when_idle();

  Scheduler& scheduler_;
  EventGroup& tasks_;
  Duration idle_time_{};  // the scheduler's time at which the last task ends
  Duration busy_time_{};
  EventGroup wakeups_;
};

}  // namespace subspace
