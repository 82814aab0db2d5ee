#pragma once

#include <algorithm>
#include <memory>
#include <span>
#include <vector>

#include "common/hash_map.h"
#include "index/entry_source.h"

namespace subspace {

// One immutable run of a log-structured index. Sequences of levels are ordered oldest first.
struct Level {
  bool replaces(VesselId vessel) const {
    return replaced_vessels && replaced_vessels->contains(vessel);
  }

  std::shared_ptr<const EntrySource> source;
  // The entries of these vessels in older levels are obsolete. May be null.
  std::shared_ptr<const HashSet<VesselId>> replaced_vessels;
  // The entries of these vessels in this level are obsolete.
  std::vector<VesselRange> erased_ranges;
};

// `entry` belongs to levels.front().
inline bool is_live(const IndexEntry& entry, std::span<const Level> levels) {
  const auto replaces = [&](const Level& level) { return level.replaces(entry.vessel); };
  return !is_in_any_range(entry.vessel, levels.front().erased_ranges) &&
         std::ranges::none_of(levels.subspan(1), replaces);
}

}  // namespace subspace
