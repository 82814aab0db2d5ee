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
class AcknowledgedUpdates {
 public:
  void add_update(VesselId vessel, const AcknowledgedUpdate& update) {
    ++write_number_;
    if (std::exchange(vessel_, vessel) != vessel) count_ = 0;
    if (count_ == 0 || update.acknowledgement_time >= slot_end_time_) {
      slot_end_time_ = update.acknowledgement_time + 1s;
      ++count_;
    }
    updates_[(count_ - 1) % kCapacity] = update;
    ++write_number_;
  }

  // Empty if no update is within both bounds, or if the writer interfered.
  std::optional<AcknowledgedUpdate> find_newest(VesselId vessel, UniverseTime max_stamp,
                                                MonotonicTime max_time) const {
    const uint64_t write_number = write_number_;
    if (write_number % 2 != 0 || vessel_ != vessel) return std::nullopt;
    std::optional<AcknowledgedUpdate> newest;
    for (uint64_t end = count_, first = end - std::min(end, kCapacity); first < end;) {
      const uint64_t middle = (first + end) / 2;
      const AcknowledgedUpdate& update = updates_[middle % kCapacity];
      if (update.stamp <= max_stamp && update.acknowledgement_time <= max_time) {
        newest = update;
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
  uint64_t count_ = 0;
  MonotonicTime slot_end_time_;
  std::array<AcknowledgedUpdate, kCapacity> updates_;
};

}  // namespace subspace::bench
