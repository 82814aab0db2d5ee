#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "history/records/former_visitors.h"
#include "history/records/keys.h"
#include "model/version.h"
#include "tiering/cold_segment.h"

namespace subspace {

// Consecutive keyframes inside a burn, which a block of the object store holds. In the vessel's
// chunks, one stub takes their place: a version with the position of the first, and the reference.
// Cleanup treats it like any other version.
struct ColdRun {
  VersionPosition first;
  // Of the keyframe that follows the run.
  uint64_t end_sequence = 0;
  BlockReference block;
};

// Such a keyframe can move once it has a successor, if is_superseded_under_thrust(). Those of a
// host stay, because a Detach reads them and no write may need the object store.
bool is_burn_keyframe(const Version& version, const FormerVisitors& former_visitors);
// Otherwise the keyframe also describes the coast that follows its thrust.
bool is_superseded_under_thrust(const Motion& motion, UniverseTime successor_stamp);
// Nothing unless `version` is a stub.
std::optional<BlockReference> find_stub_reference(const Version& version);

// The manifest of one block. `runs` are in order.
std::string encode_cold_runs(VesselId vessel, std::span<const ColdRun> runs);
StatusOr<std::map<VesselId, std::vector<ColdRun>>> decode_cold_runs(const TieringChanges& changes);

// Replaces each of `runs` by a stub if `keyframes` has both its first version and its successor.
// Replicas may choose different keyframes after cleanup, but between two that they share, either
// choice meets the error bound.
void replace_cold_runs(std::vector<VersionPtr>& keyframes, std::span<const ColdRun> runs);

}  // namespace subspace
