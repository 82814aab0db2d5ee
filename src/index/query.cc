#include "index/query.h"

namespace subspace {
namespace {

constexpr size_t kPrefetchDistance = 2;

EntryPointers find_candidates(const EntrySource& source, const Tube& query,
                              std::span<const Probe> probes, DecodedEntries& storage) {
  EntryPointers candidates;
  for (const Probe& probe : probes) source.append_candidates(query, probe, candidates, storage);
  if (probes.size() > 1) {
    // Not by sorting, because an order that depends on addresses would not replay in a simulation.
    HashSet<const IndexEntry*> seen;
    std::erase_if(candidates, [&](const IndexEntry* entry) { return !seen.insert(entry).second; });
  }
  return candidates;
}

}  // namespace

std::vector<IndexMatch> search_levels(const SolarSystem& system, const Tube& query,
                                      std::span<const Level> levels, const Level& newest,
                                      UniverseTime floor) {
  PreparedTube prepared(system, query);
  prepared.cache_start_state();
  const std::vector<Probe> probes = make_probes(prepared);
  std::vector<IndexMatch> matches;

  const auto search_level = [&](const Level& level, const auto& is_eligible) {
    DecodedEntries storage;
    const EntryPointers candidates = find_candidates(*level.source, query, probes, storage);
    for (size_t index = 0; index < candidates.size(); ++index) {
      const IndexEntry* upcoming =
          candidates[std::min(index + kPrefetchDistance, candidates.size() - 1)];
      __builtin_prefetch(upcoming);
      __builtin_prefetch(&upcoming->tube.interval);
      const IndexEntry& entry = *candidates[index];
      if (!share_body_and_time(query, entry.tube) || !is_eligible(entry)) continue;
      if (const auto time = find_first_contact(prepared, PreparedTube(system, entry.tube))) {
        matches.push_back({entry.vessel, entry.tube.interval, *time});
      }
    }
  };
  for (; !levels.empty(); levels = levels.subspan(1)) {
    search_level(levels.front(), [&](const IndexEntry& entry) {
      return is_live(entry, levels, floor) && !newest.replaces(entry.vessel);
    });
  }
  search_level(newest,
               [&](const IndexEntry& entry) { return is_live(entry, {&newest, 1}, floor); });
  return matches;
}

}  // namespace subspace
