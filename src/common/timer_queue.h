#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "common/event_loop.h"
#include "common/hash_map.h"

namespace subspace {

// Tasks ordered by deadline, then by id.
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

  // A cancelled timer leaves `tasks_` at once and `heap_` lazily, but is never its first entry.
  std::vector<Entry> heap_;
  HashMap<TimerId, Task> tasks_;
};

}  // namespace subspace
