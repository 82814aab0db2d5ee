#include "shard/clocks/floor_delay.h"

#include <algorithm>

namespace subspace {
namespace {

constexpr int kMaxSamplesPerDelay = 64;

}  // namespace

UniverseTime FloorDelay::add_sample(const SampleFloorCommand& command) {
  std::vector<Sample>& samples = samples_.get_mutable();
  // A universe without accounts keeps its floor, and the delay counts from its first account.
  if (command.earliest_time == kEndOfTime) {
    samples.clear();
    return {};
  }
  const Milliseconds delay(command.delay_ms);
  const auto get_age = [&](const Sample& sample) { return context_.now - sample.time; };
  if (samples.empty() || get_age(samples.back()) > delay / kMaxSamplesPerDelay) {
    samples.push_back({context_.now, kEndOfTime});
  }
  samples.back().earliest_time = std::min(samples.back().earliest_time, command.earliest_time);
  while (samples.size() > 1 && get_age(samples[1]) >= delay) samples.erase(samples.begin());
  if (get_age(samples.front()) < delay) return {};
  return std::ranges::min(samples, {}, &Sample::earliest_time).earliest_time;
}

}  // namespace subspace
