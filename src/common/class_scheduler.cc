#include "common/class_scheduler.h"

#include <algorithm>

#include "common/check.h"

namespace subspace {
namespace {

struct ClassProperties {
  std::string_view name;
  int shares;
  // While the class is runnable, it adds this much of the preceding urgent work to a quantum.
  int reserved_percent;
};

// Indexed by SchedulingClass. With less for handshakes, the players of a failed node take
// over a second to reconnect.
constexpr auto kClasses = std::to_array<ClassProperties>({{"urgent", 0, 0},
                                                          {"handshake", 32, 66},
                                                          {"feed", 24, 20},
                                                          {"landing", 32, 35},
                                                          {"near_update", 16, 35},
                                                          {"far_update", 4, 15},
                                                          {"read", 2, 1},
                                                          {"background", 2, 1}});
static_assert(kClasses.size() == kSchedulingClassCount);

// If quanta kept growing with the urgent work, which in turn grows with the time between polls,
// iterations would diverge as soon as that work needed half of the loop.
constexpr Duration kMaxQuantum = 2500us;
// The limit after so much urgent work that kMaxQuantum would starve the classes.
constexpr int kStarvationPercent = 15;

// The low bits of a timer's id hold its class.
constexpr int kClassBits = 3;
static_assert(kSchedulingClassCount <= 1 << kClassBits);

}  // namespace

std::string_view get_class_name(SchedulingClass scheduling_class) {
  return kClasses[static_cast<size_t>(scheduling_class)].name;
}

TimerId ClassScheduler::add_timer(SchedulingClass scheduling_class, MonotonicTime deadline,
                                  Task task) {
  SUBSPACE_CHECK(scheduling_class != SchedulingClass::kUrgent);
  const auto class_index = static_cast<size_t>(scheduling_class);
  const TimerId timer(kClassTimerBit | ++timer_count_ << kClassBits | class_index);
  queues_[class_index].timers.add(timer, deadline, std::move(task));
  return timer;
}

void ClassScheduler::cancel_timer(TimerId timer) {
  queues_.at(timer.value % (1 << kClassBits)).timers.cancel(timer);
}

std::optional<MonotonicTime> ClassScheduler::find_next_deadline() const {
  std::optional<MonotonicTime> earliest;
  for (const ClassQueue& queue : queues_) {
    const auto deadline = queue.timers.find_next_deadline();
    if (deadline && (!earliest || *deadline < *earliest)) earliest = deadline;
  }
  return earliest;
}

// A task may own an object whose destructor adds another task.
void ClassScheduler::discard_tasks() {
  while (find_next_deadline()) {
    for (ClassQueue& queue : queues_) queue.timers.pop_expired(MonotonicTime::max());
  }
}

void ClassScheduler::run_quantum(MonotonicTime now, Duration urgent_time, TaskRunner run_task) {
  for (const MonotonicTime start_time = now; now - start_time < get_quantum(now, urgent_time);) {
    const std::optional<size_t> index = select_class(now);
    if (!index) break;
    ClassQueue& queue = queues_[*index];
    virtual_time_ = std::max(virtual_time_, queue.virtual_finish_time);
    Task task = queue.timers.pop_expired(now);
    const Duration run_time = run_task(task) - now;
    now += run_time;
    queue.run_time += run_time;
    queue.virtual_finish_time = virtual_time_ + run_time / kClasses[*index].shares;
  }
}

Duration ClassScheduler::get_class_time(SchedulingClass scheduling_class,
                                        Duration busy_time) const {
  if (scheduling_class != SchedulingClass::kUrgent)
    return queues_[static_cast<size_t>(scheduling_class)].run_time;
  for (const ClassQueue& queue : queues_) busy_time -= queue.run_time;
  return busy_time;
}

// It shrinks as classes run out of work, so that no class inherits the reserve of another.
Duration ClassScheduler::get_quantum(MonotonicTime now, Duration urgent_time) const {
  int reserved_percent = 0;
  for (size_t index = 1; index < queues_.size(); ++index) {
    if (queues_[index].is_runnable(now)) reserved_percent += kClasses[index].reserved_percent;
  }
  return std::clamp(urgent_time * reserved_percent / 100, kMinQuantum,
                    std::max(kMaxQuantum, urgent_time * kStarvationPercent / 100));
}

std::optional<size_t> ClassScheduler::select_class(MonotonicTime now) const {
  std::optional<size_t> selected;
  for (size_t index = 1; index < queues_.size(); ++index) {
    if (selected && queues_[*selected].virtual_finish_time <= queues_[index].virtual_finish_time)
      continue;
    if (queues_[index].is_runnable(now)) selected = index;
  }
  return selected;
}

}  // namespace subspace
