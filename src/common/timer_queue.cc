#include "common/timer_queue.h"

#include <algorithm>
#include <functional>

namespace subspace {

void TimerQueue::add(TimerId timer, MonotonicTime deadline, Task task) {
  tasks_.emplace(timer, std::move(task));
  heap_.push_back({deadline, timer});
  std::ranges::push_heap(heap_, std::greater());
}

void TimerQueue::cancel(TimerId timer) {
  // The task's destructor may cancel other timers, so it runs after the queue is consistent.
  const Task task = take_task(timer);
  // Rebuilding once half of the heap is cancelled bounds memory at amortized constant cost.
  if (heap_.size() <= 2 * tasks_.size()) return;
  std::erase_if(heap_, [this](const Entry& entry) { return !tasks_.contains(entry.id); });
  std::ranges::make_heap(heap_, std::greater());
}

Task TimerQueue::pop_expired(MonotonicTime now) {
  return find_next_deadline().value_or(now) < now ? take_task(heap_.front().id) : nullptr;
}

Task TimerQueue::take_task(TimerId timer) {
  const auto entry = tasks_.find(timer);
  if (entry == tasks_.end()) return nullptr;
  Task task = std::move(entry->second);
  tasks_.erase(entry);
  if (heap_.front().id != timer) return task;
  do {
    std::ranges::pop_heap(heap_, std::greater());
    heap_.pop_back();
  } while (!heap_.empty() && !tasks_.contains(heap_.front().id));
  return task;
}

}  // namespace subspace
