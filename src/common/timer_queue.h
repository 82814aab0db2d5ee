#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "common/event_loop.h"
#include "common/hash_map.h"

namespace subspace {

// Tasks ordered by deadline, then by id. Only those of the first millisecond are in a binary heap,
// which therefore stays in the cache. The others wait unsorted in the buckets of a radix heap.
class TimerQueue {
 public:
  // An id is never reused.
  void add(TimerId timer, MonotonicTime deadline, Task task);
  void cancel(TimerId timer);

  std::optional<MonotonicTime> find_next_deadline() const {
    return heap_.empty() ? std::nullopt : std::optional(heap_.front().deadline);
  }
  // Returns the first task if its deadline is before `now`, and else null.
  Task pop_expired(MonotonicTime now);

 private:
  struct Entry {
    friend auto operator<=>(const Entry&, const Entry&) = default;

    MonotonicTime deadline;
    TimerId id;
  };

  Task take_task(TimerId timer);
  void insert_entry(const Entry& entry);
  // Unless there is no timer, it leaves `heap_` with a first entry that is not cancelled.
  void restore_first_entry();
  bool is_cancelled(const Entry& entry) const { return !tasks_.contains(entry.id); }

  // A cancelled timer leaves `tasks_` at once, and its entry goes lazily.
  HashMap<TimerId, Task> tasks_;
  size_t entry_count_ = 0;
  // The entries with a tick of at most `heap_tick_`.
  std::vector<Entry> heap_;
  uint64_t heap_tick_ = 0;
  // The later ones, by the highest bit in which their tick differs from `heap_tick_`.
  std::vector<std::vector<Entry>> buckets_;
};

}  // namespace subspace
