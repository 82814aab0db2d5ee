#include "index/scene_index.h"

#include <algorithm>

#include "common/prefetch.h"
#include "index/filter.h"

namespace subspace {

struct SceneIndex::Scene {
  uint64_t key;
  PreparedTube tube;
  size_t table_index = 0;
  // The table writes to them, so they never move.
  std::vector<uint32_t> row_indexes;
};

namespace {

// A table is sorted in one task, which then takes about 2 ms. A larger one would be hardly more
// selective.
constexpr size_t kMaxTableRowCount = 8192;

// A tube that ends within seconds of its epoch spans much less than its orbit does.
std::optional<RadialRange> find_short_radial_range(const SolarSystem& system, const Tube& tube) {
  const Motion& motion = tube.reference;
  if (motion.is_landed || tube.interval.start < motion.epoch ||
      tube.interval.end > motion.epoch + 3s)
    return std::nullopt;
  const Body& body = system.get_body(motion.body);
  const auto [position, velocity] = make_conic(body, motion).get_initial_state();
  const double distance_m = norm(position);
  const double duration_s = to_seconds(tube.interval.end - motion.epoch);
  // Gravity is at most four times as strong until the distance has halved.
  const double max_gravity = 4 * body.mu / (distance_m * distance_m);
  const double change_m = (norm(velocity) + max_gravity * duration_s / 2) * duration_s +
                          get_effective_radius(tube, tube.interval.start);
  if (!(change_m < distance_m / 2)) return std::nullopt;
  return RadialRange{distance_m - change_m, distance_m + change_m};
}

}  // namespace

SceneIndex::SceneIndex(const SolarSystem& system)
    : system_(system), probes_(system.get_bodies().size() + 1) {}

SceneIndex::~SceneIndex() = default;

void SceneIndex::insert_scene(uint64_t key, const Tube& tube) {
  erase_scene(key);
  auto scene = std::make_unique<Scene>(Scene{key, PreparedTube(system_, tube)});
  scene->tube.cache_start_state();
  const SceneSummary summary{key, tube.interval, &scene->tube};

  const std::vector<Probe> probes = make_probes(scene->tube);
  scene->row_indexes.resize(probes.size());
  std::vector<ProbeTable>& tables = probes_[tube.reference.body.value];
  const auto has_capacity = [](const ProbeTable& table) {
    return table.get_row_count() < kMaxTableRowCount;
  };
  scene->table_index = std::ranges::find_if(tables, has_capacity) - tables.begin();
  if (scene->table_index == tables.size()) tables.emplace_back();
  for (size_t index = 0; index < probes.size(); ++index)
    tables[scene->table_index].insert_row(probes[index], summary, scene->row_indexes[index]);
  scenes_.emplace(key, std::move(scene));
}

void SceneIndex::erase_scene(uint64_t key) {
  const auto found = scenes_.find(key);
  if (found == scenes_.end()) return;
  const Scene& scene = *found->second;
  ProbeTable& table = probes_[scene.tube.get_body().id.value][scene.table_index];
  // Each erasure may change the later indexes.
  for (const uint32_t& row_index : scene.row_indexes) table.erase_row(row_index);
  scenes_.erase(found);
}

std::vector<SceneMatch> SceneIndex::find_matches(
    const Tube& envelope, std::span<const Tube> tubes,
    absl::FunctionRef<bool(uint64_t key)> is_skipped) const {
  Candidates candidates = find_candidates(envelope);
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

SceneIndex::Candidates SceneIndex::find_candidates(const Tube& tube) const {
  const bool is_landed = tube.reference.is_landed;
  const OrbitKey key = make_orbit_key(system_, tube);
  const RadialRange range =
      find_short_radial_range(system_, tube).value_or(get_radial_range(key, is_landed));
  ProbeSelection selection;
  Candidates candidates;
  for (const ProbeTable& table : probes_[tube.reference.body.value]) {
    selection.clear();
    table.select_rows(range, tube.interval.start, selection);
    filter_probes(key, is_landed, selection);
    append_selected_values(selection, candidates);
  }
  return candidates;
}

}  // namespace subspace
