#pragma once

#include <array>
#include <cstdint>
#include <list>
#include <optional>
#include <vector>

#include "common/class_scheduler.h"
#include "common/event_loop.h"
#include "support/event_group.h"
#include "support/scheduler.h"
#include "support/simulated_cpu.h"

namespace subspace {

struct SimulatedLoopOptions {
  // The clock's rate error is drawn once, from [-max_clock_drift_ppm, max_clock_drift_ppm].
  int64_t max_clock_drift_ppm = 0;
  // Passes once before background work runs, and once more before its `on_done`.
  DurationRange background_latency{20us, 300us};
  // From submit() until the task is ready.
  DurationRange wakeup_latency{5us, 100us};
  DurationRange slow_disk_latency{10ms, 250ms};
};

// An event loop and the background threads of one process. By default, tasks take no virtual time.
class SimulatedEventLoop final : public EventLoop {
 public:
  // A shorter delay is raised to this, so a chain of zero-delay timers cannot stop virtual time.
  static constexpr Duration kMinTimerDelay = 10us;

  explicit SimulatedEventLoop(Scheduler& scheduler, const SimulatedLoopOptions& options = {});
  ~SimulatedEventLoop() override { discard_tasks(); }

  // Creates another loop of the process, with a CPU of its own. It shares this loop's clock and
  // background queues, and is paused, resumed and crashed with it.
  SimulatedEventLoop& add_sibling();
  // This loop first.
  std::vector<SimulatedEventLoop*> list_loops();

  MonotonicTime get_time() const override;
  uint64_t generate_random() override { return random_.generate_bits(); }
  void post(Task task) override;
  void submit(Task task) override;
  TimerId start_timer(Duration delay, Task task) override;
  TimerId start_class_timer(SchedulingClass scheduling_class, Duration delay, Task task) override;
  void cancel_timer(TimerId timer) override;
  void run_in_background(BackgroundQueue queue, Task work, Task on_done) override;
  Duration get_busy_time() const override { return cpu_.get_busy_time(); }
  Duration get_cpu_time() const override { return get_busy_time() - total_throttled_time_; }
  Duration get_class_time(SchedulingClass scheduling_class) const override {
    return classes_.get_class_time(scheduling_class, get_busy_time());
  }

  // Each clock reading, posted task and timer then takes `cost` of the calling task's CPU time.
  void set_operation_cost(Duration cost) { operation_cost_ = cost; }
  // Each timer that is then started in `scheduling_class` expires `delay` late, but is not delayed
  // past `end_time` of the scheduler.
  void set_class_delay(SchedulingClass scheduling_class, Duration delay, Duration end_time) {
    class_delays_.at(static_cast<size_t>(scheduling_class)) = {delay, MonotonicTime(end_time)};
  }
  // Like a cgroup's quota for a busy process: all its loops run only for `share` of each 100 ms.
  void set_cpu_quota(double share);
  // Advances the clock within the running task, and delays all later tasks.
  void consume_cpu_time(Duration duration) { cpu_.consume_time(duration); }
  // The CPU time that the running task has consumed so far. Its output must be delayed by as much,
  // or the cluster time in a message would be ahead of every clock.
  Duration get_output_delay() const;

  // Like SIGSTOP and SIGCONT: the background queues stop too, and the clock does not.
  void pause();
  void resume();
  bool is_paused() const { return events_.is_paused(); }

  // No task starts after this. All methods remain safe to call, as destructors will.
  void crash();
  bool has_crashed() const { return events_.is_stopped(); }
  // Crashes and frees all pending tasks. Must not be called from a task of this loop.
  void discard_tasks();

  // Moves the clock forward. Pending timers keep their delay, so by this clock they fire late.
  void step_clock(Duration step);

  void set_disk_slow(bool is_slow) { is_disk_slow_ = is_slow; }
  // No further job of `queue` runs.
  void hang_queue(BackgroundQueue queue) {
    job_queues_.at(static_cast<size_t>(queue)).is_hung = true;
  }
  uint64_t get_finished_job_count(BackgroundQueue queue) const {
    return job_queues_.at(static_cast<size_t>(queue)).finished_job_count;
  }

 private:
  struct BackgroundJob {
    Task work;
    Task on_done;
    SimulatedEventLoop* caller;
  };
  struct JobQueue {
    std::list<BackgroundJob> jobs;  // the first one is scheduled
    Duration last_completion_time{0};
    uint64_t finished_job_count = 0;
    bool is_hung = false;
  };

  // The clock of `classes_`, which neither drifts nor steps.
  MonotonicTime get_true_time() const {
    return MonotonicTime(scheduler_.get_time() + cpu_.get_lead());
  }
  Duration convert_to_true_delay(Duration local_delay) const;
  TimerId schedule_task(Duration true_delay, Task task);
  void start_quota_period();
  void schedule_quantum();
  void run_quantum();
  Duration generate_background_latency();
  void schedule_first_job(JobQueue& queue);
  void run_first_job(JobQueue& queue);

  Scheduler& scheduler_;
  SimulatedLoopOptions options_;
  SeededRandom random_;
  MonotonicTime clock_origin_;
  int64_t clock_rate_ppm_;
  bool is_disk_slow_ = false;
  std::array<JobQueue, kBackgroundQueueCount> job_queues_;
  Duration operation_cost_{};
  Duration throttled_time_{};  // per period
  TimerId quota_event_;
  std::array<std::pair<Duration, MonotonicTime>, kSchedulingClassCount> class_delays_{};
  ClassScheduler classes_;
  TimerId quantum_event_;
  std::optional<MonotonicTime> quantum_deadline_;
  Duration busy_time_after_quantum_{};
  Duration total_throttled_time_{};
  Duration last_submission_time_{};
  SimulatedEventLoop* main_loop_ = this;
  std::list<SimulatedEventLoop> siblings_;
  EventGroup events_;
  mutable SimulatedCpu cpu_{scheduler_, events_};
};

}  // namespace subspace
