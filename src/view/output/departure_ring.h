#pragma once

#include <array>
#include <string_view>
#include <utility>

#include "common/slot.h"
#include "model/version_difference.h"
#include "view/cache/held_version.h"
#include "view/tag_search.h"

namespace subspace {

// The last versions of the vessels that have most recently left a cut view. The client keeps the
// same ones as bases of differences.
class DepartureRing {
 public:
  void add_departure(HeldVersionPtr version) {
    const size_t index = departure_count_++ % kRetainedDepartureCount;
    tags_[index] = get_tag(version->vessel);
    vessels_[index] = version->vessel;
    versions_[index] = std::move(version);
  }

  // Null if the client has no base for `vessel`.
  HeldVersionPtr take_base(VesselId vessel) {
    const size_t found = find_tagged_index(
        {tags_.data(), tags_.size()}, get_tag(vessel),
        [&](size_t index) { return vessels_[index] == vessel && versions_[index]; });
    return found == tags_.size() ? nullptr : std::exchange(versions_[found], nullptr);
  }

 private:
  static char get_tag(VesselId vessel) { return static_cast<char>(get_slot(vessel).value); }

  size_t departure_count_ = 0;
  // Parallel.
  std::array<char, kRetainedDepartureCount> tags_{};
  std::array<VesselId, kRetainedDepartureCount> vessels_;
  std::array<HeldVersionPtr, kRetainedDepartureCount> versions_;
};

}  // namespace subspace
