#include "bench/part_report.h"

#include <fmt/ranges.h>

#include "bench/raw_json.h"
#include "bench/recording.h"
#include "config/text_file.h"

namespace subspace::checker {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Violation, promise, message)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CheckResult, violation_count, violations, counts)

}  // namespace subspace::checker

namespace subspace::bench {
namespace {

// What one part has observed, summed over its workers.
struct PartData {
  Scenario scenario;
  uint64_t seed = 0;
  PartSummary summary;
  uint64_t vessel_count = 0;
  double population_s = 0;
  uint32_t worker_count = 0;
  // By segment and cohort.
  std::vector<Statistics> statistics;
  std::vector<FaultObservation> faults;
  std::vector<Sample> samples;
  // Of this part's record alone. It has no counts if the part was not checked.
  checker::CheckResult check;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PartData, scenario, seed, summary, vessel_count, population_s,
                                   worker_count, statistics, faults, samples, check)

PartSummary complete_summary(const RunResult& result, const Json& report) {
  PartSummary summary = result.parts.front();
  summary.server_cpu_cores = report.value("/server/cpu_cores"_json_pointer, 0.0);
  summary.bot_cpu_cores = report["bots"]["cpu_cores"];
  summary.steal_cores =
      compute_ratio(result.samples.back().steal_time_s - result.samples.front().steal_time_s,
                    result.samples.size() - 1);
  summary.bot_lag_p99_ms = report["bot_lag_p99_ms"];
  return summary;
}

PartData collect_data(const Scenario& scenario, const SharedState& shared, const RunResult& result,
                      const Json& report) {
  PartData data{scenario,
                report["seed"],
                complete_summary(result, report),
                result.vessel_count,
                result.population_s,
                static_cast<uint32_t>(shared.get_worker_count())};
  data.samples = result.samples;
  data.check = result.check.value_or(checker::CheckResult());
  const size_t cohort_count = scenario.cohorts.size();
  data.statistics.resize(shared.get_segments().size() * cohort_count);
  data.faults.resize(scenario.faults.size());
  for (size_t worker = 0; worker < shared.get_worker_count(); ++worker) {
    for (size_t index = 0; index < data.statistics.size(); ++index) {
      data.statistics[index].add_statistics(
          shared.get_statistics(worker, index / cohort_count)[index % cohort_count]);
    }
    for (size_t index = 0; index < data.faults.size(); ++index)
      data.faults[index].add_observation(shared.get_gaps(worker, index));
  }
  return data;
}

StatusOr<PartData> read_data(const std::string& report_file) {
  SUBSPACE_ASSIGN_OR_RETURN(const std::string text, read_text_file(report_file));
  const auto make_error = [&](std::string_view cause) {
    return absl::InvalidArgumentError(
        fmt::format("{} is not the report of a finished part: {}", report_file, cause));
  };
  try {
    const RawJson report = RawJson::parse(text);
    if (report.contains("error")) return make_error(report.value("error", ""));
    auto data = RawJson::parse(report.at("raw").get<std::string>()).get<PartData>();
    for (Fault& fault : data.scenario.faults) fault.kind = FaultKind::kExternal;
    const Scenario& scenario = data.scenario;
    if (scenario.duration_s == 0 || data.samples.size() != size_t{scenario.duration_s} + 1 ||
        data.faults.size() != scenario.faults.size() ||
        std::ranges::any_of(
            scenario.faults,
            [&](const Fault& fault) { return fault.at_s >= scenario.duration_s; }) ||
        data.statistics.size() != make_segments(scenario).size() * scenario.cohorts.size()) {
      return make_error("its raw data does not match its scenario");
    }
    return data;
  } catch (const RawJson::exception& error) {
    return make_error(error.what());
  }
}

Status check_parts(const std::vector<PartData>& parts) {
  const PartData& first = parts.front();
  std::vector<uint32_t> numbers;
  for (const PartData& part : parts) {
    if (part.summary.start_time_ns != first.summary.start_time_ns ||
        RawJson(part.scenario) != RawJson(first.scenario)) {
      return absl::InvalidArgumentError(
          fmt::format("the reports of parts {} and {} are from different runs",
                      first.summary.number, part.summary.number));
    }
    if (part.summary.number != 0) numbers.push_back(part.summary.number);
  }
  const uint32_t count = first.summary.part_count;
  if (numbers.size() == count && std::ranges::adjacent_find(numbers) == numbers.end())
    return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("the run has {} parts, but the reports are those of parts {}", count, numbers));
}

// The part's nodes or workers follow the `previous_count` of other parts.
void add_usage(const ProcessUsage& usage, uint32_t previous_count, ProcessUsage& total) {
  total.cpu_s += usage.cpu_s;
  total.memory_bytes += usage.memory_bytes;
  for (const auto& [key, times] : usage.threads)
    total.threads[{key.node + previous_count, key.is_gateway_only, key.name}] = times;
}

void add_check(const PartData& part, std::optional<checker::CheckResult>& total) {
  if (part.check.counts.empty()) return;
  if (!total) total.emplace();
  total->violation_count += part.check.violation_count;
  std::ranges::copy(part.check.violations, std::back_inserter(total->violations));
  for (const auto& [name, count] : part.check.counts) total->counts[name] += count;
  total->counts["sampling_seed"] = checker::CheckOptions().sampling_seed;
  total->counts["players"] += part.summary.player_count;
}

RunResult merge_results(const std::vector<PartData>& parts) {
  RunResult result{.samples = std::vector<Sample>(parts.front().samples.size())};
  uint32_t node_count = 0;
  uint32_t worker_count = 0;
  for (const PartData& part : parts) {
    for (size_t second = 0; second < result.samples.size(); ++second) {
      const Sample& sample = part.samples[second];
      Sample& total = result.samples[second];
      total.time = MonotonicTime(second * 1s);
      total.online_count += sample.online_count;
      total.subspace_count += sample.subspace_count;
      total.steal_time_s += sample.steal_time_s;
      for (const Counter counter : list_enumerators<Counter>())
        total.counts[counter] += sample.counts[counter];
      add_usage(sample.server, node_count, total.server);
      add_usage(sample.bots, worker_count, total.bots);
    }
    for (uint32_t& node : result.parts.emplace_back(part.summary).nodes) node += node_count;
    add_check(part, result.check);
    node_count += part.summary.nodes.size();
    worker_count += part.worker_count;
    result.player_count += part.summary.player_count;
    result.vessel_count += part.vessel_count;
    result.population_s = std::max(result.population_s, part.population_s);
  }
  result.has_server_usage = node_count > 0;
  result.worker_count = worker_count;
  for (const Fault& fault : parts.front().scenario.faults)
    result.faults.push_back({.started_at_s = static_cast<double>(fault.at_s)});
  return result;
}

}  // namespace

