#pragma once

#include <nlohmann/json.hpp>

#include "bench/run_result.h"
#include "bench/shared_state.h"

// The JSON form of what a run has observed. Only one version of the benchmark needs to read it.

template <>
struct nlohmann::adl_serializer<subspace::Duration> {
  static void to_json(json& target, subspace::Duration value) { target = value.count(); }
  static void from_json(const json& source, subspace::Duration& value) {
    value = subspace::Duration(source.get<int64_t>());
  }
};

namespace subspace::bench {

using RawJson = nlohmann::json;

template <typename Enum, typename Value>
void to_json(RawJson& target, const EnumArray<Enum, Value>& array) {
  target = array.values;
}
template <typename Enum, typename Value>
void from_json(const RawJson& source, EnumArray<Enum, Value>& array) {
  source.get_to(array.values);
}

// Pairs of a bucket's index and count.
inline void to_json(RawJson& target, const Histogram& histogram) {
  std::map<size_t, uint64_t> counts;
  for (size_t index = 0; index < histogram.get_buckets().size(); ++index) {
    if (const uint64_t count = histogram.get_buckets()[index]; count > 0) counts[index] = count;
  }
  target = counts;
}
inline void from_json(const RawJson& source, Histogram& histogram) {
  const std::span<uint64_t> buckets = histogram.get_buckets();
  for (const auto& [index, count] : source.get<std::map<size_t, uint64_t>>())
    buckets[std::min(index, buckets.size() - 1)] += count;
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Statistics, waits, counts, refusals, state_durations, bot_lag,
                                   view_size)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FaultGaps, write_gap, view_gap)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FaultObservation, all, after_return, waits_after_return)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ThreadKey, node, is_gateway_only, name)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProcessUsage, cpu_s, memory_bytes, threads)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Sample, online_count, subspace_count, counts, bots, server,
                                   steal_time_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PartSummary, number, part_count, host, player_count, nodes,
                                   start_time_ns, clock_uncertainty_ms, clock_drift_ms,
                                   server_cpu_cores, bot_cpu_cores, steal_cores, bot_lag_p99_ms)

// Of a scenario, the fields on which a report depends.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Cohort, name, label, is_measured)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Phase, name, at_s, wait_limit_factor)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Fault, at_s, duration_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Scenario, duration_s, max_bot_lag_ms, cohorts, phases, faults)

}  // namespace subspace::bench
