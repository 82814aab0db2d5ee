#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

#include <absl/functional/function_ref.h>

#include "common/event_loop.h"
#include "common/timer_queue.h"

namespace subspace {

// The label of `scheduling_class` in metrics.
std::string_view get_class_name(SchedulingClass scheduling_class);

// The timers of every scheduling class but kUrgent, for the real and the simulated event loop.
// A loop alternates between all urgent work that is ready and one quantum of these tasks.
// Runnable classes divide the quanta in proportion to their shares, by start-time fair queueing
// over measured time. An idle class leaves its share to the others, and saves up none.
class ClassScheduler {
 public:
  // An acknowledgement waits for five polls on two nodes, and each poll for one quantum.
  static constexpr Duration kMinQuantum = 150us;

  // Runs the task, and returns the time at which it ended.
  using TaskRunner = absl::FunctionRef<MonotonicTime(Task&)>;

  // True for the ids that add_timer() returns. A loop's own ids must stay below 2^63.
  static bool is_class_timer(TimerId timer) { return (timer.value & kClassTimerBit) != 0; }

  TimerId add_timer(SchedulingClass scheduling_class, MonotonicTime deadline, Task task);
  void cancel_timer(TimerId timer);
  std::optional<MonotonicTime> find_next_deadline() const;
  void discard_tasks();

  // Runs tasks whose deadlines have passed, at least one if there is any.
  // The quantum grows with `urgent_time`, the duration of the urgent work since the previous one,
  // up to a limit, so that a loop which that work saturates starves no class.
  void run_quantum(MonotonicTime now, Duration urgent_time, TaskRunner run_task);

  // The total duration of the tasks of `scheduling_class`. kUrgent has the rest of `busy_time`.
  Duration get_class_time(SchedulingClass scheduling_class, Duration busy_time) const;

 private:
  static constexpr uint64_t kClassTimerBit = uint64_t{1} << 63;

  struct ClassQueue {
    bool is_runnable(MonotonicTime now) const {
      return timers.find_next_deadline().value_or(now) < now;
    }

    TimerQueue timers;
    Duration run_time{};
    Duration virtual_finish_time{};  // advances by run time divided by shares
  };

  Duration get_quantum(MonotonicTime now, Duration urgent_time) const;
  std::optional<size_t> select_class(MonotonicTime now) const;

  std::array<ClassQueue, kSchedulingClassCount> queues_;  // that of kUrgent stays empty
  Duration virtual_time_{};                               // the virtual start of the last task
  uint64_t timer_count_ = 0;
};

}  // namespace subspace
