#pragma once

#include <array>
#include <cstdint>
#include <list>

#include "common/event_loop.h"
#include "support/event_group.h"
#include "support/scheduler.h"

namespace subspace {

struct SimulatedLoopOptions {
  // The clock's rate error is drawn once, from [-max_clock_drift_ppm, max_clock_drift_ppm].
  int64_t max_clock_drift_ppm = 0;
  // Passes once before background work runs, and once more before its `on_done`.
  DurationRange background_latency{20us, 300us};
  DurationRange slow_disk_latency{10ms, 250ms};
};

// The event loop and background threads of one process. Tasks take no virtual time.
class SimulatedEventLoop final : public EventLoop {
 public:
  // A shorter delay is raised to this, so a chain of zero-delay timers cannot stop virtual time.
  static constexpr Duration kMinTimerDelay = 10us;

  explicit SimulatedEventLoop(Scheduler& scheduler, const SimulatedLoopOptions& options = {});
  ~SimulatedEventLoop() override { discard_tasks(); }

  MonotonicTime get_time() const override;
  uint64_t generate_random() override { return random_.generate_bits(); }
  void post(Task task) override { events_.schedule(0ns, std::move(task)); }
  TimerId start_timer(Duration delay, Task task) override;
  void cancel_timer(TimerId timer) override { events_.cancel(timer); }
  void run_in_background(BackgroundQueue queue, Task work, Task on_done) override;

  // Like SIGSTOP and SIGCONT: the background queues stop too, and the clock does not.
  void pause() { events_.pause(); }
  void resume() { events_.resume(); }
  bool is_paused() const { return events_.is_paused(); }

  // No task starts after this. All methods remain safe to call, as destructors will.
  void crash() { events_.stop(); }
  bool has_crashed() const { return events_.is_stopped(); }
  // Crashes and frees all pending tasks. Must not be called from a task of this loop.
  void discard_tasks();

  // Moves the clock forward. Pending timers keep their delay, so by this clock they fire late.
  void step_clock(Duration step);

  void set_disk_slow(bool is_slow) { is_disk_slow_ = is_slow; }

 private:
  struct BackgroundJob {
    Task work;
    Task on_done;
  };
  struct JobQueue {
    std::list<BackgroundJob> jobs;  // the first one is scheduled
    Duration last_completion_time{0};
  };

  Duration generate_background_latency();
  void schedule_first_job(JobQueue& queue);
  void run_first_job(JobQueue& queue);

  Scheduler& scheduler_;
  SimulatedLoopOptions options_;
  SeededRandom random_;
  MonotonicTime clock_origin_;
  int64_t clock_rate_ppm_;
  bool is_disk_slow_ = false;
  std::array<JobQueue, static_cast<size_t>(BackgroundQueue::kMaintenance) + 1> job_queues_;
  EventGroup events_;
};

}  // namespace subspace
