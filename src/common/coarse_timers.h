#pragma once

#include <concepts>
#include <vector>

#include "common/deadline_table.h"
#include "common/prefetch.h"
#include "common/timer.h"

namespace subspace {

class DeadlineHandler {
 public:
  // The deadline has been cleared. May add, remove and reschedule any handler.
  virtual void on_deadline(MonotonicTime now) = 0;
  // Called for all due handlers before the first on_deadline(), so that their cache misses overlap.
  virtual void prefetch_deadline_state() const {}

 protected:
  ~DeadlineHandler() = default;
};

// A DeadlineTable that scans itself, at most once per `resolution`.
template <std::derived_from<DeadlineHandler> Owner = DeadlineHandler>
class CoarseTimers : private DeadlineTable<Owner> {
  using Table = DeadlineTable<Owner>;

 public:
  CoarseTimers(EventLoop& loop, Duration resolution)
      : loop_(loop), resolution_(resolution), timer_(loop, [this] { expire_deadlines(); }) {}

  using Table::add_owner;
  using Table::find_owner;
  using Table::prefetch_deadline;
  using Table::remove_owner;

  // MonotonicTime::max() clears the deadline.
  void set_deadline(uint32_t index, MonotonicTime deadline) {
    Table::set_deadline(index, deadline);
    schedule_scan(deadline);
  }

 private:
  static constexpr size_t kPrefetchedOwnerBytes = 256;

  void schedule_scan(MonotonicTime time) {
    time = std::max(time, earliest_scan_time_);
    if (time >= scan_time_) return;
    scan_time_ = time;
    timer_.start(std::max(time - loop_.get_time(), Duration()));
  }

  void expire_deadlines() {
    const MonotonicTime now = loop_.get_time();
    earliest_scan_time_ = now + resolution_;
    scan_time_ = MonotonicTime::max();
    due_indexes_.clear();
    schedule_scan(Table::scan_deadlines(now, [this](uint32_t index) {
      prefetch_bytes(find_owner(index), kPrefetchedOwnerBytes);
      due_indexes_.push_back(index);
    }));
    for (const uint32_t index : due_indexes_) Table::get_owner(index).prefetch_deadline_state();
    for (const uint32_t index : due_indexes_) {
      if (Table::get_deadline(index) > now) continue;
      Table::set_deadline(index, MonotonicTime::max());
      Table::get_owner(index).on_deadline(now);
    }
  }

  EventLoop& loop_;
  const Duration resolution_;
  MonotonicTime earliest_scan_time_ = MonotonicTime::min();
  MonotonicTime scan_time_ = MonotonicTime::max();
  std::vector<uint32_t> due_indexes_;
  Timer timer_;
};

}  // namespace subspace
