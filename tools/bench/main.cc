#include <sched.h>

#include <csignal>
#include <cstdlib>

#include <absl/strings/numbers.h>
#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "bench/coordinator.h"
#include "bench/part_report.h"

// jemalloc's options. Every frame is for another bot, so with 4 KiB pages most accesses miss the
// TLB.
extern "C" const char* const malloc_conf = "thp:always,metadata_thp:auto";

namespace subspace::bench {
namespace {

std::atomic<bool> is_interrupted = false;

// A second signal ends the process without cleanup.
void handle_interrupt(int signal_number) {
  is_interrupted = true;
  std::signal(signal_number, SIG_DFL);
}

CLI::Option* add_cpu_option(CLI::App& command, const std::string& name, std::vector<int>& cpus,
                            const std::string& description) {
  const auto parse_ranges = [name, &cpus](const std::vector<std::string>& ranges) {
    for (const std::string& range : ranges) {
      const size_t dash = range.find('-');
      int first = 0;
      int last = 0;
      if (!absl::SimpleAtoi(range.substr(0, dash), &first) ||
          !absl::SimpleAtoi(dash == std::string::npos ? range : range.substr(dash + 1), &last) ||
          first > last || last >= CPU_SETSIZE) {
        throw CLI::ValidationError(
            name, fmt::format("\"{}\" is not a CPU number or a range such as 0-15", range));
      }
      for (int cpu = first; cpu <= last; ++cpu) cpus.push_back(cpu);
    }
  };
  return command.add_option_function<std::vector<std::string>>(name, parse_ranges, description)
      ->delimiter(',')
      ->allow_extra_args(false);
}

void add_workload_options(CLI::App& command, RunOptions& options) {
  command.add_option("scenario", options.scenario_file, "Scenario file")->required();
  command.add_option("--scale", options.scale, "Factor for all populations")
      ->check(CLI::Range(1e-6, 100.0));
  command.add_option("--seed", options.seed, "Seed of the universe, the bots and the faults");
  command.add_option("--duration", options.duration_s, "Seconds to measure")
      ->check(CLI::Range(1, 86'400));
  command
      .add_option("--vessel-count", options.vessel_count, "Vessels to create, whatever --scale is")
      ->check(CLI::Range(0, 100'000'000));
  command.add_option("--catalog", options.catalog_file,
                     "Two- or three-line element file to import");
  command.add_option("--report", options.report_file, "File for the JSON report");
  CLI::Option* record = command.add_option("--record", options.record_directory,
                                           "Directory that keeps the record of all traffic");
  command.add_flag("--no-check", options.skips_check, "Neither record nor check the traffic")
      ->excludes(record);
  command.add_flag("--dry-run", options.is_dry_run, "Validate the files, print the load, and exit");
  command.add_flag("--verify-tls", options.verifies_tls,
                   "Make bots verify certificates on loopback addresses too");
  command
      .add_option("--bots-per-udp-socket", options.bots_per_udp_socket,
                  "Bots of one worker that share a UDP socket")
      ->check(CLI::Range(1, 10'000));
  command.add_option("--workers", options.worker_count, "Bot processes")
      ->check(CLI::Range(1, 1000));
  add_cpu_option(command, "--bot-cpus", options.bot_cpus, "CPUs for the bots, such as 16-31");
}

void add_cluster_options(CLI::App& command, RunOptions& options) {
  CLI::Option* connect = command
                             .add_option("--connect", options.addresses,
                                         "Comma-separated client addresses of a running cluster")
                             ->delimiter(',')
                             ->allow_extra_args(false);
  connect->needs(
      command.add_option("--token-key", options.token_key_file, "File with its token signing key")
          ->needs(connect));
  command
      .add_option("--operator-key", options.operator_key_file,
                  "File with its operator key, if that is another")
      ->needs(connect);
  command.add_option("--ca", options.ca_file, "File with its CA certificate")->needs(connect);
  command.add_flag("--no-tls", options.uses_plain_tcp, "Connect over plain TCP")->needs(connect);
  command.add_option("--first-player-id", options.first_player_id, "Lowest account id to create")
      ->check(CLI::Range(uint64_t{1}, uint64_t{1} << 62));

  command.add_option("--nodes", options.node_count, "Nodes to start")
      ->check(CLI::Range(1, 1000))
      ->excludes(connect);
  command
      .add_option("--data-nodes", options.data_node_count, "Of those, the nodes that hold replicas")
      ->check(CLI::Range(1, 1000))
      ->excludes(connect);
  command
      .add_option("--data-directory", options.data_directory,
                  "Directory that keeps their data and logs")
      ->excludes(connect);
  command
      .add_flag("--aged", options.is_aged, "Use the cluster that subspace-age has created there")
      ->needs("--data-directory");
  command.add_option("--server", options.server_program, "The subspace program to start")
      ->excludes(connect);
  command
      .add_option("--node-config", options.node_config,
                  "A key of their configuration, as KEY=VALUE")
      ->allow_extra_args(false)
      ->excludes(connect);
  add_cpu_option(command, "--server-cpus", options.server_cpus, "CPUs for the nodes, such as 0-15")
      ->excludes(connect);
  command
      .add_flag("--share-cpus", options.shares_cpus,
                "Let every node use all of them, instead of its machine's share")
      ->excludes(connect);
}

void add_part_options(CLI::App& command, RunOptions& options) {
  const auto parse_part = [&options](const std::string& text) {
    const size_t slash = text.find('/');
    RunPart& part = options.part.emplace();
    if (slash == std::string::npos || !absl::SimpleAtoi(text.substr(0, slash), &part.number) ||
        !absl::SimpleAtoi(text.substr(slash + 1), &part.count) || part.number > part.count ||
        part.count < 1 || part.count > 1000) {
      throw CLI::ValidationError(
          "--partition",
          fmt::format("\"{}\" is not K/N with K from 0 to N, and N from 1 to 1000", text));
    }
  };
  command
      .add_option_function<std::string>("--partition", parse_part,
                                        "Run part K of N, as K/N; part 0 only observes its machine")
      ->needs("--connect");
  const auto add_list_option = [&](const char* name, auto& values, const char* description) {
    command.add_option(name, values, description)
        ->delimiter(',')
        ->allow_extra_args(false)
        ->needs("--connect");
  };
  add_list_option("--local-gateways", options.local_addresses,
                  "Client addresses to which the bots keep, whatever the cluster prefers");
  add_list_option("--read-back-gateways", options.read_back_addresses,
                  "Client addresses over which the read-back is spread; by default --connect");
  add_list_option("--data-node-pids", options.data_node_pids,
                  "Data nodes on this machine to measure");
  add_list_option("--gateway-node-pids", options.gateway_node_pids,
                  "Gateway-only nodes on this machine to measure");
  command
      .add_option("--start-at", options.start_unix_time_s,
                  "Unix time at which the measurement starts")
      ->check(CLI::Range(0.0, 9e9));
}

Status print_digest(const std::string& report_file) {
  SUBSPACE_ASSIGN_OR_RETURN(const std::string digest, read_digest(report_file));
  fmt::print("{}", digest);
  return absl::OkStatus();
}

}  // namespace
}  // namespace subspace::bench

int main(int argument_count, char** arguments) {
  namespace bench = subspace::bench;
  bench::RunOptions options;
  CLI::App program("Load generator for a subspace cluster", "subspace-bench");
  CLI::App& command =
      *program.require_subcommand(1)->add_subcommand("run", "Run and check a scenario");
  bench::add_workload_options(command, options);
  bench::add_cluster_options(command, options);
  bench::add_part_options(command, options);
  std::vector<std::string> report_files;
  std::vector<std::string> record_directories;
  bool is_sample = false;
  CLI::App& merge_command =
      *program.add_subcommand("merge", "Combine the reports of a run's parts");
  merge_command.add_option("reports", report_files, "JSON reports of all parts")->required();
  CLI::Option* record_option = merge_command.add_option("--record", record_directories,
                                                        "The parts' records, to check together");
  merge_command.add_flag("--sample", is_sample, "The records are those of only some parts")
      ->needs(record_option);
  merge_command.add_option("--report", options.report_file, "File for the combined report");
  CLI::App& digest_command = *program.add_subcommand("digest", "Print a report's main figures");
  digest_command.add_option("report", options.report_file, "JSON report")->required();
  CLI11_PARSE(program, argument_count, arguments);

  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  subspace::Status status;
  if (digest_command.parsed()) {
    status = bench::print_digest(options.report_file);
  } else if (merge_command.parsed()) {
    status = bench::publish_report(
        bench::merge_reports(report_files, record_directories, is_sample), options.report_file);
  } else {
    std::signal(SIGINT, bench::handle_interrupt);
    std::signal(SIGTERM, bench::handle_interrupt);
    status = bench::run_benchmark(options, bench::is_interrupted);
  }
  if (!status.ok()) fmt::print(stderr, "error: {}\n", std::string(status.message()));
  if (!status.ok() && bench::is_interrupted) std::quick_exit(1);
  return status.ok() ? 0 : 1;
}
