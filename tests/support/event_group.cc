#include "support/event_group.h"

#include <algorithm>
#include <utility>

namespace subspace {

EventGroup::EventGroup(Scheduler& scheduler)
    : scheduler_(scheduler), group_index_(scheduler.groups_.size()) {
  scheduler_.groups_.push_back(this);
}

EventGroup::~EventGroup() {
  discard_tasks();
  scheduler_.groups_[group_index_] = nullptr;
}

TimerId EventGroup::schedule(Duration delay, Task task) {
  if (free_indexes_.empty()) {
    free_indexes_.push_back(tasks_.size());
    tasks_.emplace_back();
  }
  const uint32_t task_index = free_indexes_.back();
  free_indexes_.pop_back();
  // The high half tells apart the successive users of one index.
  const TimerId id(++scheduled_count_ << 32 | task_index);
  const uint64_t sequence = ++scheduler_.last_sequence_;
  tasks_[task_index] = {std::move(task), id, sequence};
  const Duration time = scheduler_.get_time() + std::max(delay, 0ns);
  scheduler_.push_event({time, sequence, group_index_, task_index});
  return id;
}

void EventGroup::cancel(TimerId id) {
  const auto task_index = static_cast<uint32_t>(id.value);
  if (id != TimerId() && task_index < tasks_.size() && tasks_[task_index].id == id) {
    take_task(task_index);
  }
}

void EventGroup::resume() {
  is_paused_ = false;
  requeue_overdue_events();
}

void EventGroup::unblock() {
  is_blocked_ = false;
  requeue_overdue_events();
}

void EventGroup::requeue_overdue_events() {
  for (const Scheduler::Event& event : overdue_events_) scheduler_.push_event(event);
  overdue_events_.clear();
}

void EventGroup::discard_tasks() {
  stop();
  // The destructor of a task may schedule or cancel others.
  while (!tasks_.empty()) {
    free_indexes_.clear();
    std::vector<PendingTask>().swap(tasks_);
  }
}

Task EventGroup::take_due_task(const Scheduler::Event& event) {
  if (is_stopped_ || tasks_[event.task_index].sequence != event.sequence) return nullptr;
  if (!is_paused_ && !is_blocked_) return take_task(event.task_index);
  overdue_events_.push_back(event);
  return nullptr;
}

Task EventGroup::take_task(uint32_t task_index) {
  free_indexes_.push_back(task_index);
  return std::exchange(tasks_[task_index], {}).task;
}

}  // namespace subspace
