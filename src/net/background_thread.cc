#include "net/background_thread.h"

#include <pthread.h>

#include <csignal>

namespace subspace {

BackgroundThread::BackgroundThread(const char* name) {
  sigset_t all_signals;
  sigset_t previous_mask;
  sigfillset(&all_signals);
  // A blocked fault signal would bypass crash handlers and sanitizers.
  for (const int fault : {SIGSEGV, SIGBUS, SIGFPE, SIGILL}) sigdelset(&all_signals, fault);
  pthread_sigmask(SIG_BLOCK, &all_signals, &previous_mask);
  thread_ = std::thread([this] {
    while (Task task = wait_for_task()) {
      task();
      ++finished_count_;
    }
  });
  pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);
  pthread_setname_np(thread_.native_handle(), name);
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

Task BackgroundThread::wait_for_task() {
  std::unique_lock lock(mutex_);
  has_task_.wait(lock, [this] { return !tasks_.empty(); });
  Task task = std::move(tasks_.front());
  tasks_.pop_front();
  return task;
}

}  // namespace subspace
