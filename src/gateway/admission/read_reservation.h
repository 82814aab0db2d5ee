#pragma once

#include <functional>
#include <map>

#include "gateway/admission/byte_budget.h"

namespace subspace {

class ReadReservation;

// While requests wait for a budget, this takes back the reservations of stalled reads, such as
// those that wait for the object store or a lost shard. A read is only queued, and not stalled,
// while reads that started before it succeed, so the budget still bounds the reads of an overload.
class StalledReadMonitor {
 public:
  StalledReadMonitor(EventLoop& loop, ByteBudget& budget, size_t max_released_bytes);

 private:
  friend class ReadReservation;

  void schedule_check();
  void release_stalled_reads();

  EventLoop& loop_;
  ByteBudget& budget_;
  const size_t max_released_bytes_;
  // Sequences are in the order of the reads' starts.
  std::map<uint64_t, ReadReservation*> reads_by_sequence_;
  uint64_t last_sequence_ = 0;
  // Since the timer was started.
  uint64_t min_succeeded_sequence_ = 0;
  // Of the reads that still run without their reservations.
  size_t released_bytes_ = 0;
  Timer timer_;
};

// The output budget for the reply to one read. The monitor must outlive it.
class ReadReservation {
 public:
  explicit ReadReservation(StalledReadMonitor& monitor)
      : monitor_(monitor), reservation_(monitor.budget_) {}
  ~ReadReservation() { set_bytes(0); }

  // Runs `read` once `max_reply_bytes` are reserved, possibly before it returns.
  void run_when_granted(size_t max_reply_bytes, std::function<void()> read);
  // `reply_bytes` is zero for an error. False if the read has stalled and the budget has no room
  // for the reply. The caller then drops it, and calls repeat_read().
  bool accept_reply(size_t reply_bytes);
  // Runs `read` once more, with a reservation that it keeps.
  void repeat_read() { reservation_.run_when_granted(max_reply_bytes_, read_); }
  bool has_started_read() const { return sequence_ != 0; }
  // Ends any read.
  void set_bytes(size_t byte_count);

 private:
  friend class StalledReadMonitor;

  StalledReadMonitor& monitor_;
  ByteBudget::Reservation reservation_;
  std::function<void()> read_;
  size_t max_reply_bytes_ = 0;
  size_t released_bytes_ = 0;
  uint64_t sequence_ = 0;
  MonotonicTime start_time_;
};

}  // namespace subspace
