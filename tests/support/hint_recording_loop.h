#pragma once

#include <utility>

#include "common/event_loop.h"

namespace subspace {

// Forwards to another loop, and records the hints about wake-ups, which a simulated loop ignores.
class HintRecordingLoop final : public EventLoop {
 public:
  explicit HintRecordingLoop(EventLoop& loop) : loop_(loop) {}

  MonotonicTime get_coalescing_end_time() const { return coalescing_end_time_; }
  MonotonicTime get_pacing_end_time() const { return pacing_end_time_; }
  Duration get_pacing_interval() const { return pacing_interval_; }

  void coalesce_wakeups_until(MonotonicTime time) override { coalescing_end_time_ = time; }
  void pace_wakeups(Duration interval, MonotonicTime end_time) override {
    pacing_interval_ = interval;
    pacing_end_time_ = end_time;
  }

  MonotonicTime get_time() const override { return loop_.get_time(); }
  uint64_t generate_random() override { return loop_.generate_random(); }
  void post(Task task) override { loop_.post(std::move(task)); }
  void submit(Task task) override { loop_.submit(std::move(task)); }
  TimerId start_timer(Duration delay, Task task) override {
    return loop_.start_timer(delay, std::move(task));
  }
  TimerId start_class_timer(SchedulingClass scheduling_class, Duration delay, Task task) override {
    return loop_.start_class_timer(scheduling_class, delay, std::move(task));
  }
  void cancel_timer(TimerId timer) override { loop_.cancel_timer(timer); }
  void run_in_background(BackgroundQueue queue, Task work, Task on_done) override {
    loop_.run_in_background(queue, std::move(work), std::move(on_done));
  }
  Duration get_busy_time() const override { return loop_.get_busy_time(); }
  Duration get_class_time(SchedulingClass scheduling_class) const override {
    return loop_.get_class_time(scheduling_class);
  }

 private:
  EventLoop& loop_;
  MonotonicTime coalescing_end_time_;
  MonotonicTime pacing_end_time_;
  Duration pacing_interval_{};
};

}  // namespace subspace
