#include "bench/report.h"

#include <cmath>
#include <fstream>
#include <functional>

#include "bench/digest.h"
#include "bench/part_report.h"
#include "bench/summary.h"
#include "bench/thread_report.h"
#include "config/text_file.h"

namespace subspace::bench {
namespace {

// Seconds [start_s, end_s) of the measurement, for some cohorts.
struct Selection {
  uint32_t start_s = 0;
  uint32_t end_s = 0;
  std::function<bool(const Cohort&)> is_selected = &Cohort::is_measured;
  bool includes_faults = true;
  double wait_limit_factor = 1;
};

std::string format_json(const Json& json) {
  return json.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

double get_quantile_ms(const Histogram& histogram, double fraction) {
  return std::min(histogram.get_quantile(fraction) / 1e3, kInfiniteMs);
}

Json describe_wait(const Histogram& histogram) {
  return {{"count", histogram.get_count()},
          {"infinite_count", histogram.get_infinite_count()},
          {"p50", get_quantile_ms(histogram, 0.5)},
          {"p99", get_quantile_ms(histogram, 0.99)},
          {"p999", get_quantile_ms(histogram, 0.999)},
          {"max", get_quantile_ms(histogram, 1)}};
}

// A least-squares slope, because log truncation and compaction make the size a sawtooth.
double compute_disk_growth_per_hour(std::span<const Sample> samples) {
  double covariance = 0;
  double variance = 0;
  for (size_t index = 0; index < samples.size(); ++index) {
    const double offset_s =
        static_cast<double>(index) - static_cast<double>(samples.size() - 1) / 2;
    covariance += offset_s * static_cast<double>(samples[index].disk_bytes_per_replica);
    variance += offset_s * offset_s;
  }
  return std::round(3600 * compute_ratio(covariance, variance));
}

Json describe_usage(std::span<const Sample> samples, ProcessUsage Sample::* usage) {
  uint64_t peak_bytes = 0;
  for (const Sample& sample : samples)
    peak_bytes = std::max(peak_bytes, (sample.*usage).memory_bytes);
  const double cpu_s = (samples.back().*usage).cpu_s - (samples.front().*usage).cpu_s;
  const uint64_t update_count =
      samples.back().counts[Counter::kUpdates] - samples.front().counts[Counter::kUpdates];
  const double elapsed_s = (samples.back().time - samples.front().time) / kSecond;
  return {{"cpu_cores", compute_ratio(cpu_s, elapsed_s)},
          {"cpu_us_per_update", compute_ratio(cpu_s * 1e6, update_count)},
          {"peak_memory_bytes", peak_bytes},
          {"final_memory_bytes", (samples.back().*usage).memory_bytes},
          {"threads", describe_threads((samples.front().*usage).threads,
                                       (samples.back().*usage).threads, elapsed_s)}};
}

Json describe_peer_traffic(std::span<const Sample> samples) {
  const Traffic& first = samples.front().peer_traffic;
  const Traffic& last = samples.back().peer_traffic;
  const double elapsed_s = (samples.back().time - samples.front().time) / kSecond;
  Json traffic{{"peer_ip_bytes_per_second", compute_ratio(last.bytes - first.bytes, elapsed_s)},
               {"peer_packets_per_second",
                compute_ratio(last.packet_count - first.packet_count, elapsed_s)}};
  if (const uint64_t bytes = samples.back().inter_machine_traffic.bytes) {
    traffic["inter_machine_ip_bytes_per_second"] =
        compute_ratio(bytes - samples.front().inter_machine_traffic.bytes, elapsed_s);
  }
  return traffic;
}

// It is not rounded, so zero means never.
double compute_view_share(const Statistics& statistics, BotState state) {
  const auto& durations = statistics.state_durations;
  return static_cast<double>(durations[state]) /
         static_cast<double>(std::max<uint64_t>(durations[BotState::kViewing], 1));
}

Json describe_player_traffic(const Statistics& statistics) {
  const double online_s = static_cast<double>(statistics.state_durations[BotState::kOnline]) / 1e6;
  const auto get_rate = [&](Counter counter) {
    return compute_ratio(statistics.counts[counter], online_s);
  };
  return {{"bytes_per_player_second", get_rate(Counter::kReceivedBytes)},
          {"ip_bytes_per_player_second", get_rate(Counter::kReceivedIpBytes)},
          {"frames_per_player_second", get_rate(Counter::kFrames)},
          {"packets_per_player_second", get_rate(Counter::kReceivedPackets)}};
}

Json describe_windows(std::span<const Sample> samples) {
  Json windows = Json::array();
  for (size_t start_s = 0; start_s + 1 < samples.size(); start_s += kWindowS) {
    const Sample& first = samples[start_s];
    const Sample& last = samples[std::min<size_t>(start_s + kWindowS, samples.size() - 1)];
    const double elapsed_s = (last.time - first.time) / kSecond;
    windows.push_back(
        {{"start_s", start_s},
         {"server_cpu_cores", compute_ratio(last.server.cpu_s - first.server.cpu_s, elapsed_s)},
         {"server_memory_bytes", last.server.memory_bytes},
         {"steal_cores", compute_ratio(last.steal_time_s - first.steal_time_s, elapsed_s)},
         {"bot_cpu_cores", compute_ratio(last.bots.cpu_s - first.bots.cpu_s, elapsed_s)},
         {"busiest_bot_cpu_cores",
          round_value(find_busiest_process_cores(first.bots, last.bots, elapsed_s))},
         {"threads", describe_threads(first.server.threads, last.server.threads, elapsed_s)}});
  }
  return windows;
}

class ReportBuilder {
 public:
  ReportBuilder(const Scenario& scenario, const SharedState& shared, const RunResult& result)
      : scenario_(scenario), shared_(shared), result_(result) {}

  Json build_report(uint64_t seed) const {
    const Selection whole_run{.end_s = scenario_.duration_s};
    Json report{{"violation_count", nullptr}, {"checked", Json::object()}};
    if (result_.check) {
      report["violation_count"] = result_.check->violation_count;
      report["checked"] = result_.check->counts;
      report["is_sample_check"] = result_.is_sample_check;
      report["violations"] = Json::array();
      for (const checker::Violation& violation : result_.check->violations) {
        report["violations"].push_back(violation.to_string());
      }
    }
    report.update({{"seed", seed},
                   {"duration_s", scenario_.duration_s},
                   {"player_count", result_.player_count},
                   {"vessel_count", result_.vessel_count},
                   {"population_s", round_value(result_.population_s)}});
    for (const auto& [name, duration_s] : result_.stage_durations_s)
      report["stages_s"][name] = std::round(duration_s * 10) / 10;
    report.update(describe_interval(whole_run));
    report["is_load_offered"] = report["bot_lag_p99_ms"] <= scenario_.max_bot_lag_ms;
    report["bots"] = describe_usage(result_.samples, &Sample::bots);
    report["bots"]["worker_count"] = result_.worker_count;
    if (result_.is_cluster_managed) report["server"].update(describe_disk());
    report["windows"] = describe_windows(result_.samples);
    report["faults"] = describe_faults();
    report["phases"] = describe_phases();
    return report;
  }

 private:
  std::unique_ptr<Statistics> sum_statistics(const Selection& selection) const {
    auto sum = std::make_unique<Statistics>();
    for (size_t segment_index = 0; segment_index < shared_.get_segments().size(); ++segment_index) {
      const Segment& segment = shared_.get_segments()[segment_index];
      if (segment.start_s < selection.start_s || segment.end_s > selection.end_s) continue;
      if (segment.is_after_fault && !selection.includes_faults) continue;
      for (size_t cohort = 0; cohort < scenario_.cohorts.size(); ++cohort) {
        if (!selection.is_selected(scenario_.cohorts[cohort])) continue;
        for (size_t worker = 0; worker < shared_.get_worker_count(); ++worker) {
          sum->add_statistics(shared_.get_statistics(worker, segment_index)[cohort]);
        }
      }
    }
    return sum;
  }

  Json describe_waits(const Selection& selection, const Statistics& total) const {
    Json waits;
    for (const Wait wait : list_enumerators<Wait>())
      waits[kWaitNames[wait]] = describe_wait(total.waits[wait]);
    EnumArray<Wait, double> worst_p999_ms{};
    for (uint32_t start_s = selection.start_s; start_s < selection.end_s;) {
      const uint32_t end_s = std::min((start_s / kWindowS + 1) * kWindowS, selection.end_s);
      const auto window = sum_statistics({start_s, end_s, selection.is_selected, false});
      for (const Wait wait : list_enumerators<Wait>()) {
        waits[kWaitNames[wait]]["window_p99"].push_back(get_quantile_ms(window->waits[wait], 0.99));
        worst_p999_ms[wait] =
            std::max(worst_p999_ms[wait], get_quantile_ms(window->waits[wait], 0.999));
      }
      start_s = end_s;
    }
    for (const Wait wait : list_enumerators<Wait>()) {
      Json& entry = waits[kWaitNames[wait]];
      const double worst_p99_ms = std::ranges::max(entry["window_p99"].get<std::vector<double>>());
      entry["worst_window_p99"] = worst_p99_ms;
      entry["worst_window_p999"] = worst_p999_ms[wait];
      const double limit_ms = kP99LimitsMs[wait] * selection.wait_limit_factor;
      if (limit_ms == 0) continue;
      entry["p99_limit"] = limit_ms;
      entry["is_met"] =
          worst_p99_ms <= limit_ms && worst_p999_ms[wait] <= kP999LimitFactor * limit_ms;
    }
    return waits;
  }

  Json describe_traffic(const Selection& selection) const {
    const auto total = sum_statistics(selection);
    const auto& counts = total->counts;
    Json traffic;
    for (const Counter counter : list_enumerators<Counter>()) {
      if (const std::string_view name = kCounterNames[counter]; name.starts_with("tour_")) {
        if (counts[counter] > 0)
          traffic["tour"][std::string(name.substr(name.find('_') + 1))] = counts[counter];
        continue;
      }
      traffic[fmt::format("{}_per_second", kCounterNames[counter])] =
          compute_ratio(counts[counter], selection.end_s - selection.start_s);
    }
    traffic.update(describe_player_traffic(*total));
    const auto outside_faults =
        sum_statistics({selection.start_s, selection.end_s, selection.is_selected, false});
    traffic["degraded_view_share"] = compute_view_share(*outside_faults, BotState::kViewDegraded);
    traffic["degraded_view_share_with_faults"] =
        compute_view_share(*total, BotState::kViewDegraded);
    traffic["incomplete_view_share"] =
        compute_view_share(*outside_faults, BotState::kViewIncomplete);
    traffic["live_viewers_per_update"] =
        compute_ratio(counts[Counter::kLiveDeliveries] + counts[Counter::kCoalescedLiveDeliveries],
                      counts[Counter::kUpdates]);
    traffic["crossing_entry_share"] =
        compute_ratio(counts[Counter::kCrossingEntries], counts[Counter::kViewEntries]);
    traffic["view_size"] = {{"p50", total->view_size.get_quantile(0.5)},
                            {"p90", total->view_size.get_quantile(0.9)},
                            {"p99", total->view_size.get_quantile(0.99)}};
    traffic["latency_ms"] = describe_waits(selection, *total);
    traffic["refusals"] = Json::object();
    for (int code = 0; code < v1::ErrorCode_ARRAYSIZE; ++code) {
      if (total->refusals[code] > 0)
        traffic["refusals"][v1::ErrorCode_Name(code)] = total->refusals[code];
    }
    traffic["bot_lag_p99_ms"] = get_quantile_ms(total->bot_lag, 0.99);
    return traffic;
  }

  Json describe_interval(Selection selection) const {
    const auto samples = std::span(result_.samples)
                             .subspan(selection.start_s, selection.end_s - selection.start_s + 1);
    Json interval{
        {"peak_online_count", std::ranges::max(samples, {}, &Sample::online_count).online_count},
        {"peak_subspace_count",
         std::ranges::max(samples, {}, &Sample::subspace_count).subspace_count}};
    interval.update(describe_traffic(selection));
    interval["server"] =
        result_.has_server_usage ? describe_usage(samples, &Sample::server) : Json();
    if (result_.is_cluster_managed) interval["server"].update(describe_peer_traffic(samples));
    interval["labels"] = Json::object();
    for (const Cohort& cohort : scenario_.cohorts) {
      selection.is_selected = [&](const Cohort& other) { return &other == &cohort; };
      interval["cohorts"][cohort.name] = describe_traffic(selection);
      if (cohort.label.empty()) continue;
      selection.is_selected = [&](const Cohort& other) { return other.label == cohort.label; };
      interval["labels"][cohort.label] = describe_traffic(selection);
    }
    return interval;
  }

  Json describe_disk() const {
    const int64_t retention_s =
        std::max<int64_t>(scenario_.settings.exact_retention_ms() / 1000, 0);
    const bool is_past_retention = retention_s + kWindowS <= scenario_.duration_s;
    const auto samples = std::span(result_.samples).subspan(is_past_retention ? retention_s : 0);
    return {{"node_count", scenario_.node_count},
            {"disk_bytes", samples.back().disk_bytes_per_replica},
            {"disk_growth_bytes_per_hour", compute_disk_growth_per_hour(samples)},
            {"is_disk_growth_past_retention", is_past_retention}};
  }

  Json describe_gaps(size_t fault_index, FaultGaps FaultObservation::* part,
                     uint32_t start_s) const {
    FaultGaps longest;
    for (size_t worker = 0; worker < shared_.get_worker_count(); ++worker) {
      longest.add_gaps(shared_.get_gaps(worker, fault_index).*part);
    }
    const bool is_last = fault_index + 1 == result_.faults.size();
    const auto total = sum_statistics(
        {start_s, is_last ? scenario_.duration_s : scenario_.faults[fault_index + 1].at_s});
    Json description{{"write_gap_ms", round_value(longest.write_gap / kSecond * 1e3)},
                     {"view_gap_ms", round_value(longest.view_gap / kSecond * 1e3)},
                     {"lost_connection_count", total->counts[Counter::kLostConnections]}};
    for (const Wait wait : list_enumerators<Wait>()) {
      description["p99_ms"][kWaitNames[wait]] = get_quantile_ms(total->waits[wait], 0.99);
    }
    return description;
  }

  Json describe_waits_after_return(size_t fault_index) const {
    Json waits;
    for (const Wait wait : list_enumerators<Wait>()) {
      Histogram total;
      for (size_t worker = 0; worker < shared_.get_worker_count(); ++worker) {
        total.add_samples(shared_.get_gaps(worker, fault_index).waits_after_return[wait]);
      }
      Json& entry = waits[kWaitNames[wait]] = describe_wait(total);
      const double limit_ms = kP99LimitsMs[wait];
      if (limit_ms != 0)
        entry["is_met"] = entry["p99"] <= limit_ms && entry["p999"] <= kP999LimitFactor * limit_ms;
    }
    return waits;
  }

  Json describe_faults() const {
    Json faults = Json::array();
    for (size_t index = 0; index < result_.faults.size(); ++index) {
      const Fault& fault = scenario_.faults[index];
      Json entry{{"kind", kFaultKindNames[fault.kind]},
                 {"description", describe_fault(fault)},
                 {"node", result_.faults[index].node.value},
                 {"started_at_s", round_value(result_.faults[index].started_at_s)}};
      entry.update(describe_gaps(index, &FaultObservation::all, fault.at_s));
      const uint32_t return_s = fault.at_s + fault.duration_s;
      if (has_return(fault) && return_s < scenario_.duration_s) {
        entry["after_return"] = describe_gaps(index, &FaultObservation::after_return, return_s);
        entry["after_return"].erase("p99_ms");
        entry["after_return"]["latency_ms"] = describe_waits_after_return(index);
      }
      faults.push_back(std::move(entry));
    }
    return faults;
  }

  Json describe_phases() const {
    Json phases = Json::object();
    for (auto phase = scenario_.phases.begin(); phase != scenario_.phases.end(); ++phase) {
      uint32_t end_s = scenario_.duration_s;
      if (phase + 1 != scenario_.phases.end()) end_s = std::min(end_s, phase[1].at_s);
      if (phase->at_s >= end_s) continue;
      phases[phase->name] = describe_interval(
          {.start_s = phase->at_s, .end_s = end_s, .wait_limit_factor = phase->wait_limit_factor});
    }
    return phases;
  }

  const Scenario& scenario_;
  const SharedState& shared_;
  const RunResult& result_;
};

}  // namespace

StatusOr<std::string> read_digest(const std::string& report_file) {
  SUBSPACE_ASSIGN_OR_RETURN(const std::string text, read_text_file(report_file));
  try {
    return format_digest(Json::parse(text));
  } catch (const Json::exception& error) {
    return absl::InvalidArgumentError(
        fmt::format("{} is not a report: {}", report_file, error.what()));
  }
}

Status publish_report(const StatusOr<Report>& report, const std::string& report_file) {
  std::ofstream stream(report_file.empty() ? "/dev/null" : report_file);
  if (!report.ok()) {
    stream << format_json({{"error", std::string(report.status().message())},
                           {"violation_count", nullptr},
                           {"is_load_offered", false}});
    return report.status();
  }
  fmt::print("\n{}", report->summary);
  if (!(stream << report->json << std::flush)) return make_file_error("write", report_file, errno);
  return report->verdict;
}

Report make_report(const Scenario& scenario, uint64_t seed, const SharedState& shared,
                   const RunResult& result) {
  Json json = ReportBuilder(scenario, shared, result).build_report(seed);
  add_part_sections(scenario, shared, result, json);
  Report report{format_json(json), format_summary(json)};
  if (result.check && result.check->violation_count > 0) {
    report.verdict = absl::InternalError(
        fmt::format("the record has {} violations", result.check->violation_count));
  } else if (json.contains(Json::json_pointer("/tour/unexpected_replies"))) {
    report.verdict = absl::InternalError("a tour's write was wrongly accepted or refused");
  } else if (!json["is_load_offered"]) {
    report.verdict = absl::ResourceExhaustedError(fmt::format(
        "the bots could not offer the load: bot_lag_p99_ms {} exceeds max_bot_lag_ms {}",
        json.value("bot_lag_p99_ms", 0.0), scenario.max_bot_lag_ms));
  }
  return report;
}

}  // namespace subspace::bench
