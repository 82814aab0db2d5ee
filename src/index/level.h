#pragma once

#include <algorithm>
#include <memory>
#include <span>
#include <string>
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
  // Empty if the level is in memory.
  std::string file_name;
};

// `entry` belongs to levels.front().
inline bool is_live(const IndexEntry& entry, std::span<const Level> levels, UniverseTime floor) {
  const auto erases = [&](VesselRange range) { return range.contains(entry.vessel); };
  const auto replaces = [&](const Level& level) { return level.replaces(entry.vessel); };
  return entry.tube.interval.end > floor &&
         std::ranges::none_of(levels.front().erased_ranges, erases) &&
         std::ranges::none_of(levels.subspan(1), replaces);
}

}  // namespace subspace
