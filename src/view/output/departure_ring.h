#pragma once

#include <array>
#include <string_view>
#include <utility>

#include "common/slot.h"
#include "model/version_difference.h"
#include "view/cache/held_version.h"

namespace subspace {

// The last versions of the vessels that have most recently left a cut view. The client keeps the
// same ones as bases of differences.
class DepartureRing {
 public:
  void add_departure(HeldVersionPtr version) {
    const size_t index = departure_count_++ % kRetainedDepartureCount;
    slots_[index] = get_slot(version->vessel).value;
    versions_[index] = std::move(version);
  }

  // Null if the client has no base for `vessel`.
  HeldVersionPtr take_base(VesselId vessel) {
    const std::u16string_view slots(slots_.data(), slots_.size());
    const char16_t slot = get_slot(vessel).value;
    for (size_t index = slots.find(slot); index < slots.size();
         index = slots.find(slot, index + 1)) {
      if (versions_[index] && versions_[index]->vessel == vessel)
        return std::exchange(versions_[index], nullptr);
    }
    return nullptr;
  }

 private:
  size_t departure_count_ = 0;
  // Of the vessels, so that a search reads few cache lines.
  std::array<char16_t, kRetainedDepartureCount> slots_{};
  std::array<HeldVersionPtr, kRetainedDepartureCount> versions_;
};

}  // namespace subspace
