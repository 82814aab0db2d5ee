#pragma once

#include <cstdint>
#include <span>

#include "common/id_map.h"
#include "common/ids.h"

namespace subspace {

// A subset of a list of feeds. Beyond 64 feeds, several share a bit.
struct FeedMask {
  bool may_contain(size_t feed_index) const { return (bits >> feed_index % 64 & 1) != 0; }
  void add_feed(size_t feed_index) { bits |= uint64_t{1} << feed_index % 64; }

  uint64_t bits = 0;
};

// For the recently written vessels of one shard, at least the feeds that have them as members. Most
// feeds do not, and the look-up that shows it misses the CPU cache in each feed's table.
class FeedMaskCache {
 public:
  void prefetch_masks(std::span<const VesselId> vessels) const {
    for (const VesselId vessel : vessels) masks_.prefetch(vessel);
  }

  // Calls `compute_mask` unless the mask is cached.
  FeedMask get_mask(VesselId vessel, const auto& compute_mask) {
    if (++lookup_count_ > kMaxLookupCount || masks_.get_size() == kMaxVesselCount) clear_masks();
    const FeedMask* mask = masks_.find(vessel);
    return mask != nullptr ? *mask : masks_[vessel] = compute_mask();
  }

  // Call the first when a feed gains a member, and the second when the list of feeds changes.
  void erase_mask(VesselId vessel) { masks_.erase(vessel); }
  void clear_masks() { *this = {}; }

 private:
  // 384 KiB.
  static constexpr size_t kMaxVesselCount = 6144;
  // Clearing drops idle vessels, and the bits of feeds that have lost a member.
  static constexpr size_t kMaxLookupCount = 131'072;

  IdMap<VesselId, FeedMask> masks_;
  size_t lookup_count_ = 0;
};

}  // namespace subspace
