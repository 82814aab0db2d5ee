#pragma once

#include "common/slot.h"
#include "index/index_entry.h"
#include "index/quantized_leaf.h"

namespace subspace {

// Conditions on the entries of a scan. A source may pass entries that fail them.
struct EntryFilter {
  // The vessel is on an orbit that meets them, at least if its tube has no radius.
  struct OrbitBounds {
    bool may_select(const QuantizedLeaf& leaf, size_t row, const PhaseKey& key) const;

    RadialRange periapsis;
    RadialRange apoapsis;
    // Of the z component of the orbit's unit normal.
    double min_normal_z = -1;
    double max_normal_z = 1;
  };

  // Every selected vessel is within it.
  RadialRange get_distances() const {
    return orbit ? RadialRange{orbit->periapsis.low, orbit->apoapsis.high}
                 : RadialRange{0, kUnbounded};
  }

  uint8_t kind_mask = kAllKindsMask;
  Slot first_slot;
  Slot last_slot;
  std::optional<OrbitBounds> orbit;
};

}  // namespace subspace
