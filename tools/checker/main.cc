#include <thread>

#include <fmt/format.h>
#include <CLI/CLI.hpp>

#include "checker/checker.h"

namespace subspace::checker {
namespace {

constexpr int kViolationExitCode = 1;
constexpr int kErrorExitCode = 2;

StatusOr<CheckResult> check_directories(const std::vector<std::string>& directories,
                                        const CheckOptions& options) {
  SUBSPACE_ASSIGN_OR_RETURN(const Record record, open_records(directories));
  return check_record(record, options);
}

void add_options(CLI::App& app, CheckOptions& options) {
  app.option_defaults()->always_capture_default();
  app.add_option("--threads", options.thread_count, "Number of threads")
      ->check(CLI::Range(1, 1024));
  app.add_option("--max-scans", options.max_scan_count,
                 "Landings, and other views, to scan for missing vessels")
      ->check(CLI::PositiveNumber);
  app.add_option("--seed", options.sampling_seed, "Selects the views to scan");
  app.add_option("--max-violations", options.max_violations_per_promise,
                 "Violations to print for each guarantee")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--max-clock-drift-ppm", options.max_clock_drift_ppm,
                 "How much faster than the recorder's a node's clock may run")
      ->check(CLI::Range(0, 1'000'000));
  app.add_option_function<uint32_t>(
      "--max-delivery-delay-ms",
      [&](uint32_t delay_ms) {
        options.checks_lag = true;
        options.max_delivery_delay = Milliseconds(delay_ms);
      },
      "Also check the lag of views, tracking and chat, allowing this delay");
  app.add_flag_callback(
      "--partial-record", [&] { options.is_record_complete = false; },
      "The universe has vessels or messages from before the record");
  app.add_flag_callback(
      "--sample",
      [&] {
        options.is_record_complete = false;
        options.has_unrecorded_players = true;
      },
      "The records are those of only some parts of a run");
}

int run_program(int argument_count, char** arguments) {
  CLI::App app("Checks a recorded run against the guarantees of docs/guarantees.md.");
  std::vector<std::string> directories;
  CheckOptions options{.thread_count = std::max(std::thread::hardware_concurrency(), 1U)};
  app.add_option("directories", directories,
                 "The output of `subspace-bench run --record`, of each part")
      ->required();
  add_options(app, options);
  CLI11_PARSE(app, argument_count, arguments);

  const StatusOr<CheckResult> result = check_directories(directories, options);
  if (!result.ok()) {
    fmt::print(stderr, "error: {}\n", std::string(result.status().message()));
    return kErrorExitCode;
  }
  for (const Violation& violation : result->violations) fmt::print("{}\n", violation.to_string());
  for (const auto& [name, count] : result->counts) fmt::print("{:>12} {}\n", count, name);
  fmt::print("{:>12} violations\n", result->violation_count);
  return result->violation_count == 0 ? 0 : kViolationExitCode;
}

}  // namespace
}  // namespace subspace::checker

int main(int argument_count, char** arguments) {
  return subspace::checker::run_program(argument_count, arguments);
}
