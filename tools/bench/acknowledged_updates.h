#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <optional>
#include <utility>

#include "common/ids.h"
#include "common/time.h"

namespace subspace::bench {

struct AcknowledgedUpdate {
  uint64_t sequence = 0;
  UniverseTime stamp;
  MonotonicTime acknowledgement_time;
  SubspaceId subspace;
};

// The last acknowledged update of each recent second in which one bot updated its ship. Viewers in
// any worker read it to find the deliveries that they are owed. It has one writer, and a seqlock.
class alignas(64) AcknowledgedUpdates {
 public:
  void add_update(VesselId vessel, const AcknowledgedUpdate& update) {
    // A locked increment would wait for the cache misses of the stores between the two.
    const uint64_t write_number = write_number_.load(std::memory_order_relaxed);
    write_number_.store(write_number + 1, std::memory_order_relaxed);
    std::atomic_thread_fence(std::memory_order_release);
    newest_sequence_ = update.sequence;
    if (std::exchange(vessel_, vessel) != vessel) count_ = 0;
    if (count_ == 0 || update.acknowledgement_time >= slot_end_time_) {
      slot_end_time_ = update.acknowledgement_time + 1s;
      ++count_;
    }
    updates_[(count_ - 1) % kCapacity] = update;
    write_number_.store(write_number + 2, std::memory_order_release);
  }

  void prefetch_header() const { __builtin_prefetch(this); }

  // Empty if no update after `known_sequence` is within both bounds, or if the writer interfered.
  std::optional<AcknowledgedUpdate> find_newest(VesselId vessel, uint64_t known_sequence,
                                                UniverseTime max_stamp,
                                                MonotonicTime max_time) const {
    const uint64_t write_number = write_number_;
    if (write_number % 2 != 0 || vessel_ != vessel || newest_sequence_ <= known_sequence)
      return std::nullopt;
    std::optional<AcknowledgedUpdate> newest;
    for (uint64_t end = count_, first = end - std::min(end, kCapacity); first < end;) {
      const uint64_t middle = (first + end) / 2;
      const AcknowledgedUpdate& update = updates_[middle % kCapacity];
      if (update.stamp <= max_stamp && update.acknowledgement_time <= max_time) {
        if (update.sequence > known_sequence) newest = update;
        first = middle + 1;
      } else {
        end = middle;
      }
    }
    return write_number_ == write_number ? newest : std::nullopt;
  }

 private:
  static constexpr uint64_t kCapacity = 40;

  // Odd during a write.
  std::atomic<uint64_t> write_number_ = 0;
  VesselId vessel_;
  uint64_t newest_sequence_ = 0;
  uint64_t count_ = 0;
  MonotonicTime slot_end_time_;
  std::array<AcknowledgedUpdate, kCapacity> updates_;
};

}  // namespace subspace::bench
