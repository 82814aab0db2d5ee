#include "common/timer_queue.h"

#include <algorithm>
#include <bit>
#include <functional>

namespace subspace {
namespace {

// A tick is about a millisecond. The inverted sign bit keeps negative times in order.
uint64_t get_tick(MonotonicTime time) {
  return (static_cast<uint64_t>(time.time_since_epoch() / 1ns) ^ uint64_t{1} << 63) >> 20;
}

}  // namespace

void TimerQueue::add(TimerId timer, MonotonicTime deadline, Task task) {
  tasks_.emplace(timer, std::move(task));
  if (entry_count_++ == 0) heap_tick_ = get_tick(deadline);
  insert_entry({deadline, timer});
}

void TimerQueue::cancel(TimerId timer) {
  // The task's destructor may cancel other timers, so it runs after the queue is consistent.
  const Task task = take_task(timer);
  // Rebuilding once half of the entries are cancelled bounds memory at amortized constant cost.
  if (entry_count_ <= 2 * tasks_.size()) return;
  const auto is_cancelled = std::bind_front(&TimerQueue::is_cancelled, this);
  std::erase_if(heap_, is_cancelled);
  std::ranges::make_heap(heap_, std::greater());
  for (std::vector<Entry>& bucket : buckets_) std::erase_if(bucket, is_cancelled);
  entry_count_ = tasks_.size();
}

Task TimerQueue::pop_expired(MonotonicTime now) {
  return find_next_deadline().value_or(now) < now ? take_task(heap_.front().id) : nullptr;
}

Task TimerQueue::take_task(TimerId timer) {
  const auto entry = tasks_.find(timer);
  if (entry == tasks_.end()) return nullptr;
  Task task = std::move(entry->second);
  tasks_.erase(entry);
  if (heap_.front().id == timer) restore_first_entry();
  return task;
}

void TimerQueue::insert_entry(const Entry& entry) {
  const uint64_t tick = get_tick(entry.deadline);
  if (tick <= heap_tick_) {
    heap_.push_back(entry);
    std::ranges::push_heap(heap_, std::greater());
    return;
  }
  const size_t index = std::bit_width(tick ^ heap_tick_) - 1;
  if (index >= buckets_.size()) buckets_.resize(index + 1);
  buckets_[index].push_back(entry);
}

void TimerQueue::restore_first_entry() {
  while (entry_count_ > 0 && (heap_.empty() || is_cancelled(heap_.front()))) {
    if (!heap_.empty()) {
      std::ranges::pop_heap(heap_, std::greater());
      heap_.pop_back();
      --entry_count_;
      continue;
    }
    std::vector<Entry>& bucket = *std::ranges::find_if_not(buckets_, &std::vector<Entry>::empty);
    heap_tick_ = get_tick(std::ranges::min(bucket, {}, &Entry::deadline).deadline);
    // Each goes to the heap or to an earlier bucket.
    for (const Entry& entry : bucket) insert_entry(entry);
    bucket.clear();
    // These look-ups overlap, and bring the tasks into the cache.
    entry_count_ -= std::erase_if(heap_, std::bind_front(&TimerQueue::is_cancelled, this));
    std::ranges::make_heap(heap_, std::greater());
  }
}

}  // namespace subspace
