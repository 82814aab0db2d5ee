#pragma once

#include <optional>
#include <vector>

#include "history/archive/deviation.h"
#include "index/index_entry.h"
#include "model/version.h"

namespace subspace {

// A vessel's path is covered by its closed tubes, then by `open_tube`, and from `head_start` by the
// tubes of its head.
struct TubeState {
  // A cache, which no result depends on: a recent state of the reference of `open_tube`.
  CoastSample reference_sample;
  // Grows over superseded motions until it would become too wide.
  std::optional<Tube> open_tube;
  // Since when the head's motion has been in effect. Events that repeat a motion do not change it.
  UniverseTime head_start;
};

// Accounts for `successor` superseding `head`, and appends any tubes that this closes to
// `closed_tubes`. Returns whether the result of make_current_tubes() has changed.
bool advance_tubes(const SolarSystem& system, const Version& head, const Version& successor,
                   TubeState& state, std::vector<IndexEntry>& closed_tubes);

// The same for a successor at `stamp` that has another motion and is no removal. Returns whether
// the open tube has been replaced.
bool end_head_motion(const SolarSystem& system, const Version& head, UniverseTime stamp,
                     TubeState& state, std::vector<IndexEntry>& closed_tubes);

// The tubes of a vessel that are not closed.
struct CurrentTubes {
  std::vector<Tube> tubes;
  // As in IndexEntry.
  uint8_t kind_mask = kAllKindsMask;
};

CurrentTubes make_current_tubes(const SolarSystem& system, const Version& head,
                                const TubeState& state);

}  // namespace subspace
