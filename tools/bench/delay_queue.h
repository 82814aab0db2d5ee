#pragma once

#include <deque>
#include <optional>
#include <string>

#include "common/timer.h"

namespace subspace::bench {

// Holds the writes to a stream until their delays have passed. They stay in order, so a late one
// also delays those behind it.
class DelayQueue {
 public:
  // `on_due` runs when pop_due() may have a result, and may destroy the queue.
  DelayQueue(EventLoop& loop, Task on_due) : loop_(loop), timer_(loop, std::move(on_due)) {}

  bool is_empty() const { return writes_.empty(); }
  size_t get_byte_count() const { return byte_count_; }

  void push(std::string_view bytes, Duration delay) {
    writes_.push_back({loop_.get_time() + delay, std::string(bytes)});
    byte_count_ += bytes.size();
    if (writes_.size() == 1) timer_.start(delay);
  }

  // Returns the first write if it is due, and restarts the timer for what remains.
  std::optional<std::string> pop_due() {
    const MonotonicTime now = loop_.get_time();
    std::optional<std::string> bytes;
    if (!writes_.empty() && writes_.front().due_time <= now) {
      bytes = std::move(writes_.front().bytes);
      byte_count_ -= bytes->size();
      writes_.pop_front();
    }
    if (!writes_.empty()) timer_.start(std::max<Duration>(writes_.front().due_time - now, 0s));
    return bytes;
  }

 private:
  struct Write {
    MonotonicTime due_time;
    std::string bytes;
  };

  EventLoop& loop_;
  Timer timer_;
  std::deque<Write> writes_;
  size_t byte_count_ = 0;
};

}  // namespace subspace::bench
