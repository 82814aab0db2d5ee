#pragma once

#include <atomic>
#include <bit>
#include <span>
#include <vector>

#include "common/check.h"
#include "common/ids.h"

namespace subspace {

// An append-only set of a fixed capacity. While one thread appends, others may look up the prefixes
// that existed before they were given the set.
class VesselSequence {
 public:
  explicit VesselSequence(size_t capacity)
      : vessels_(capacity), slots_(std::bit_ceil(2 * capacity)) {}

  // These two belong to the appending thread. `vessel` must be new.
  std::span<const VesselId> get_vessels() const { return std::span(vessels_).first(size_); }
  void append_vessel(VesselId vessel) {
    SUBSPACE_CHECK(size_ < vessels_.size());
    std::atomic<uint32_t>& slot = slots_[find_slot(vessel, size_)];
    vessels_[size_] = vessel;
    slot.store(++size_, std::memory_order_relaxed);
  }

  bool is_in_prefix(VesselId vessel, uint32_t prefix_size) const {
    return is_filled(slots_[find_slot(vessel, prefix_size)], prefix_size);
  }

 private:
  // A slot that was filled after the prefix counts as empty.
  static bool is_filled(const std::atomic<uint32_t>& slot, uint32_t prefix_size) {
    return slot.load(std::memory_order_relaxed) - 1 < prefix_size;
  }

  // The slot of `vessel`, or the empty one that ends its probe sequence.
  size_t find_slot(VesselId vessel, uint32_t prefix_size) const {
    // Fibonacci hashing.
    size_t index = (vessel.value * 0x9e3779b97f4a7c15) >> (std::countl_zero(slots_.size()) + 1);
    while (is_filled(slots_[index], prefix_size) &&
           vessels_[slots_[index].load(std::memory_order_relaxed) - 1] != vessel)
      index = (index + 1) & (slots_.size() - 1);
    return index;
  }

  std::vector<VesselId> vessels_;
  // An index into `vessels_` plus one, or zero.
  std::vector<std::atomic<uint32_t>> slots_;
  uint32_t size_ = 0;
};

}  // namespace subspace
