#include <benchmark/benchmark.h>

#include "bench/flight.h"
#include "bench/update_tag.h"
#include "client/difference_decoder.h"
#include "common/check.h"
#include "support/random_updates.h"

namespace subspace::bench {
namespace {

constexpr size_t kUpdateCount = 4096;
constexpr size_t kVersionsPerFrame = 16;

// A bot's updates. The arguments are their interval in ms, and the acceleration in mm/s^2.
std::vector<v1::VesselVersion> record_flight(const benchmark::State& state) {
  const Milliseconds interval(state.range(0));
  const Site site(kEarth, {6.8e6, 0.001, 51, 20, 0, 0});
  UniverseTime stamp = UniverseTime() + 365 * kDay;
  Flight flight(site, stamp, Random(1));
  Version version{.vessel = VesselId(0x9abc'0000'0000'0020),
                  .sequence = 1000,
                  .payload = std::string(128, 'x')};
  std::vector<v1::VesselVersion> versions(kUpdateCount + 1);
  for (v1::VesselVersion& message : versions) {
    version.stamp = stamp = stamp + interval;
    if (state.range(1) == 0) {
      flight.coast_to(stamp);
    } else {
      flight.apply_thrust(stamp, static_cast<double>(state.range(1)) / 1000, 0.1, 1000);
    }
    ++version.sequence;
    version.motion = flight.get_motion();
    version.attitude = flight.draw_attitude();
    UpdateTag(MonotonicTime(Milliseconds(stamp.value)), interval, {}, 0).write_to(version.payload);
    encode_version_without_attributes(version, message);
  }
  return versions;
}

void measure_encoding(benchmark::State& state) {
  const std::vector<v1::VesselVersion> versions = record_flight(state);
  std::vector<VersionFields> fields;
  for (const v1::VesselVersion& version : versions) fields.push_back(get_version_fields(version));
  std::array<char, get_max_difference_bytes(128)> record;
  size_t total_bytes = 0;
  while (state.KeepRunningBatch(kUpdateCount)) {
    for (size_t index = 0; index < kUpdateCount; ++index) {
      total_bytes += encode_difference(fields[index], fields[index + 1], record.data());
    }
  }
  state.counters["bytes"] = {static_cast<double>(total_bytes), benchmark::Counter::kAvgIterations};
  state.counters["whole_bytes"] = static_cast<double>(versions.back().ByteSizeLong());
}

// From a frame's bytes to messages. The time is per version.
template <bool kUsesDifferences>
void measure_decoding(benchmark::State& state) {
  const std::vector<v1::VesselVersion> versions = record_flight(state);
  std::vector<std::string> frames;
  v1::ViewUpdate pending;
  for (size_t index = 0; index < versions.size(); ++index) {
    if (kUsesDifferences && index > 0) {
      pending.mutable_differences()->append(make_difference(versions[index - 1], versions[index]));
    } else {
      *pending.add_versions() = versions[index];
    }
    if (index % kVersionsPerFrame == 0)
      frames.push_back(std::exchange(pending, {}).SerializeAsString());
  }
  DifferenceDecoder decoder;
  alignas(8) std::array<char, 16'384> block;
  while (state.KeepRunningBatch(kUpdateCount)) {
    for (const std::string& frame : frames) {
      google::protobuf::Arena arena(block.data(), block.size());
      auto* update = google::protobuf::Arena::CreateMessage<v1::ViewUpdate>(&arena);
      DecodingBuffer buffer;
      SUBSPACE_CHECK(update->ParseFromString(frame));
      if (kUsesDifferences) SUBSPACE_CHECK(decoder.decode_update(*update, buffer).ok());
    }
  }
}

void add_flights(benchmark::internal::Benchmark* benchmark) {
  benchmark->Args({50, 300})
      ->Args({200, 5000})
      ->Args({1000, 5000})
      ->Args({5000, 0})
      ->Args({120'000, 0});
}

BENCHMARK(measure_encoding)->Apply(add_flights);
BENCHMARK(measure_decoding<true>)->Args({200, 5000});
BENCHMARK(measure_decoding<false>)->Args({200, 5000});

}  // namespace
}  // namespace subspace::bench
