#include "support/simulated_event_loop.h"

#include <algorithm>
#include <utility>

namespace subspace {
namespace {

constexpr int64_t kMillion = 1'000'000;
// Keeps the expiry time of a Duration::max() timer in range.
constexpr Duration kMaxTimerDelay = std::chrono::years(100);

}  // namespace

SimulatedEventLoop::SimulatedEventLoop(Scheduler& scheduler, const SimulatedLoopOptions& options)
    : scheduler_(scheduler),
      options_(options),
      random_(scheduler.get_random().generate_bits()),
      clock_origin_(random_.generate_duration({1s, 1000h})),
      clock_rate_ppm_(kMillion - options.max_clock_drift_ppm +
                      random_.generate_below(2 * options.max_clock_drift_ppm + 1)),
      events_(scheduler) {}

MonotonicTime SimulatedEventLoop::get_time() const {
  const __int128_t true_time = scheduler_.get_time().count();
  return clock_origin_ + Duration(static_cast<int64_t>(true_time * clock_rate_ppm_ / kMillion));
}

void SimulatedEventLoop::step_clock(Duration step) {
  scheduler_.count_fault("clock_stepped");
  clock_origin_ += step;
}

TimerId SimulatedEventLoop::start_timer(Duration delay, Task task) {
  const __int128_t local_delay = std::clamp(delay, kMinTimerDelay, kMaxTimerDelay).count();
  // Rounded up, so that a timer never fires early by the local clock.
  const auto true_delay = (local_delay * kMillion + clock_rate_ppm_ - 1) / clock_rate_ppm_;
  return events_.schedule(Duration(static_cast<int64_t>(true_delay)), std::move(task));
}

void SimulatedEventLoop::run_in_background(BackgroundQueue queue, Task work, Task on_done) {
  JobQueue& job_queue = job_queues_.at(static_cast<size_t>(queue));
  job_queue.jobs.push_back({std::move(work), std::move(on_done)});
  if (job_queue.jobs.size() == 1) schedule_first_job(job_queue);
}

void SimulatedEventLoop::discard_tasks() {
  crash();
  for (JobQueue& queue : job_queues_) std::list<BackgroundJob>().swap(queue.jobs);
  events_.discard_tasks();
}

Duration SimulatedEventLoop::generate_background_latency() {
  return random_.generate_duration(is_disk_slow_ ? options_.slow_disk_latency
                                                 : options_.background_latency);
}

void SimulatedEventLoop::schedule_first_job(JobQueue& queue) {
  events_.schedule(generate_background_latency(), [this, &queue] { run_first_job(queue); });
}

void SimulatedEventLoop::run_first_job(JobQueue& queue) {
  BackgroundJob& job = queue.jobs.front();
  job.work();
  // As with a real thread, the next job may run before this job's `on_done`.
  const Duration now = scheduler_.get_time();
  queue.last_completion_time =
      std::max(queue.last_completion_time, now + generate_background_latency());
  if (job.on_done) events_.schedule(queue.last_completion_time - now, std::move(job.on_done));
  queue.jobs.pop_front();
  if (!queue.jobs.empty()) schedule_first_job(queue);
}

}  // namespace subspace
