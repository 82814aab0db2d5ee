#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "aging/cluster_aging.h"

namespace subspace::bench {
namespace {

struct AgingArguments {
  std::string scenario_file;
  double scale = 1;
  uint64_t seed = 1;
  double hour_count = 0;
  std::string directory;
};

Status age_cluster(const AgingArguments& arguments) {
  SUBSPACE_ASSIGN_OR_RETURN(Scenario scenario, read_scenario(arguments.scenario_file));
  scale_scenario(arguments.scale, scenario);
  const Plan plan = make_plan(std::move(scenario), arguments.seed);
  fmt::print("Writing {} hours of {} players to {}\n", arguments.hour_count, plan.bots.size(),
             arguments.directory);
  std::fflush(stdout);
  return create_aged_cluster(plan, to_milliseconds(arguments.hour_count * 3600),
                             arguments.directory);
}

}  // namespace
}  // namespace subspace::bench

int main(int argument_count, char** arguments) {
  subspace::bench::AgingArguments options;
  CLI::App program("Creates a local cluster with a long history, in virtual time", "subspace-age");
  program.add_option("scenario", options.scenario_file, "Scenario file")->required();
  program.add_option("--scale", options.scale, "Factor for all populations")
      ->check(CLI::Range(1e-6, 100.0));
  program.add_option("--seed", options.seed, "Seed of the universe and the bots");
  program.add_option("--hours", options.hour_count, "Length of the history")
      ->required()
      ->check(CLI::Range(0.01, 100'000.0));
  program.add_option("--data-directory", options.directory, "Directory to create for the cluster")
      ->required();
  CLI11_PARSE(program, argument_count, arguments);

  const subspace::Status status = subspace::bench::age_cluster(options);
  if (!status.ok()) fmt::print(stderr, "error: {}\n", std::string(status.message()));
  return status.ok() ? 0 : 1;
}
