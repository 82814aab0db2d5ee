#pragma once

#include "common/ids.h"
#include "index/tube.h"

namespace subspace {

struct IndexEntry {
  VesselId vessel;
  Tube tube;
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
  bool contains(VesselId vessel) const { return first <= vessel && vessel <= last; }

  VesselId first;
  VesselId last;
};

}  // namespace subspace
