#include "support/simulated_event_loop.h"

#include <algorithm>
#include <utility>

namespace subspace {
namespace {

constexpr int64_t kMillion = 1'000'000;
constexpr Duration kQuotaPeriod = 100ms;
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

SimulatedEventLoop& SimulatedEventLoop::add_sibling() {
  SimulatedEventLoop& sibling = siblings_.emplace_back(scheduler_, options_);
  sibling.main_loop_ = this;
  sibling.clock_rate_ppm_ = clock_rate_ppm_;
  return sibling;
}

std::vector<SimulatedEventLoop*> SimulatedEventLoop::list_loops() {
  std::vector loops{this};
  for (SimulatedEventLoop& sibling : siblings_) loops.push_back(&sibling);
  return loops;
}

Duration SimulatedEventLoop::get_output_delay() const {
  for (const SimulatedEventLoop& sibling : main_loop_->siblings_) {
    if (sibling.events_.is_task_running()) return sibling.cpu_.get_lead();
  }
  return main_loop_->cpu_.get_lead();
}

void SimulatedEventLoop::pause() {
  for (SimulatedEventLoop* loop : list_loops()) loop->events_.pause();
}

void SimulatedEventLoop::resume() {
  for (SimulatedEventLoop* loop : list_loops()) loop->events_.resume();
}

void SimulatedEventLoop::crash() {
  for (SimulatedEventLoop* loop : list_loops()) loop->events_.stop();
}

MonotonicTime SimulatedEventLoop::get_time() const {
  cpu_.consume_time(operation_cost_);
  const __int128_t true_time = get_true_time().time_since_epoch().count();
  return main_loop_->clock_origin_ +
         Duration(static_cast<int64_t>(true_time * clock_rate_ppm_ / kMillion));
}

void SimulatedEventLoop::step_clock(Duration step) {
  scheduler_.count_fault("clock_stepped");
  clock_origin_ += step;
}

void SimulatedEventLoop::set_cpu_quota(double share) {
  for (SimulatedEventLoop* loop : list_loops()) {
    loop->throttled_time_ = std::chrono::round<Duration>((1 - share) * kQuotaPeriod);
    loop->events_.cancel(loop->quota_event_);
    if (share < 1)
      loop->quota_event_ = loop->events_.schedule(0ns, [loop] { loop->start_quota_period(); });
  }
}

void SimulatedEventLoop::start_quota_period() {
  quota_event_ = events_.schedule(kQuotaPeriod, [this] { start_quota_period(); });
  cpu_.consume_time(throttled_time_);
  total_throttled_time_ += throttled_time_;
}

void SimulatedEventLoop::post(Task task) { schedule_task(0ns, std::move(task)); }

void SimulatedEventLoop::submit(Task task) {
  const Duration now = scheduler_.get_time();
  const Duration latency = get_output_delay() + random_.generate_duration(options_.wakeup_latency);
  last_submission_time_ = std::max(last_submission_time_, now + latency);
  events_.schedule(last_submission_time_ - now, std::move(task));
}

TimerId SimulatedEventLoop::start_timer(Duration delay, Task task) {
  return schedule_task(convert_to_true_delay(delay), std::move(task));
}

TimerId SimulatedEventLoop::start_class_timer(SchedulingClass scheduling_class, Duration delay,
                                              Task task) {
  cpu_.consume_time(operation_cost_);
  const auto [class_delay, end_time] = class_delays_.at(static_cast<size_t>(scheduling_class));
  const MonotonicTime deadline = get_true_time() + convert_to_true_delay(delay);
  const TimerId timer = classes_.add_timer(
      scheduling_class, std::clamp<MonotonicTime>(end_time, deadline, deadline + class_delay),
      std::move(task));
  schedule_quantum();
  return timer;
}

void SimulatedEventLoop::cancel_timer(TimerId timer) {
  ClassScheduler::is_class_timer(timer) ? classes_.cancel_timer(timer) : events_.cancel(timer);
}

void SimulatedEventLoop::run_in_background(BackgroundQueue queue, Task work, Task on_done) {
  JobQueue& job_queue = main_loop_->job_queues_.at(static_cast<size_t>(queue));
  job_queue.jobs.push_back({std::move(work), std::move(on_done), this});
  if (job_queue.jobs.size() == 1) main_loop_->schedule_first_job(job_queue);
}

void SimulatedEventLoop::discard_tasks() {
  crash();
  for (JobQueue& queue : job_queues_) std::list<BackgroundJob>().swap(queue.jobs);
  for (SimulatedEventLoop& sibling : siblings_) sibling.discard_tasks();
  // A task may own an object whose destructor starts a timer.
  do {
    classes_.discard_tasks();
    events_.discard_tasks();
  } while (classes_.find_next_deadline());
}

// Rounded up, so that a timer never fires early by the local clock.
Duration SimulatedEventLoop::convert_to_true_delay(Duration local_delay) const {
  const __int128_t delay_ns = std::clamp(local_delay, kMinTimerDelay, kMaxTimerDelay).count();
  return Duration(
      static_cast<int64_t>((delay_ns * kMillion + clock_rate_ppm_ - 1) / clock_rate_ppm_));
}

TimerId SimulatedEventLoop::schedule_task(Duration true_delay, Task task) {
  cpu_.consume_time(operation_cost_);
  return events_.schedule(cpu_.get_lead() + true_delay, std::move(task));
}

// The quantum follows the urgent tasks that have become due by the end of the running task.
void SimulatedEventLoop::schedule_quantum() {
  const std::optional<MonotonicTime> deadline = classes_.find_next_deadline();
  if (!deadline || (quantum_deadline_ && *quantum_deadline_ <= *deadline)) return;
  quantum_deadline_ = deadline;
  events_.cancel(quantum_event_);
  const Duration start_time = std::max(*deadline + 1ns, get_true_time()).time_since_epoch();
  quantum_event_ = events_.schedule(start_time - scheduler_.get_time(), [this] { run_quantum(); });
}

void SimulatedEventLoop::run_quantum() {
  classes_.run_quantum(get_true_time(), get_busy_time() - busy_time_after_quantum_,
                       [this](Task& task) {
                         if (!has_crashed()) task();
                         return get_true_time();
                       });
  busy_time_after_quantum_ = get_busy_time();
  quantum_deadline_.reset();
  schedule_quantum();
}

Duration SimulatedEventLoop::generate_background_latency() {
  return random_.generate_duration(is_disk_slow_ ? options_.slow_disk_latency
                                                 : options_.background_latency);
}

void SimulatedEventLoop::schedule_first_job(JobQueue& queue) {
  events_.schedule(generate_background_latency(), [this, &queue] { run_first_job(queue); });
}

void SimulatedEventLoop::run_first_job(JobQueue& queue) {
  if (queue.is_hung) return;
  ++queue.finished_job_count;
  const bool has_workers = &queue == &job_queues_[static_cast<size_t>(BackgroundQueue::kRead)] ||
                           &queue == &job_queues_[static_cast<size_t>(BackgroundQueue::kBulkRead)];
  // A second worker overtakes the first.
  if (has_workers && queue.jobs.size() > 1 && random_.generate_bool(0.3))
    queue.jobs.splice(queue.jobs.begin(), queue.jobs, std::next(queue.jobs.begin()));
  BackgroundJob& job = queue.jobs.front();
  job.work();
  // As with a real thread, the next job may run before this job's `on_done`.
  const Duration now = scheduler_.get_time();
  queue.last_completion_time =
      std::max(queue.last_completion_time, now + generate_background_latency());
  if (job.on_done)
    job.caller->events_.schedule(queue.last_completion_time - now, std::move(job.on_done));
  queue.jobs.pop_front();
  if (!queue.jobs.empty()) schedule_first_job(queue);
}

}  // namespace subspace
