#pragma once

#include <boost/intrusive/list.hpp>

#include "cluster/cluster_clock.h"
#include "common/deadline_table.h"
#include "common/timer.h"
#include "view/cache/timeline.h"
#include "view/table/quality_controller.h"

namespace subspace {

// Wakes the viewers of a gateway, in slices so that acknowledgements pass a burst of them. Nearly
// every frame changes its viewer's wake time, so the times are in a table that is scanned.
class WakeQueue {
 public:
  class Sleeper {
   public:
    // As Viewer::prefetch_output(), for a batch of wake-ups.
    static constexpr int kWakePrefetchLevelCount = 4;
    virtual void prefetch_wake(int level) const = 0;
    virtual void on_wake() = 0;

   protected:
    ~Sleeper() = default;
  };

  // The wake time of one viewer. It is linked while it is due.
  class Alarm : public boost::intrusive::list_base_hook<
                    boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    Alarm(WakeQueue& queue, Sleeper& sleeper);
    Alarm(const Alarm&) = delete;
    Alarm& operator=(const Alarm&) = delete;
    ~Alarm();

    // Replaces the previous time. The wake-up is up to 8 ms late.
    void set_time(ClusterTime time, SchedulingClass scheduling_class);
    // An alarm that is already queued in that class keeps its position.
    void wake_now(SchedulingClass scheduling_class);
    // For a wake-up that has posted long work.
    void end_slice() { queue_.slice_end_time_ = MonotonicTime::min(); }

   private:
    friend class WakeQueue;

    void enqueue(SchedulingClass scheduling_class, MonotonicTime now);

    WakeQueue& queue_;
    Sleeper& sleeper_;
    // A copy of the entry in `alarms_`.
    ClusterTime time_ = kEndOfClusterTime;
    const uint32_t index_;
    SchedulingClass scheduling_class_ = SchedulingClass::kLanding;
    // While it is linked.
    SchedulingClass queued_class_ = SchedulingClass::kLanding;
    MonotonicTime queued_at_;
  };

  WakeQueue(EventLoop& loop, const ClusterClock& clock, QualityController& quality);

 private:
  // The alarms of one class that are due.
  struct RunQueue {
    RunQueue(WakeQueue& owner, SchedulingClass scheduling_class)
        : timer(owner.loop_, [this, &owner] { owner.run_slice(*this); }, scheduling_class) {}

    boost::intrusive::list<Alarm, boost::intrusive::constant_time_size<false>> alarms;
    Timer timer;
  };

  RunQueue& get_run_queue(SchedulingClass scheduling_class);
  void schedule_scan(ClusterTime time);
  void run_scan();
  // Returns how many of the first alarms it has covered.
  static int prefetch_sleepers(const RunQueue& queue);
  void run_slice(RunQueue& queue);

  EventLoop& loop_;
  const ClusterClock& clock_;
  QualityController& quality_;

  DeadlineTable<Alarm, ClusterTime> alarms_{kEndOfClusterTime};
  // Reused by each scan.
  std::vector<Alarm*> due_alarms_;
  ClusterTime last_scan_time_;
  ClusterTime next_scan_time_ = kEndOfClusterTime;
  MonotonicTime slice_end_time_;
  Timer scan_timer_;
  RunQueue landing_queue_{*this, SchedulingClass::kLanding};
  RunQueue near_queue_{*this, SchedulingClass::kNearUpdate};
  RunQueue far_queue_{*this, SchedulingClass::kFarUpdate};
};

}  // namespace subspace
