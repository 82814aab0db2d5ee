#pragma once

#include <span>
#include <vector>

#include "model/version.h"

// A Detach does not write to the host, whose versions go on listing the visitor. These entries tell
// which of those versions no Detach can need, so that their burns can move to the object store.

namespace subspace {

struct FormerVisitor {
  VesselId id;
  UniverseTime detach_stamp;
  // Of its next dock to the same host.
  UniverseTime dock_stamp = kEndOfTime;
};
using FormerVisitors = std::vector<FormerVisitor>;

// Returns false if `visitors` has that Detach already. Drops the oldest entry of a full list.
bool add_former_visitor(FormerVisitors& visitors, const FormerVisitor& visitor);
void set_dock_stamps(FormerVisitors& visitors, std::span<const Version> host_versions);
// Whether `host` lists a visitor that had not detached by its stamp.
bool has_docked_visitor(const Version& host, const FormerVisitors& visitors);

}  // namespace subspace
