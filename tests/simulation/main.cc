#include <cstdio>

#include <absl/strings/numbers.h>
#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "simulation/campaign.h"
#include "simulation/seed_run.h"

namespace subspace {
namespace {

constexpr size_t kMaxPrintedFailuresPerKind = 3;

void parse_seed_range(const std::string& text, CampaignOptions& campaign) {
  const size_t separator = text.find("..");
  if (separator == std::string::npos ||
      !absl::SimpleAtoi(text.substr(0, separator), &campaign.first_seed) ||
      !absl::SimpleAtoi(text.substr(separator + 2), &campaign.last_seed) ||
      campaign.first_seed > campaign.last_seed) {
    throw CLI::ValidationError("--seeds",
                               fmt::format("'{}' is not FIRST..LAST with FIRST <= LAST", text));
  }
}

int run_command(int argument_count, char** arguments) {
  CLI::App app("Simulates a whole cluster under faults, and checks its guarantees.");
  uint64_t seed = 1;
  RunOptions options;
  CampaignOptions campaign;
  auto* seed_option = app.add_option("--seed", seed, "Run one seed in this process (default: 1)");
  auto* range_option = app.add_option_function<std::string>(
      "--seeds", [&](const std::string& text) { parse_seed_range(text, campaign); },
      "Run the seeds FIRST..LAST, each in a child process");
  range_option->excludes(seed_option);
  app.add_option("--jobs", campaign.job_count, "Seeds to run at once")
      ->check(CLI::Range(1, 1024))
      ->needs(range_option);
  app.add_option("--max-cpu-seconds", campaign.max_cpu_seconds, "Fail a seed that takes longer")
      ->capture_default_str()
      ->check(CLI::Range(1, 86'400))
      ->needs(range_option);
  app.add_option("--nodes", options.node_count,
                 "Simulate this many machines, with default settings")
      ->check(CLI::Range(3, 1000));
  app.add_flag("!--no-faults", options.has_faults, "Run the workload alone");
  app.add_flag("--crowd", options.has_crowd, "Use one site with many vessels, and small views")
      ->excludes("--nodes");
  app.add_flag("--starve", options.starves_classes, "Mostly inject delays of scheduling classes")
      ->excludes("--no-faults");
  app.add_flag("--trace", options.is_traced, "Print faults, client frames and node logs to stderr")
      ->excludes(range_option);
  CLI11_PARSE(app, argument_count, arguments);

  CampaignSummary summary;
  const auto report_result = [&summary](uint64_t result_seed, const RunResult& result) {
    summary.add_result(result_seed, result);
    std::map<std::string, size_t> counts_by_kind;
    for (const std::string& failure : result.failures) {
      if (++counts_by_kind[failure.substr(0, failure.find(':'))] > kMaxPrintedFailuresPerKind)
        continue;
      fmt::print("seed {}: {}\n", result_seed, failure);
    }
    std::fflush(stdout);
  };
  if (*range_option) {
    run_campaign(
        campaign, [&](uint64_t child_seed) { return run_seed(child_seed, options); },
        report_result);
  } else {
    const RunResult result = run_seed(seed, options);
    report_result(seed, result);
    fmt::print("trace hash: {:016x}\n", result.trace_hash);
  }
  fmt::print("{}", summary.format_report());
  return summary.has_failures() ? 1 : 0;
}

}  // namespace
}  // namespace subspace

int main(int argument_count, char** arguments) {
  return subspace::run_command(argument_count, arguments);
}
