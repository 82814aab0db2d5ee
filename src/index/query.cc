#include "index/query.h"

namespace subspace {
namespace {

constexpr size_t kPrefetchDistance = 2;

EntryPointers find_candidates(const CandidateSource& source, const Tube& query,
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

IndexQuery::IndexQuery(const SolarSystem& system, const Tube& tube, size_t max_test_count)
    : system_(system), tube_(tube), prepared_(system, tube), remaining_test_count_(max_test_count) {
  prepared_.cache_start_state();
  probes_ = make_probes(prepared_);
}

void IndexQuery::search_source(const CandidateSource& source,
                               absl::FunctionRef<bool(const IndexEntry&)> is_eligible) {
  DecodedEntries storage;
  const EntryPointers candidates = find_candidates(source, tube_, probes_, storage);
  const bool is_tested = candidates.size() <= remaining_test_count_;
  if (is_tested) remaining_test_count_ -= candidates.size();
  for (size_t index = 0; index < candidates.size(); ++index) {
    const IndexEntry* upcoming =
        candidates[std::min(index + kPrefetchDistance, candidates.size() - 1)];
    __builtin_prefetch(upcoming);
    __builtin_prefetch(&upcoming->tube.interval);
    const IndexEntry& entry = *candidates[index];
    if (!share_body_and_time(tube_, entry.tube) || !is_eligible(entry)) continue;
    is_tested ? test_entry(entry) : untested_entries_.push_back(entry);
  }
}

void IndexQuery::test_entry(const IndexEntry& entry) {
  if (const auto time = find_first_contact(prepared_, PreparedTube(system_, entry.tube)))
    matches_.push_back({entry.vessel, entry.tube.interval, *time});
}

void IndexQuery::search_levels(std::span<const Level> levels, const Level& newest,
                               absl::FunctionRef<bool(VesselId)> is_selected) {
  for (; !levels.empty(); levels = levels.subspan(1)) {
    search_source(*levels.front().source, [&](const IndexEntry& entry) {
      return is_selected(entry.vessel) && is_live(entry, levels) && !newest.replaces(entry.vessel);
    });
  }
  search_source(*newest.source, [&](const IndexEntry& entry) {
    return is_selected(entry.vessel) && is_live(entry, {&newest, 1});
  });
}

}  // namespace subspace
