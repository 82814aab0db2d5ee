#pragma once

#include <sys/epoll.h>

#include <array>
#include <atomic>
#include <climits>
#include <cstdint>
#include <memory>
#include <mutex>
#include <random>
#include <span>
#include <vector>

#include "common/class_scheduler.h"
#include "common/event_loop.h"
#include "common/status.h"
#include "common/timer_queue.h"
#include "net/unique_descriptor.h"

namespace subspace {

class ThreadPool;
enum class JobPriority : uint8_t;

// Readiness is level-triggered, and may be spurious.
class DescriptorHandler {
 public:
  virtual ~DescriptorHandler() = default;

  // `events` holds EPOLLIN, EPOLLOUT, EPOLLERR and EPOLLHUP.
  virtual void on_ready(uint32_t events) = 0;
  // Called for a batch of events with each level of the pointers that on_ready() follows.
  static constexpr int kPrefetchLevelCount = 6;
  virtual void prefetch_ready_state(int /*level*/) const {}
};

// The production event loop. One iteration waits, then runs I/O handlers, expired timers, posted
// tasks and one quantum of the scheduling classes. It must outlive everything that uses it. The
// destructor finishes queued background work, and discards its completions.
class EpollLoop final : public EventLoop {
 public:
  explicit EpollLoop(size_t query_worker_count = 2);
  ~EpollLoop() override;

  // Returns after stop(). It may then be called again.
  void run();
  // Runs one iteration, waiting at most `max_wait` for an event. Returns true if it has handled
  // `max_event_count` ready descriptors, so that more may be ready.
  bool run_once(Duration max_wait, int max_event_count = INT_MAX);

  // These two are the only methods that other threads may call.
  void stop();
  void submit(Task task) override;

  // Creates a loop for another thread, which shares this one's background threads and lives as long
  // as this one. Call it before any of them runs.
  EpollLoop& add_sibling();

  // Runs `on_signal` on the loop whenever the process receives `signal_number`. It blocks the
  // signal in the calling thread, so call it before starting any thread. Child processes inherit
  // the signal mask.
  void handle_signal(int signal_number, Task on_signal);

  // Binds the calling thread to `cpu`. The background threads keep its previous CPUs.
  Status pin_to_cpu(int cpu);

  // Queues an accept or a TLS handshake step.
  void post_low_priority(Task task) {
    start_class_timer(SchedulingClass::kHandshake, {}, std::move(task));
  }
  uint64_t get_finished_job_count(BackgroundQueue queue);

  // `events` holds EPOLLIN and EPOLLOUT. Zero ends the watch, which must precede close().
  void watch_descriptor(int descriptor, uint32_t events, DescriptorHandler& handler);

  MonotonicTime get_time() const override {
    const MonotonicTime now = std::chrono::steady_clock::now();
    recent_time_.store(now, std::memory_order_relaxed);
    return now;
  }
  MonotonicTime get_recent_time() const override {
    return recent_time_.load(std::memory_order_relaxed);
  }
  uint64_t generate_random() override { return random_(); }
  void post(Task task) override { posted_.push_back(std::move(task)); }
  TimerId start_timer(Duration delay, Task task) override;
  TimerId start_class_timer(SchedulingClass scheduling_class, Duration delay, Task task) override;
  void cancel_timer(TimerId timer) override;
  void coalesce_wakeups_until(MonotonicTime time) override { coalescing_end_time_ = time; }
  void pace_wakeups(Duration interval, MonotonicTime end_time) override;
  void run_in_background(BackgroundQueue queue, Task work, Task on_done) override;
  Duration get_busy_time() const override { return busy_time_; }
  Duration get_cpu_time() const override;
  Duration get_class_time(SchedulingClass scheduling_class) const override {
    return classes_.get_class_time(scheduling_class, busy_time_);
  }

 private:
  class Notifier;

  struct Watch {
    DescriptorHandler* handler = nullptr;
    uint32_t events = 0;
  };

  MonotonicTime compute_deadline(Duration delay) const;
  Duration get_wait_time(Duration max_wait);
  void sleep_while_coalescing(Duration max_wait);
  // Returns false if the loop is not paced.
  bool sleep_until_tick(Duration max_wait);
  void dispatch_events(std::span<const epoll_event> events);
  void run_expired_timers();
  void run_posted_tasks();
  void run_class_quantum(MonotonicTime iteration_start);
  void collect_foreign_tasks(bool is_paced);
  // Returns false if there was none.
  bool discard_tasks();
  void start_background_threads();
  ThreadPool& get_background_thread(size_t thread_index);
  void run_on_thread(size_t thread_index, JobPriority priority, Task work, Task on_done);

  UniqueDescriptor epoll_;
  // Indexed by descriptor, so an event for a handler destroyed earlier in its batch finds null.
  std::vector<Watch> watches_;
  TimerQueue timers_;
  TimerId last_timer_;
  ClassScheduler classes_;
  std::vector<Task> posted_;
  std::vector<Task> running_;
  std::mt19937_64 random_;
  // Atomic, so that a stray get_time() on another thread is harmless.
  mutable std::atomic<MonotonicTime> recent_time_ = std::chrono::steady_clock::now();
  Duration busy_time_{};
  MonotonicTime coalescing_end_time_;
  MonotonicTime pacing_end_time_;
  Duration pacing_interval_{};
  std::atomic<size_t> running_read_count_ = 0;
  // When the last poll ended.
  MonotonicTime poll_time_;

  std::atomic<bool> is_stop_requested_ = false;
  std::mutex foreign_mutex_;
  std::vector<Task> foreign_tasks_;
  // While it is set, every iteration collects `foreign_tasks_`. Only the loop's thread writes it,
  // under the mutex.
  bool is_paced_ = false;
  std::unique_ptr<Notifier> wakeup_;
  std::vector<std::unique_ptr<Notifier>> signal_notifiers_;
  const size_t query_worker_count_;
  std::array<std::unique_ptr<ThreadPool>, 4> background_threads_;
  // Owns the background threads.
  EpollLoop* main_loop_ = this;
  std::vector<std::unique_ptr<EpollLoop>> siblings_;
};

}  // namespace subspace
