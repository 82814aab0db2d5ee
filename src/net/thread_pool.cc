#include "net/thread_pool.h"

#include <pthread.h>

#include <algorithm>

#include "common/check.h"
#include "common/thread_progress.h"
#include "common/time.h"
#include "net/signal_block.h"

namespace subspace {

ThreadPool::ThreadPool(const char* name, size_t thread_count, void (*initialize_thread)())
    : max_low_priority_count_(std::max<size_t>(thread_count, 2) - 1), workers_(thread_count) {
  SUBSPACE_CHECK(thread_count > 0);
  const SignalBlock block;
  for (Worker& worker : workers_) {
    worker.thread = std::thread([this, &worker, initialize_thread] {
      initialize_thread();
      run_jobs(worker);
    });
    pthread_setname_np(worker.thread.native_handle(), name);
    SUBSPACE_CHECK(pthread_getcpuclockid(worker.thread.native_handle(), &worker.cpu_clock) == 0);
  }
}

ThreadPool::~ThreadPool() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  has_job_.notify_all();
  for (Worker& worker : workers_) worker.thread.join();
}

void ThreadPool::submit(Task job, JobPriority priority) {
  {
    const std::scoped_lock lock(mutex_);
    jobs_[static_cast<size_t>(priority)].push_back(std::move(job));
    if (!can_start_job()) return;
  }
  has_job_.notify_one();
}

uint64_t ThreadPool::get_progress() const {
  const std::scoped_lock lock(mutex_);
  // Zero wraps around, so an idle worker comes last.
  const Worker& oldest = *std::ranges::min_element(
      workers_, {}, [](const Worker& worker) { return worker.job_number - 1; });
  if (oldest.job_number == 0) return (started_count_ << 32) + UINT32_MAX;
  timespec cpu_time{};
  clock_gettime(oldest.cpu_clock, &cpu_time);
  return (oldest.job_number << 32) + oldest.sync_count +
         (cpu_time.tv_sec * 1s + cpu_time.tv_nsec * 1ns) / 10ms;
}

bool ThreadPool::can_start_job() const {
  const auto& [high_priority_jobs, low_priority_jobs] = jobs_;
  return !high_priority_jobs.empty() ||
         (!low_priority_jobs.empty() && running_low_priority_count_ < max_low_priority_count_);
}

void ThreadPool::run_jobs(Worker& worker) {
  thread_progress_counter = &worker.sync_count;
  std::unique_lock lock(mutex_);
  while (true) {
    has_job_.wait(lock, [this] { return can_start_job() || is_stopping_; });
    // Any job that is left waits for a thread that is still running.
    if (!can_start_job()) return;
    const size_t is_low_priority = jobs_[0].empty() ? 1 : 0;
    Task job = std::move(jobs_[is_low_priority].front());
    jobs_[is_low_priority].pop_front();
    running_low_priority_count_ += is_low_priority;
    worker.job_number = ++started_count_;
    if (can_start_job()) has_job_.notify_one();
    lock.unlock();
    std::exchange(job, nullptr)();
    lock.lock();
    worker.job_number = 0;
    running_low_priority_count_ -= is_low_priority;
  }
}

}  // namespace subspace
