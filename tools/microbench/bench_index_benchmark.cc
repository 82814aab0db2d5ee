// One node's index queries in the world of scenarios/steady.toml, with cold CPU caches as on a busy
// node. Run it from the repository root.

#include <benchmark/benchmark.h>

#include "bench/vessels.h"
#include "index/head_index.h"
#include "index/past_index.h"
#include "index/query.h"
#include "index/scene_index.h"
#include "index/segment.h"
#include "index/segment_compaction.h"
#include "model/version.h"
#include "storage/posix_file_system.h"
#include "support/temporary_directory.h"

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
    const Tube scene = draw_scene(random);
    IndexQuery query(solar_system, scene);
    query.search_levels({&level, 1}, [](VesselId) { return true; });
    match_count += query.find_matches().size();
  }
  state.counters["matches"] = static_cast<double>(match_count);
}

// At the mean rate of the bot's warps and moves.
UniverseTime get_time_after(const BotPlan& bot, double hour_count) {
  const bool warps = get_plan().scenario.cohorts[bot.cohort_index].activity[Activity::kWarping] > 0;
  const double group_rate = bot.first_move_s ? 4 : 1;
  return UniverseTime(bot.subspace.value) +
         to_milliseconds(hour_count * 3600 * (warps ? 7200 : group_rate));
}

// Each bot closes the tubes of 7 vessels an hour, which have existed for 80 real minutes on
// average.
SavedIndex build_past_index(FileSystem& files, int64_t hour_count, size_t size_divisor) {
  constexpr size_t kTubesPerNodeHour = 60'000 * 7 * 3 / 16;
  const size_t file_size = PastIndexOptions().max_segment_entry_count / size_divisor;
  const size_t tube_count = hour_count * kTubesPerNodeHour / size_divisor;
  SegmentCompactor compactor{solar_system, files, file_size, UniverseTime(), /*next_file_id=*/0};
  SavedIndex index;
  Random random(4);
  std::vector<IndexEntry> entries;
  for (size_t number = 1; number <= tube_count; ++number) {
    const BotPlan& bot = get_plan().bots[random.draw_index(get_plan().bots.size())];
    const double hour = static_cast<double>(number * size_divisor) / kTubesPerNodeHour;
    const TimeInterval interval{get_time_after(bot, hour),
                                get_time_after(bot, hour + random.draw_exponential(1.33)) + 1ms};
    const Motion motion =
        draw_launch_motion(get_plan().sites[bot.site_index], interval.start, random);
    entries.push_back({VesselId(number), {motion, 100, interval}});
    if (entries.size() < file_size && number < tube_count) continue;
    SUBSPACE_CHECK(compactor.add_entries(std::exchange(entries, {}), index).ok());
    while (compactor.compact_once(index).value()) {
    }
    SUBSPACE_CHECK(commit_saved_index(files, index).ok());
  }
  return index;
}

// The arguments are the hours of history, and a divisor of both the tubes and the size of a file.
void find_past_vessels_of_scene(benchmark::State& state) {
  const TemporaryDirectory directory;
  const auto files = open_posix_file_system(directory.get_path()).value();
  const SavedIndex index = build_past_index(*files, state.range(0), state.range(1));
  Random random(5);
  size_t candidate_count = 0;
  while (state.KeepRunning()) {
    const BotPlan& bot = get_plan().bots[random.draw_index(get_plan().bots.size())];
    const UniverseTime time = get_time_after(bot, static_cast<double>(state.range(0)));
    const Tube scene{
        get_plan().sites[bot.site_index].make_motion_at(time), 29e3, {time, time + 125s}};
    IndexQuery query(solar_system, scene);
    for (const SavedSegment& segment : index.segments) {
      query.search_source(*segment.file, [&](const IndexEntry&) { return ++candidate_count > 0; });
    }
  }
  state.counters["files"] = static_cast<double>(index.segments.size());
  state.counters["candidates"] = {static_cast<double>(candidate_count),
                                  benchmark::Counter::kAvgIterations};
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
BENCHMARK(find_past_vessels_of_scene)
    ->Args({1, 1})
    ->Args({24, 1})
    ->Args({720, 16})
    ->Iterations(20'000)
    ->Unit(benchmark::kMicrosecond);
BENCHMARK(find_scenes_of_batch)->Iterations(128)->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace subspace::bench
