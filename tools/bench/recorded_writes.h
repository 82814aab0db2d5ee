#pragma once

#include <array>
#include <atomic>
#include <vector>

#include "bench/enum_array.h"
#include "common/ids.h"
#include "common/time.h"

namespace subspace::bench {

inline constexpr Milliseconds kMinRecordedBurn = 12s;

struct RecordedWrite {
  enum class Kind { kBurnEnd, kDock, kRemoval, kCount };

  VesselId vessel;
  // A station that has the vessel in view.
  VesselId station;
  UniverseTime stamp;
  MonotonicTime time;
};

// The first writes of each kind in a run, which tours visit. All workers share it.
class RecordedWrites {
 public:
  void add_write(RecordedWrite::Kind kind, const RecordedWrite& write) {
    const size_t index = counts_[kind]++;
    if (index >= kCapacity) return;
    slots_[kind][index].write = write;
    slots_[kind][index].is_filled = true;
  }

  std::vector<RecordedWrite> list_writes(RecordedWrite::Kind kind) const {
    std::vector<RecordedWrite> writes;
    for (const Slot& slot : slots_[kind]) {
      if (slot.is_filled) writes.push_back(slot.write);
    }
    return writes;
  }

 private:
  static constexpr size_t kCapacity = 8192;

  struct Slot {
    RecordedWrite write;
    std::atomic<bool> is_filled;
  };

  EnumArray<RecordedWrite::Kind, std::atomic<size_t>> counts_{};
  EnumArray<RecordedWrite::Kind, std::array<Slot, kCapacity>> slots_{};
};

}  // namespace subspace::bench
