#pragma once

#include <array>
#include <atomic>
#include <condition_variable>
#include <ctime>
#include <deque>
#include <mutex>
#include <thread>

#include "common/callback.h"

namespace subspace {

enum class JobPriority : uint8_t { kHigh, kLow };

// Threads that receive no signals, and start the jobs of each priority in submission order. Jobs
// of low priority wait for all others, and leave them one thread if there are several. The
// destructor finishes the queue.
class ThreadPool {
 public:
  // `name` has at most 15 characters. Each thread first calls `initialize_thread`.
  explicit ThreadPool(
      const char* name, size_t thread_count = 1, void (*initialize_thread)() = [] {});
  ~ThreadPool();

  void submit(Task job, JobPriority priority = JobPriority::kHigh);
  // It changes with each job, and with each sync and each 10 ms of CPU time of the oldest running
  // one. So it stands still only while the threads are idle, or that job is blocked.
  uint64_t get_progress() const;

 private:
  struct Worker {
    std::thread thread;
    clockid_t cpu_clock{};
    std::atomic<uint64_t> sync_count = 0;
    // Zero while it is idle.
    uint64_t job_number = 0;
  };

  void run_jobs(Worker& worker);
  bool can_start_job() const;

  const size_t max_low_priority_count_;
  mutable std::mutex mutex_;
  std::condition_variable has_job_;
  // By JobPriority.
  std::array<std::deque<Task>, 2> jobs_;
  size_t running_low_priority_count_ = 0;
  uint64_t started_count_ = 0;
  bool is_stopping_ = false;
  std::deque<Worker> workers_;
};

}  // namespace subspace
