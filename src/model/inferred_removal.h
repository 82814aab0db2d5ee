#pragma once

#include "common/ids.h"
#include "subspace/v1/vessel.pb.h"

namespace subspace {

// The tracked version of a vessel that has existed and no longer does. Its sequence is 0, because
// cleanup may have deleted the removal itself.
inline v1::VesselVersion make_inferred_removal(VesselId vessel) {
  v1::VesselVersion removal;
  removal.set_vessel_id(vessel.value);
  removal.set_write_kind(v1::WRITE_KIND_REMOVE);
  removal.mutable_attributes();
  return removal;
}

}  // namespace subspace
