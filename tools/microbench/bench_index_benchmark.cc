// One node's index queries in the world of scenarios/steady.toml, with cold CPU caches as on a busy
// node. Run it from the repository root.

#include <benchmark/benchmark.h>

#include "bench/vessels.h"
#include "index/head_index.h"
#include "index/query.h"
#include "index/scene_index.h"
#include "index/segment.h"
#include "model/version.h"

namespace subspace::bench {
namespace {

// One of 16 nodes holds about a fifth of the vessels, and serves this many scenes.
constexpr size_t kPartCount = 5;
constexpr size_t kSceneCount = 15'000;
constexpr size_t kMatchBatchSize = 128;

const SolarSystem& solar_system = SolarSystem::get_built_in();

const Plan& get_plan() {
  static const Plan plan = make_plan(read_scenario("scenarios/steady.toml").value(), 1);
  return plan;
}

void evict_caches(benchmark::State& state) {
  state.PauseTiming();
  static std::vector<char> bytes(size_t{64} << 20);
  for (size_t index = 0; index < bytes.size(); index += 64) ++bytes[index];
  state.ResumeTiming();
}

Flight draw_flight(Random& random) {
  return make_initial_flight(get_plan(),
                             get_plan().bots[random.draw_index(get_plan().bots.size())]);
}

Tube draw_scene(Random& random) {
  const Motion focus = draw_flight(random).get_motion();
  return {focus, 29e3, {focus.epoch, focus.epoch + 125s}};
}

void find_vessels_of_scene(benchmark::State& state) {
  std::vector<IndexEntry> entries;
  generate_vessels(get_plan(), {0, kPartCount}, [&](const v1::ImportedVessel& imported) {
    const Motion motion =
        decode_motion(imported.vessel().state().motion(), UniverseTime(imported.stamp()));
    entries.push_back({VesselId(entries.size() + 1), {motion, 0, {motion.epoch, kEndOfTime}}});
  });
  const Level level{.source = HeadIndex::build_segment(solar_system, entries)};
  Random random(2);
  size_t match_count = 0;
  while (state.KeepRunning()) {
    evict_caches(state);
    match_count +=
        search_levels(solar_system, draw_scene(random), {}, level, UniverseTime()).size();
  }
  state.counters["matches"] = static_cast<double>(match_count);
}

// Batches hold vessels at similar distances from one body, as those of WriteMatcher do.
void find_scenes_of_batch(benchmark::State& state) {
  Random random(3);
  SceneIndex scenes(solar_system);
  for (size_t key = 0; key < kSceneCount; ++key) scenes.insert_scene(key, draw_scene(random));
  std::vector<Motion> motions(32 * kMatchBatchSize);
  for (Motion& motion : motions) {
    Flight flight = draw_flight(random);
    for (int step = 0; step < 10; ++step)
      flight.apply_thrust(flight.get_motion().epoch + 1s, 5, 0.1, 20);
    motion = flight.get_motion();
  }
  std::ranges::sort(motions, {}, [](const Motion& motion) {
    return std::pair(motion.body, norm(propagate(solar_system, motion, motion.epoch).position));
  });
  size_t candidate_count = 0;
  // Nearly all candidates already have the vessel as a member.
  const auto is_skipped = [&](uint64_t) { return ++candidate_count > 0; };
  for (size_t first = 0; state.KeepRunning(); first = (first + kMatchBatchSize) % motions.size()) {
    evict_caches(state);
    for (const Motion& motion : std::span(motions).subspan(first, kMatchBatchSize)) {
      const Tube tube{motion, 100, {motion.epoch - 640ms, kEndOfTime}};
      scenes.find_matches(tube, {&tube, 1}, is_skipped);
    }
  }
  state.counters["candidates"] = static_cast<double>(candidate_count);
}

BENCHMARK(find_vessels_of_scene)->Iterations(512)->Unit(benchmark::kMicrosecond);
BENCHMARK(find_scenes_of_batch)->Iterations(128)->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace subspace::bench
