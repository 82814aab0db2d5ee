#include <benchmark/benchmark.h>

#include "orbit/elements.h"
#include "orbit/trajectory.h"

namespace subspace {
namespace {

constexpr size_t kMotionCount = 1024;

const SolarSystem& solar_system = SolarSystem::get_built_in();

// The benchmark's second argument is the eccentricity in thousandths.
std::vector<Motion> make_motions(const benchmark::State& state) {
  const double eccentricity = static_cast<double>(state.range(1)) / 1000;
  std::vector<Motion> motions;
  for (double angle = 0; motions.size() < kMotionCount; angle += 137.5) {
    const OrbitalElements elements{
        (6.8e6 + angle) / (1 - eccentricity), eccentricity, 51, 0, 0, angle};
    motions.push_back(
        make_motion(kEarth, {}, compute_state(elements, solar_system.get_body(kEarth).mu)));
  }
  return motions;
}

void measure_propagate(benchmark::State& state) {
  const std::vector<Motion> motions = make_motions(state);
  for (size_t index = 0; state.KeepRunning(); ++index) {
    benchmark::DoNotOptimize(
        propagate(solar_system, motions[index % kMotionCount], UniverseTime(state.range(0))));
  }
}

void measure_locate(benchmark::State& state) {
  const std::vector<Motion> motions = make_motions(state);
  for (size_t index = 0; state.KeepRunning(); ++index) {
    benchmark::DoNotOptimize(
        locate(solar_system, motions[index % kMotionCount], UniverseTime(state.range(0))));
  }
}

void measure_prepared(benchmark::State& state) {
  std::vector<Propagator> propagators;
  for (const Motion& motion : make_motions(state)) propagators.emplace_back(solar_system, motion);
  for (size_t index = 0; state.KeepRunning(); ++index) {
    benchmark::DoNotOptimize(
        propagators[index % kMotionCount].get_state(UniverseTime(state.range(0))));
  }
}

void add_arguments(benchmark::internal::Benchmark* benchmark) {
  benchmark->ArgNames({"elapsed_ms", "eccentricity_permille"});
  benchmark->Args({200, 1})
      ->Args({30'000, 1})
      ->Args({31'536'000'000, 1})
      ->Args({31'536'000'000, 730});
}

BENCHMARK(measure_propagate)->Apply(add_arguments);
BENCHMARK(measure_locate)->Apply(add_arguments);
BENCHMARK(measure_prepared)->Apply(add_arguments);

}  // namespace
}  // namespace subspace
