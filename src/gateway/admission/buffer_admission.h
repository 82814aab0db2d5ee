#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>

#include <absl/functional/function_ref.h>

#include "common/callback.h"
#include "common/ids.h"
#include "common/time.h"
#include "model/refusal.h"

namespace subspace {

class ReadReservation;

// What a gateway holds bytes for. Requests wait for the first two pools. Each of the others takes
// the work that would otherwise keep those waiting for long.
enum class BufferPool : uint8_t {
  // Frames that are arriving, and requests that their shards have not answered.
  kInput,
  // Replies that are being read, and output that clients have not taken.
  kOutput,
  // What has arrived of the frames that wait for kInput.
  kSpeculativeInput,
  // Requests for shards that make no progress. The replicas of the player's shard hold each.
  kStalledRequests,
  // The largest possible replies to stalled reads, which may all arrive at once.
  kStalledReads,
};

struct BufferLimits {
  size_t input_bytes = 0;
  size_t output_bytes = 0;
  size_t stalled_read_bytes = 0;
};

// Decides which transfers of one gateway may take memory. It has no I/O and no clock: its owner
// calls poll(). A request may take at most half of what is free in its pool, and smaller requests
// go first, so large transfers never keep small ones waiting.
class BufferAdmission {
 public:
  class Reservation;

  // `count_unanswered_bytes` returns the part of kInput that no Reservation holds. `request_poll`
  // asks for a call of poll() after the given delay, in place of any earlier request.
  BufferAdmission(const BufferLimits& limits, Callback<size_t()> count_unanswered_bytes,
                  Callback<void(Duration)> request_poll);
  // All reservations have ended.
  ~BufferAdmission();

  // Grants waiting requests, and moves stalled reads out of kOutput.
  void poll(MonotonicTime now);
  // Requests and poll() do this too.
  void sample_unanswered_bytes() { unanswered_bytes_ = count_unanswered_bytes_(); }

  // Charges kStalledRequests if `shard` is stalled. The charge ends with the shard's next progress.
  Refusal admit_shard_request(ShardId shard, size_t request_bytes, MonotonicTime now,
                              absl::FunctionRef<Duration(ShardId)> get_time_since_progress);

  size_t get_capacity_bytes(BufferPool pool) const { return get_pool(pool).capacity_bytes; }
  size_t get_used_bytes(BufferPool pool) const {
    return get_pool(pool).reserved_bytes + (pool == BufferPool::kInput ? unanswered_bytes_ : 0);
  }
  // As of the last sample.
  size_t get_unanswered_bytes() const { return unanswered_bytes_; }
  // The number of requests that have had to wait.
  uint64_t get_wait_count(BufferPool pool) const { return get_pool(pool).wait_count; }
  // Only bytes that could not wait cause this, or one request of over half the capacity.
  bool is_exhausted(BufferPool pool) const {
    return get_used_bytes(pool) >= get_capacity_bytes(pool);
  }
  bool is_contended(BufferPool pool) const {
    return !get_pool(pool).waiters.empty() || is_exhausted(pool);
  }
  bool can_grant(BufferPool pool, size_t byte_count) const;

 private:
  friend class ReadReservation;

  struct Waiter {
    Reservation* reservation;
    size_t byte_count;
    Callback<void(MonotonicTime)> on_granted;
  };
  // By the bit width of byte_count, and then in order of arrival.
  using Waiters = std::multimap<size_t, Waiter>;

  struct Pool {
    size_t capacity_bytes = 0;
    size_t reserved_bytes = 0;
    Waiters waiters{};
    uint64_t wait_count = 0;
  };

  struct ShardCharge {
    MonotonicTime time;
    size_t byte_count = 0;
  };

  Pool& get_pool(BufferPool pool) { return pools_[static_cast<size_t>(pool)]; }
  const Pool& get_pool(BufferPool pool) const { return pools_[static_cast<size_t>(pool)]; }
  bool fits(BufferPool pool, size_t byte_count) const {
    return get_used_bytes(pool) + byte_count <= get_capacity_bytes(pool);
  }
  void change_bytes(BufferPool pool, size_t old_bytes, size_t new_bytes);
  void grant_waiters(BufferPool pool, MonotonicTime now);
  // Returns the read's sequence.
  uint64_t add_read(ReadReservation& read, MonotonicTime now);
  void move_stalled_reads(MonotonicTime now);
  void schedule_poll(MonotonicTime now);

  std::array<Pool, static_cast<size_t>(BufferPool::kStalledReads) + 1> pools_;
  size_t unanswered_bytes_ = 0;
  Callback<size_t()> count_unanswered_bytes_;
  Callback<void(Duration)> request_poll_;
  std::optional<MonotonicTime> poll_time_;
  std::map<ShardId, ShardCharge> shard_charges_;

  // The reads in kOutput that may stall. Sequences are in the order of their starts.
  std::map<uint64_t, ReadReservation*> reads_by_sequence_;
  uint64_t last_read_sequence_ = 0;
  // Set while there are reads to check.
  std::optional<MonotonicTime> stall_check_time_;
  // Since that time was set.
  uint64_t min_succeeded_sequence_ = UINT64_MAX;
};

// A part of one pool. The BufferAdmission must outlive it.
class BufferAdmission::Reservation {
 public:
  Reservation(BufferAdmission& admission, BufferPool pool) : admission_(admission), pool_(pool) {}
  Reservation(const Reservation&) = delete;
  Reservation& operator=(const Reservation&) = delete;
  ~Reservation() { set_bytes(0); }

  BufferAdmission& get_admission() const { return admission_; }
  size_t get_bytes() const { return byte_count_; }
  bool is_waiting() const { return waiter_.has_value(); }
  bool is_pool_contended() const { return admission_.is_contended(pool_); }

  // Both replace what the reservation holds or awaits.
  // For kInput and kOutput. It passes the time of the grant to `on_granted`, possibly before it
  // returns.
  void run_when_granted(size_t byte_count, MonotonicTime now,
                        Callback<void(MonotonicTime)> on_granted);
  // For bytes that exist already. It may overdraw the first three pools.
  void set_bytes(size_t byte_count);

 private:
  BufferAdmission& admission_;
  size_t byte_count_ = 0;
  std::optional<Waiters::iterator> waiter_;
  const BufferPool pool_;
};

}  // namespace subspace
