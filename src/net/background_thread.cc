#include "net/background_thread.h"

#include <pthread.h>

#include <csignal>

#include "common/check.h"
#include "common/thread_progress.h"
#include "common/time.h"

namespace subspace {

BackgroundThread::BackgroundThread(const char* name) {
  sigset_t all_signals;
  sigset_t previous_mask;
  sigfillset(&all_signals);
  // A blocked fault signal would bypass crash handlers and sanitizers.
  for (const int fault : {SIGSEGV, SIGBUS, SIGFPE, SIGILL}) sigdelset(&all_signals, fault);
  pthread_sigmask(SIG_BLOCK, &all_signals, &previous_mask);
  thread_ = std::thread([this] {
    thread_progress_counter = &finished_count_;
    while (Task task = wait_for_task()) {
      task();
      ++finished_count_;
    }
  });
  pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);
  pthread_setname_np(thread_.native_handle(), name);
  SUBSPACE_CHECK(pthread_getcpuclockid(thread_.native_handle(), &cpu_clock_) == 0);
}

BackgroundThread::~BackgroundThread() {
  submit(nullptr);
  thread_.join();
}

void BackgroundThread::submit(Task task) {
  {
    const std::scoped_lock lock(mutex_);
    tasks_.push_back(std::move(task));
  }
  has_task_.notify_one();
}

uint64_t BackgroundThread::get_finished_count() const {
  timespec cpu_time{};
  clock_gettime(cpu_clock_, &cpu_time);
  return finished_count_ + (cpu_time.tv_sec * 1s + cpu_time.tv_nsec * 1ns) / 10ms;
}

Task BackgroundThread::wait_for_task() {
  std::unique_lock lock(mutex_);
  has_task_.wait(lock, [this] { return !tasks_.empty(); });
  Task task = std::move(tasks_.front());
  tasks_.pop_front();
  return task;
}

}  // namespace subspace