void add_part_sections(const Scenario& scenario, const SharedState& shared, const RunResult& result,
                       Json& report) {
  if (result.parts.size() > 1) report["parts"] = RawJson(result.parts);
  if (result.parts.size() != 1) return;
  const PartData data = collect_data(scenario, shared, result, report);
  report["parts"] = RawJson::array({data.summary});
  report["raw"] = RawJson(data).dump(-1, ' ', false, RawJson::error_handler_t::replace);
}

StatusOr<Report> merge_reports(const std::vector<std::string>& report_files,
                               const std::vector<std::string>& record_directories, bool is_sample) {
  std::vector<PartData> parts;
  for (const std::string& file : report_files) {
    SUBSPACE_ASSIGN_OR_RETURN(parts.emplace_back(), read_data(file));
  }
  std::ranges::stable_sort(parts, {}, [](const PartData& part) { return part.summary.number; });
  SUBSPACE_RETURN_IF_ERROR(check_parts(parts));
  const Scenario& scenario = parts.front().scenario;
  const size_t cohort_count = scenario.cohorts.size();
  const SharedState shared(scenario, 0, 1);
  for (const PartData& part : parts) {
    for (size_t index = 0; index < part.statistics.size(); ++index) {
      shared.get_statistics(0, index / cohort_count)[index % cohort_count].add_statistics(
          part.statistics[index]);
    }
    for (size_t index = 0; index < part.faults.size(); ++index)
      shared.get_gaps(0, index).add_observation(part.faults[index]);
  }
  RunResult result = merge_results(parts);
  const uint32_t part_count = parts.front().summary.part_count;
  result.is_sample_check = record_directories.empty() ? part_count > 1 : is_sample;
  if (!record_directories.empty()) {
    if (!is_sample && record_directories.size() < part_count) {
      return absl::InvalidArgumentError(
          fmt::format("the run has {} parts, but --record names {}; add the other records, or pass "
                      "--sample for a weaker check",
                      part_count, record_directories.size()));
    }
    const checker::CheckOptions options{.is_record_complete = false,
                                        .has_unrecorded_players = is_sample};
    SUBSPACE_ASSIGN_OR_RETURN(result.check, check_recording(record_directories, options));
  }
  Report report = make_report(scenario, parts.front().seed, shared, result);
  for (const PartSummary& part : result.parts) {
    if (part.bot_lag_p99_ms <= scenario.max_bot_lag_ms) continue;
    report.verdict.Update(absl::ResourceExhaustedError(
        fmt::format("part {} could not offer its load: bot_lag_p99_ms {} exceeds max_bot_lag_ms {}",
                    part.number, part.bot_lag_p99_ms, scenario.max_bot_lag_ms)));
  }
  return report;
}

}  // namespace subspace::bench
