#pragma once

#include <deque>
#include <random>

#include "common/event_loop.h"
#include "common/timer_queue.h"

namespace subspace {

// An EventLoop whose time and turns come from the host's calls.
class HostLoop final : public EventLoop {
 public:
  HostLoop(uint64_t random_seed, double now_ms) : random_(random_seed) { advance_time(now_ms); }

  // Ignores a time that is earlier than the current one, or out of range.
  void advance_time(double now_ms);
  // Runs the posted tasks and the expired timers.
  void run_tasks();
  std::optional<double> find_next_deadline_ms() const;

  MonotonicTime get_time() const override { return now_; }
  uint64_t generate_random() override { return random_(); }
  void post(Task task) override { tasks_.push_back(std::move(task)); }
  TimerId start_timer(Duration delay, Task task) override;
  void cancel_timer(TimerId timer) override { timers_.cancel(timer); }

  // The client needs neither classes, threads nor load figures.
  void submit(Task task) override { post(std::move(task)); }
  TimerId start_class_timer(SchedulingClass, Duration delay, Task task) override {
    return start_timer(delay, std::move(task));
  }
  void run_in_background(BackgroundQueue, Task work, Task on_done) override {
    post(std::move(work));
    post(std::move(on_done));
  }
  Duration get_busy_time() const override { return {}; }
  Duration get_class_time(SchedulingClass) const override { return {}; }

 private:
  void run_posted_tasks();

  MonotonicTime now_;
  std::mt19937_64 random_;
  std::deque<Task> tasks_;
  TimerQueue timers_;
  uint64_t timer_count_ = 0;
};

}  // namespace subspace
