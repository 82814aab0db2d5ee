#pragma once

#include <cstdint>
#include <vector>

#include "common/callback.h"
#include "common/event_loop.h"
#include "support/scheduler.h"

namespace subspace {

// Scheduled tasks that are paused, stopped and destroyed together, such as those of one process.
class EventGroup {
 public:
  explicit EventGroup(Scheduler& scheduler);
  EventGroup(const EventGroup&) = delete;
  EventGroup& operator=(const EventGroup&) = delete;
  ~EventGroup();

  TimerId schedule(Duration delay, Task task);
  // Does nothing if the task has already run.
  void cancel(TimerId id);

  // Tasks that become due while paused run in their original order on resume().
  void pause() { is_paused_ = true; }
  void resume();
  bool is_paused() const { return is_paused_; }
  // The same for a busy CPU, independently of a pause.
  void block() { is_blocked_ = true; }
  void unblock();

  bool is_task_running() const { return scheduler_.running_group_ == this; }

  // No task starts after this. Pending tasks are kept, because a running task may still use
  // objects that they own.
  void stop() { is_stopped_ = true; }
  bool is_stopped() const { return is_stopped_; }
  // Stops the group and destroys its pending tasks.
  void discard_tasks();

 private:
  friend class Scheduler;

  struct PendingTask {
    Task task;
    TimerId id;             // zero while the entry is free
    uint64_t sequence = 0;  // of the event that will run the task
  };

  // Returns null if the event was cancelled or may not run now.
  Task take_due_task(const Scheduler::Event& event);
  Task take_task(uint32_t task_index);
  void requeue_overdue_events();

  Scheduler& scheduler_;
  uint32_t group_index_;
  std::vector<PendingTask> tasks_;
  std::vector<uint32_t> free_indexes_;
  std::vector<Scheduler::Event> overdue_events_;
  uint64_t scheduled_count_ = 0;
  bool is_paused_ = false;
  bool is_blocked_ = false;
  bool is_stopped_ = false;
};

}  // namespace subspace
