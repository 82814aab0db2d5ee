#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "common/callback.h"
#include "common/time.h"
#include "support/seeded_random.h"

namespace subspace {

class EventGroup;

// Runs events in order of virtual time, and those of equal time in the order they were scheduled.
// A run depends on the seed alone. Not thread-safe, but schedulers share nothing, so each thread
// may run its own. It must outlive everything that refers to it.
class Scheduler {
 public:
  using FaultCounts = std::map<std::string, uint64_t, std::less<>>;

  explicit Scheduler(uint64_t seed) : random_(seed) {}
  Scheduler(const Scheduler&) = delete;
  Scheduler& operator=(const Scheduler&) = delete;

  // The true virtual time since construction, which no simulated process can read.
  Duration get_time() const { return time_; }
  SeededRandom& get_random() { return random_; }

  // Includes the events that are due exactly at the end.
  void run_for(Duration duration);
  // Evaluates `predicate` first and after every event. Returns false after `timeout`.
  bool run_until(Callback<bool()> predicate, Duration timeout = 60s);

  // Covers the time and order of all events, and the bytes of all frames and disk writes.
  uint64_t get_trace_hash() const { return trace_hash_; }
  void add_to_trace(std::string_view bytes);
  uint64_t get_event_count() const { return event_count_; }

  void count_fault(std::string_view name);
  uint64_t get_fault_count(std::string_view name) const;
  const FaultCounts& get_fault_counts() const { return fault_counts_; }

 private:
  friend class EventGroup;

  struct Event {
    Duration time;
    uint64_t sequence;
    uint32_t group_index;
    uint32_t task_index;
  };

  void push_event(const Event& event);
  // Advances to `deadline` and returns false if no event is due by then.
  bool run_next_event(Duration deadline);

  SeededRandom random_;
  Duration time_{0};
  std::vector<Event> heap_;
  std::vector<EventGroup*> groups_;  // null once destroyed
  const EventGroup* running_group_ = nullptr;
  uint64_t last_sequence_ = 0;
  uint64_t event_count_ = 0;
  uint64_t trace_hash_ = 0;
  FaultCounts fault_counts_;
};

}  // namespace subspace
