#include "index/scene_index.h"

#include <algorithm>
#include <bit>

#include "index/filter.h"
#include "index/row_table.h"

namespace subspace {

struct SceneIndex::Scene {
  struct RowAddress {
    int32_t shell_number;
    uint32_t row_index;
  };

  uint64_t key;
  PreparedTube tube;
  std::vector<RowAddress> rows;
};

// The probes at about one distance from a body. A query skips the shells outside its radial range.
struct SceneIndex::Shell {
  int32_t number = 0;
  // Only grows, until the shell is empty and is removed.
  RadialRange range;
  RowTable<ProbeColumn, const Scene*> probes;
};

namespace {

// The leading bits of a float are a logarithmic scale: 128 shells per doubling of the distance, or
// 33 km each in low orbit. Margins are classified by powers of 16, so that one wide probe does not
// widen a shell of narrow ones. Equatorial probes are kept apart for the azimuth filter.
int32_t get_shell_number(const Probe& probe) {
  return (std::bit_cast<int32_t>(probe[ProbeColumn::kDistance]) & ~0xffff) |
         (is_equatorial(probe) ? 0x100 : 0) |
         std::bit_cast<int32_t>(probe[ProbeColumn::kDistanceMargin]) >> 25;
}

}  // namespace

SceneIndex::SceneIndex(const SolarSystem& system)
    : system_(system), shells_(system.get_bodies().size() + 1) {}

SceneIndex::~SceneIndex() = default;

void SceneIndex::insert_scene(uint64_t key, const Tube& tube) {
  erase_scene(key);
  auto scene = std::make_unique<Scene>(Scene{key, PreparedTube(system_, tube)});
  scene->tube.cache_start_state();
  for (const Probe& probe : make_probes(scene->tube)) {
    Shell& shell = get_shell(tube.reference.body, get_shell_number(probe));
    shell.range.extend(get_radial_range(probe));
    scene->rows.push_back({shell.number, shell.probes.insert_row(probe, scene.get())});
  }
  scenes_.emplace(key, std::move(scene));
}

void SceneIndex::erase_scene(uint64_t key) {
  const auto found = scenes_.find(key);
  if (found == scenes_.end()) return;
  const BodyId body = found->second->tube.get_body().id;
  for (const Scene::RowAddress row : found->second->rows) {
    Shell& shell = get_shell(body, row.shell_number);
    shell.probes.erase_row(row.row_index);
    if (shell.probes.get_row_count() > 0) continue;
    std::erase_if(shells_[body.value],
                  [&](const Shell& other) { return other.number == row.shell_number; });
  }
  scenes_.erase(found);
}

std::vector<SceneMatch> SceneIndex::find_matches(const Tube& vessel_tube) const {
  const bool is_landed = vessel_tube.reference.is_landed;
  const OrbitKey key = make_orbit_key(system_, vessel_tube);
  const RadialRange range = get_radial_range(key, is_landed);
  std::vector<const Scene*> candidates;
  for (const Shell& shell : shells_[vessel_tube.reference.body.value]) {
    if (!shell.range.overlaps(range)) continue;
    shell.probes.scan_rows(
        [&](const ProbeBlock& probes) { return filter_probes(key, is_landed, probes); },
        [&](const Scene* scene) {
          if (share_body_and_time(scene->tube.get_tube(), vessel_tube)) candidates.push_back(scene);
        });
  }
  if (candidates.empty()) return {};
  std::ranges::sort(candidates, {}, &Scene::key);
  candidates.erase(std::unique(candidates.begin(), candidates.end()), candidates.end());

  const PreparedTube vessel(system_, vessel_tube);
  std::vector<SceneMatch> matches;
  for (const Scene* scene : candidates) {
    if (const auto time = find_first_contact(scene->tube, vessel))
      matches.push_back({scene->key, *time});
  }
  return matches;
}

SceneIndex::Shell& SceneIndex::get_shell(BodyId body, int32_t shell_number) {
  std::vector<Shell>& shells = shells_[body.value];
  const auto shell = std::ranges::lower_bound(shells, shell_number, {}, &Shell::number);
  if (shell != shells.end() && shell->number == shell_number) return *shell;
  return *shells.insert(shell, Shell{.number = shell_number});
}

}  // namespace subspace
