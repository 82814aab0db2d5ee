#pragma once

#include <algorithm>
#include <cstdint>
#include <list>
#include <optional>
#include <utility>
#include <vector>

#include "common/check.h"
#include "common/time.h"

namespace subspace {

// Starts items in their order of arrival, and only while fewer than a limit are running. It has no
// I/O and no clock: its owner starts the work, and reports its end.
template <typename Item>
class AdmissionQueue {
 public:
  enum class Permit : uint64_t {};

  struct StartedItem {
    Item item;
    Permit permit;
  };

  // An item that has run for `stall_age` no longer counts as running.
  explicit AdmissionQueue(size_t max_running_count, Duration stall_age = Duration::max())
      : max_running_count_(max_running_count), stall_age_(stall_age) {}

  size_t get_max_running_count() const { return max_running_count_; }
  // Items that are running above a lower limit continue.
  void set_max_running_count(size_t count) { max_running_count_ = count; }

  bool has_waiting_items() const { return !waiting_.empty(); }
  bool has_running_items() const { return !running_.empty(); }
  bool is_idle() const { return !has_waiting_items() && !has_running_items(); }
  // Requires a waiting item.
  MonotonicTime get_oldest_arrival_time() const { return waiting_.front().arrival_time; }

  void add_item(Item item, MonotonicTime now) { waiting_.push_back({std::move(item), now}); }

  size_t count_startable_items(MonotonicTime now) {
    std::erase_if(running_, [&](const Running& item) { return now - item.time >= stall_age_; });
    return std::min(waiting_.size(),
                    max_running_count_ - std::min(max_running_count_, running_.size()));
  }

  // Requires a startable item.
  StartedItem start_item(MonotonicTime now) {
    SUBSPACE_CHECK(running_.size() < max_running_count_);
    running_.push_back({Permit{++permit_count_}, now});
    return {take_oldest_item(), running_.back().permit};
  }

  // Call it once for each permit.
  void finish_item(Permit permit) {
    const bool was_running =
        std::erase_if(running_, [permit](const Running& item) { return item.permit == permit; });
    SUBSPACE_CHECK(was_running || stall_age_ != Duration::max());
  }

  // These two remove a waiting item without starting it.
  Item take_oldest_item() {
    SUBSPACE_CHECK(!waiting_.empty());
    Item item = std::move(waiting_.front().item);
    waiting_.pop_front();
    return item;
  }
  std::optional<Item> take_expired_item(MonotonicTime now, Duration timeout) {
    if (waiting_.empty() || now - get_oldest_arrival_time() < timeout) return std::nullopt;
    return take_oldest_item();
  }

 private:
  struct Waiting {
    Item item;
    MonotonicTime arrival_time;
  };

  struct Running {
    Permit permit;
    MonotonicTime time;
  };

  // Each player has several queues. Unlike std::deque, an empty list allocates nothing.
  std::list<Waiting> waiting_;
  std::vector<Running> running_;
  size_t max_running_count_;
  Duration stall_age_;
  uint64_t permit_count_ = 0;
};

}  // namespace subspace
