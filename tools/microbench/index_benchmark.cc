// Compares the orbit index with a full scan, and aborts if their results differ.
// Usage: index_benchmark [--catalog=FILE.tle]... [Google Benchmark flags]

#include <functional>

#include <benchmark/benchmark.h>

#include "index/head_index.h"
#include "index/scene_index.h"
#include "index/segment.h"
#include "orbit/catalog.h"
#include "unit/index/tube_generator.h"

namespace subspace {
namespace {

constexpr double kQueryRadiusM = 30e3;
// Enough distinct queries that most leaves have left the cache before they are needed again.
constexpr size_t kQueryCount = 4096;

const SolarSystem& solar_system = SolarSystem::get_built_in();
const Body& earth = solar_system.get_body(kEarth);

// No benchmark here needs a merge.
class IdleLoop final : public EventLoop {
 public:
  MonotonicTime get_time() const override { return {}; }
  uint64_t generate_random() override { return 0; }
  void post(Task) override {}
  void submit(Task) override {}
  TimerId start_timer(Duration, Task) override { return {}; }
  TimerId start_class_timer(SchedulingClass, Duration, Task) override { return {}; }
  void cancel_timer(TimerId) override {}
  Duration get_busy_time() const override { return {}; }
  Duration get_class_time(SchedulingClass) const override { return {}; }
  void run_in_background(BackgroundQueue, Task, Task) override { SUBSPACE_CHECK(false); }
};

using DrawMotion = std::function<Motion(TubeGenerator&, size_t vessel_index)>;

UniverseTime draw_epoch(TubeGenerator& generator) {
  return UniverseTime(generator.draw_integer(kYear.count()));
}

DrawMotion make_orbit_distribution(double max_altitude_m, double min_eccentricity,
                                   double max_eccentricity, double max_inclination_deg) {
  return [=](TubeGenerator& generator, size_t) {
    const double periapsis_m = earth.radius_m + generator.draw_uniform(200e3, max_altitude_m);
    const double eccentricity = generator.draw_uniform(min_eccentricity, max_eccentricity);
    const double inclination_deg = generator.draw_uniform(0, max_inclination_deg);
    return generator.draw_orbit(kEarth, draw_epoch(generator), periapsis_m, eccentricity,
                                inclination_deg);
  };
}

Motion draw_landed_motion(TubeGenerator& generator, size_t vessel_index) {
  const auto site = static_cast<double>(vessel_index % 50);
  const double latitude_deg = site - 25 + generator.draw_uniform(-0.13, 0.13);
  const double longitude_deg = 7 * site + generator.draw_uniform(-0.13, 0.13);
  return make_landed_motion(kEarth, draw_epoch(generator),
                            get_surface_position(earth, latitude_deg, longitude_deg));
}

// It is generated when a benchmark first needs it.
class Population {
 public:
  Population(size_t vessel_count, DrawMotion draw_motion)
      : vessel_count_(vessel_count), draw_motion_(std::move(draw_motion)) {}

  void measure_scan(benchmark::State& state) {
    const std::vector<Tube> queries =
        draw_queries(kQueryCount, std::chrono::seconds(state.range(0)));
    for (size_t index = 0; state.KeepRunning(); ++index) {
      const Tube& query = queries[index % kQueryCount];
      const std::vector<IndexMatch> expected = scan_entries(entries_, query);
      state.PauseTiming();
      SUBSPACE_CHECK(sort_matches(index_.find_matches(query)) == expected);
      state.ResumeTiming();
    }
  }

  void measure_query(benchmark::State& state) {
    const std::vector<Tube> queries =
        draw_queries(kQueryCount, std::chrono::seconds(state.range(0)));
    size_t match_count = 0;
    for (size_t index = 0; state.KeepRunning(); ++index) {
      match_count += index_.find_matches(queries[index % kQueryCount]).size();
    }
    state.counters["matches"] = {static_cast<double>(match_count),
                                 benchmark::Counter::kAvgIterations};
    state.counters["candidates"] = count_mean_candidates(std::span(queries).first(256));
  }

  void measure_build(benchmark::State& state) {
    generate_entries();
    while (state.KeepRunning())
      benchmark::DoNotOptimize(HeadIndex::build_segment(solar_system, entries_));
  }

  void measure_replace(benchmark::State& state) {
    generate_entries();
    HeadIndex active(loop_, solar_system);
    const size_t active_count = std::min<size_t>(4096, entries_.size());
    for (size_t index = 0; state.KeepRunning(); ++index) {
      const IndexEntry& entry = entries_[index % active_count];
      active.replace_vessel(entry.vessel, {&entry.tube, 1});
    }
  }

