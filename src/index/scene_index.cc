#include "index/scene_index.h"

#include <algorithm>

#include "common/prefetch.h"
#include "index/filter.h"

namespace subspace {

struct SceneIndex::Scene {
  uint64_t key;
  PreparedTube tube;
  size_t table_index = 0;
  absl::InlinedVector<uint32_t, 4> probe_ids;
};

namespace {

// A table is rebuilt in one task, which then takes about 4 ms.
constexpr size_t kMaxTableProbeCount = 32'768;

}  // namespace

SceneIndex::SceneIndex(const SolarSystem& system)
    : system_(system), probes_(system.get_bodies().size() + 1) {}

SceneIndex::~SceneIndex() = default;

void SceneIndex::insert_scene(uint64_t key, const Tube& tube) {
  erase_scene(key);
  auto scene = std::make_unique<Scene>(Scene{key, PreparedTube(system_, tube)});
  scene->tube.cache_start_state();
  const SceneSummary summary{key, tube.interval, &scene->tube};

  std::vector<ProbeTable>& tables = probes_[tube.reference.body.value];
  const auto has_capacity = [](const ProbeTable& table) {
    return table.get_probe_count() < kMaxTableProbeCount;
  };
  scene->table_index = std::ranges::find_if(tables, has_capacity) - tables.begin();
  if (scene->table_index == tables.size()) tables.emplace_back();
  for (const Probe& probe : make_probes(scene->tube))
    scene->probe_ids.push_back(tables[scene->table_index].insert_probe(probe, summary));
  scenes_.emplace(key, std::move(scene));
}

void SceneIndex::erase_scene(uint64_t key) {
  const auto found = scenes_.find(key);
  if (found == scenes_.end()) return;
  const Scene& scene = *found->second;
  ProbeTable& table = probes_[scene.tube.get_body().id.value][scene.table_index];
  for (const uint32_t id : scene.probe_ids) table.erase_probe(id);
  scenes_.erase(found);
}

std::vector<SceneMatch> SceneIndex::find_matches(
    const Tube& envelope, std::span<const Tube> tubes,
    absl::FunctionRef<bool(uint64_t key)> is_skipped) const {
  SceneCandidates candidates = find_candidates(envelope);
  std::ranges::sort(candidates, {}, &SceneSummary::key);
  candidates.erase(std::ranges::unique(candidates, {}, &SceneSummary::key).begin(),
                   candidates.end());

  absl::InlinedVector<std::optional<PreparedTube>, 2> prepared(tubes.size());
  std::vector<SceneMatch> matches;
  for (const SceneSummary* candidate : candidates) {
    if (!candidate->interval.overlaps(envelope.interval) || is_skipped(candidate->key)) continue;
    prefetch_object(candidate->tube);
    for (size_t index = 0; index < tubes.size(); ++index) {
      if (!candidate->interval.overlaps(tubes[index].interval)) continue;
      std::optional<PreparedTube>& vessel = prepared[index];
      if (!vessel) vessel.emplace(system_, tubes[index]);
      if (const auto time = find_first_contact(*candidate->tube, *vessel)) {
        matches.push_back({candidate->key, *time});
        break;
      }
    }
  }
  return matches;
}

SceneCandidates SceneIndex::find_candidates(const Tube& tube) const {
  const BoundsQuery query(system_, tube);
  SceneCandidates candidates;
  for (const ProbeTable& table : probes_[tube.reference.body.value])
    table.find_scenes(query, candidates);
  return candidates;
}

}  // namespace subspace
