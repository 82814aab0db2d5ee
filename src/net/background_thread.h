#pragma once

#include <atomic>
#include <condition_variable>
#include <ctime>
#include <deque>
#include <mutex>
#include <thread>

#include "common/callback.h"

namespace subspace {

// Runs tasks in submission order, and receives no signals. The destructor finishes the queue.
class BackgroundThread {
 public:
  // `name` has at most 15 characters.
  explicit BackgroundThread(const char* name);
  ~BackgroundThread();

  void submit(Task task);
  // Each sync and each 10 ms of CPU time count as a task too, so this stands still only while the
  // thread is idle or blocked.
  uint64_t get_finished_count() const;

 private:
  // Returns null once the thread should exit.
  Task wait_for_task();

  std::mutex mutex_;
  std::condition_variable has_task_;
  std::deque<Task> tasks_;
  std::atomic<uint64_t> finished_count_ = 0;
  std::thread thread_;
  clockid_t cpu_clock_{};
};

}  // namespace subspace
