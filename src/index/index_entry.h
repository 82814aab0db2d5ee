#pragma once

#include <algorithm>
#include <span>

#include "common/ids.h"
#include "index/tube.h"

namespace subspace {

inline constexpr uint8_t kAllKindsMask = 0xFF;

struct IndexEntry {
  friend bool operator==(const IndexEntry&, const IndexEntry&) = default;

  VesselId vessel;
  Tube tube;
  // One bit for each kind that the vessel may have. Only the tubes of heads narrow it.
  uint8_t kind_mask = kAllKindsMask;
};

// An entry that meets a query.
struct IndexMatch {
  friend bool operator==(const IndexMatch&, const IndexMatch&) = default;

  VesselId vessel;
  TimeInterval interval;  // of the entry
  UniverseTime first_contact;
};

// Both ends are included, so that the last shard's range can be expressed.
struct VesselRange {
  friend auto operator<=>(const VesselRange&, const VesselRange&) = default;
  bool contains(VesselId vessel) const { return first <= vessel && vessel <= last; }

  VesselId first;
  VesselId last;
};

inline bool is_in_any_range(VesselId vessel, std::span<const VesselRange> ranges) {
  return std::ranges::any_of(ranges, [&](VesselRange range) { return range.contains(vessel); });
}

}  // namespace subspace
