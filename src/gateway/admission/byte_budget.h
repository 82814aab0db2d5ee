#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>

#include "common/timer.h"

namespace subspace {

// A semaphore over bytes, for buffers that the clients of one gateway share. A request may take at
// most half of what is free, and smaller requests go first, so large transfers never keep small
// ones waiting.
class ByteBudget {
 public:
  class Reservation;

  // `measure_other_bytes` returns the use that no Reservation holds.
  ByteBudget(
      EventLoop& loop, size_t capacity_bytes,
      Callback<size_t()> measure_other_bytes = [] { return size_t{0}; });

  // Requests do this too.
  void sample_other_bytes() { other_bytes_ = measure_other_bytes_(); }

  size_t get_capacity_bytes() const { return capacity_bytes_; }
  size_t get_used_bytes() const { return reserved_bytes_ + other_bytes_; }
  // As of the last sample.
  size_t get_other_bytes() const { return other_bytes_; }
  // The number of requests that have had to wait.
  uint64_t get_wait_count() const { return wait_count_; }
  // Requests never cause this; only bytes that could not wait do.
  bool is_exhausted() const { return get_used_bytes() >= capacity_bytes_; }
  bool is_contended() const { return !waiters_.empty() || is_exhausted(); }
  bool has_capacity(size_t byte_count) const;

 private:
  struct Waiter {
    Reservation* reservation;
    size_t byte_count;
    Task on_granted;
  };
  // By the bit width of byte_count, and then in order of arrival.
  using Waiters = std::multimap<size_t, Waiter>;

  void grant_waiters();

  const size_t capacity_bytes_;
  size_t reserved_bytes_ = 0;
  size_t other_bytes_ = 0;
  Callback<size_t()> measure_other_bytes_;
  Waiters waiters_;
  uint64_t wait_count_ = 0;
  Timer poll_timer_;
};

// A part of a ByteBudget, which must outlive it.
class ByteBudget::Reservation {
 public:
  explicit Reservation(ByteBudget& budget) : budget_(budget) {}
  Reservation(const Reservation&) = delete;
  Reservation& operator=(const Reservation&) = delete;
  ~Reservation() { set_bytes(0); }

  const ByteBudget& get_budget() const { return budget_; }
  size_t get_bytes() const { return byte_count_; }
  bool is_waiting() const { return waiter_.has_value(); }

  // Both replace what the reservation holds or awaits.
  // May run `on_granted` before it returns.
  void run_when_granted(size_t byte_count, Task on_granted);
  // For bytes that exist already. It may overdraw the budget.
  void set_bytes(size_t byte_count);

 private:
  ByteBudget& budget_;
  size_t byte_count_ = 0;
  std::optional<Waiters::iterator> waiter_;
};

}  // namespace subspace
