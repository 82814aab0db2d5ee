#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "common/time.h"

namespace subspace {

// One deadline for each of many owners, in a dense array that the user scans. It suits deadlines
// that move far more often than the array is scanned: a move is one store, where a timer costs two
// heap operations and their cache misses.
template <typename Owner, typename Time = MonotonicTime>
class DeadlineTable {
 public:
  // `never` is later than any other deadline.
  explicit DeadlineTable(Time never = Time::max()) : never_(never) {}

  // Returns the owner's index, which is reused after remove_owner(). Its deadline is `never`.
  uint32_t add_owner(Owner& owner) {
    if (free_indexes_.empty()) {
      free_indexes_.push_back(owners_.size());
      owners_.push_back(nullptr);
      deadlines_.push_back(never_);
    }
    const uint32_t index = free_indexes_.back();
    free_indexes_.pop_back();
    owners_[index] = &owner;
    return index;
  }

  void remove_owner(uint32_t index) {
    owners_[index] = nullptr;
    deadlines_[index] = never_;
    free_indexes_.push_back(index);
  }

  // Accepts any `index`.
  Owner* find_owner(uint32_t index) const {
    return index < owners_.size() ? owners_[index] : nullptr;
  }
  Owner& get_owner(uint32_t index) const { return *owners_[index]; }
  Time get_deadline(uint32_t index) const { return deadlines_[index]; }
  void set_deadline(uint32_t index, Time deadline) { deadlines_[index] = deadline; }
  void prefetch_deadline(uint32_t index) const { __builtin_prefetch(&deadlines_[index]); }

  // Calls `on_due(index)` for each deadline up to `limit`, and returns the earliest of the others.
  // `on_due` may change the table only by setting the deadline of `index`.
  template <typename Visitor>
  Time scan_deadlines(Time limit, Visitor on_due) {
    Time earliest = never_;
    for (const Time& deadline : deadlines_) {
      if (deadline > limit) [[likely]] {
        earliest = std::min(earliest, deadline);
      } else {
        on_due(static_cast<uint32_t>(&deadline - deadlines_.data()));
      }
    }
    return earliest;
  }

 private:
  const Time never_;
  // Parallel.
  std::vector<Time> deadlines_;
  std::vector<Owner*> owners_;
  std::vector<uint32_t> free_indexes_;
};

}  // namespace subspace