  void measure_scene_query(benchmark::State& state) {
    SceneIndex scenes(solar_system);
    for (const Tube& tube : draw_queries(20'000, std::chrono::seconds(state.range(0)))) {
      scenes.insert_scene(scenes.get_scene_count(), tube);
    }
    size_t match_count = 0;
    for (size_t index = 0; state.KeepRunning(); ++index) {
      match_count += scenes.find_matches(entries_[index % entries_.size()].tube).size();
    }
    state.counters["matches"] = {static_cast<double>(match_count),
                                 benchmark::Counter::kAvgIterations};
  }

 private:
  void generate_entries() {
    if (segment_) return;
    TubeGenerator generator(1);
    for (size_t index = 0; index < vessel_count_; ++index) {
      const Motion motion = draw_motion_(generator, index);
      entries_.push_back({VesselId(index + 1), {motion, 0, {motion.epoch, kEndOfTime}}});
    }
    segment_ = HeadIndex::build_segment(solar_system, entries_);
    index_.replace_range({VesselId(1), VesselId(vessel_count_)}, segment_);
  }

  // Each follows a random vessel, 1 to 50 years into the game.
  std::vector<Tube> draw_queries(size_t query_count, Milliseconds window) {
    generate_entries();
    TubeGenerator generator(2);
    std::vector<Tube> queries(query_count);
    for (Tube& query : queries) {
      const UniverseTime start = UniverseTime() + generator.draw_duration(kYear, 50 * kYear);
      query = {entries_[generator.draw_integer(vessel_count_)].tube.reference,
               kQueryRadiusM,
               {start, start + window}};
    }
    return queries;
  }

  double count_mean_candidates(std::span<const Tube> queries) const {
    size_t candidate_count = 0;
    DecodedEntries storage;
    for (const Tube& query : queries) {
      for (const Probe& probe : make_probes(PreparedTube(solar_system, query))) {
        segment_->visit_candidates(query, probe, storage, [&](const EntryPointers& candidates) {
          candidate_count += candidates.size();
        });
      }
    }
    return static_cast<double>(candidate_count) / static_cast<double>(queries.size());
  }

  size_t vessel_count_;
  DrawMotion draw_motion_;
  std::vector<IndexEntry> entries_;
  std::shared_ptr<const Segment> segment_;
  IdleLoop loop_;
  HeadIndex index_{loop_, solar_system};
};

void register_population(const std::string& name, size_t vessel_count, DrawMotion draw_motion) {
  const auto population = std::make_shared<Population>(vessel_count, std::move(draw_motion));
  const auto register_method = [&](const char* suffix, auto method) {
    const auto run = [=](benchmark::State& state) { (*population.*method)(state); };
    return benchmark::RegisterBenchmark((name + suffix).c_str(), run)
        ->Unit(benchmark::kMicrosecond);
  };
  for (auto* benchmark : {register_method("/scan", &Population::measure_scan),
                          register_method("/query", &Population::measure_query),
                          register_method("/scene_query", &Population::measure_scene_query)}) {
    benchmark->ArgName("window_s")->Arg(30)->Arg(240);
  }
  register_method("/build", &Population::measure_build);
  register_method("/replace", &Population::measure_replace);
}

Status register_catalog(std::string_view argument) {
  constexpr std::string_view kFlag = "--catalog=";
  if (!argument.starts_with(kFlag)) {
    return absl::InvalidArgumentError(
        fmt::format("unknown argument {}, expected {}FILE", argument, kFlag));
  }
  const std::string path(argument.substr(kFlag.size()));
  SUBSPACE_ASSIGN_OR_RETURN(const std::vector<CatalogEntry> catalog, read_catalog(path, earth));
  register_population(path.substr(path.rfind('/') + 1), catalog.size(),
                      [catalog](TubeGenerator&, size_t index) { return catalog[index].motion; });
  return absl::OkStatus();
}

}  // namespace
}  // namespace subspace

int main(int argument_count, char** arguments) {
  using namespace subspace;
  benchmark::Initialize(&argument_count, arguments);
  register_population("mixed", 900'000, make_orbit_distribution(2000e3, 0, 0.01, 180));
  register_population("equatorial", 200'000, make_orbit_distribution(600e3, 0, 0.01, 1));
  register_population("transfer", 100'000, make_orbit_distribution(600e3, 0.1, 0.75, 30));
  register_population("landed", 200'000, draw_landed_motion);
  for (const char* argument : std::span(arguments + 1, argument_count - 1)) {
    if (const Status status = register_catalog(argument); !status.ok()) {
      fmt::print(stderr, "{}\n", status.ToString());
      return 1;
    }
  }
  benchmark::RunSpecifiedBenchmarks();
}
