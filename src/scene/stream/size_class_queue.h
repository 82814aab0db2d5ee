#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include <boost/container/deque.hpp>

namespace subspace {

// The logarithm of the number of members that a scene has on one feed.
using SizeClass = uint8_t;
inline constexpr SizeClass kMaxSizeClass = 9;

inline SizeClass get_size_class(size_t member_count) {
  return std::min<size_t>(std::bit_width(member_count / 16), kMaxSizeClass);
}

// Work for scenes of different sizes. Three turns in four go to the smallest scene that waits, so a
// crowd cannot delay bystanders. The fourth goes to the oldest item, so nothing starves.
template <typename Item>
class SizeClassQueue {
 public:
  bool is_empty() const { return size_ == 0; }
  size_t get_size() const { return size_; }

  void push_item(SizeClass size_class, Item item) {
    queues_[size_class].push_back({++push_count_, std::move(item)});
    ++size_;
  }

  // These three require an item.
  Item pop_item() {
    if (++pop_count_ % 4 == 0) return pop_front(queues_[find_oldest_class()]);
    return pop_front(*std::ranges::find_if_not(queues_, is_queue_empty));
  }
  Item pop_from_largest_class() {
    return pop_front(*std::find_if_not(queues_.rbegin(), queues_.rend(), is_queue_empty));
  }
  const Item& get_oldest_item() const { return queues_[find_oldest_class()].front().item; }

  // Null if the class has no item.
  const Item* find_oldest_item(SizeClass size_class) const {
    return queues_[size_class].empty() ? nullptr : &queues_[size_class].front().item;
  }

  void erase_items(const auto& is_erased) {
    for (Queue& queue : queues_) {
      const auto end = std::remove_if(queue.begin(), queue.end(),
                                      [&](const Entry& entry) { return is_erased(entry.item); });
      size_ -= queue.end() - end;
      queue.erase(end, queue.end());
    }
  }

 private:
  struct Entry {
    uint64_t push_index;
    Item item;
  };
  // Unlike std::deque, it allocates nothing until it is used.
  using Queue = boost::container::deque<Entry>;

  static bool is_queue_empty(const Queue& queue) { return queue.empty(); }

  size_t find_oldest_class() const {
    const auto get_first_index = [](const Queue& queue) {
      return queue.empty() ? UINT64_MAX : queue.front().push_index;
    };
    return std::ranges::min_element(queues_, {}, get_first_index) - queues_.begin();
  }

  Item pop_front(Queue& queue) {
    Item item = std::move(queue.front().item);
    queue.pop_front();
    --size_;
    return item;
  }

  std::array<Queue, kMaxSizeClass + 1> queues_;
  size_t size_ = 0;
  uint64_t push_count_ = 0;
  uint64_t pop_count_ = 0;
};

}  // namespace subspace
