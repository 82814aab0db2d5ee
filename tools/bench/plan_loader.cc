#include "bench/plan_loader.h"

#include <fmt/core.h>

#include "bench/cpu_layout.h"

namespace subspace::bench {
namespace {

Status check_external_cluster(const Scenario& scenario) {
  if (std::ranges::count(scenario.faults, FaultKind::kExternal, &Fault::kind) !=
      std::ssize(scenario.faults))
    return absl::InvalidArgumentError(
        "--connect cannot run a scenario with faults, unless their kind is external");
  if (!scenario.link.is_impaired() && scenario.sync_delay_ms == 0) return absl::OkStatus();
  return absl::InvalidArgumentError("--connect cannot slow down the cluster's links or disks");
}

}  // namespace

StatusOr<Plan> load_plan(const RunOptions& options) {
  SUBSPACE_ASSIGN_OR_RETURN(Scenario scenario, read_scenario(options.scenario_file));
  scale_scenario(options.scale, scenario);
  scenario.duration_s = options.duration_s.value_or(scenario.duration_s);
  scenario.node_count = options.node_count.value_or(scenario.node_count);
  scenario.data_node_count = options.data_node_count.value_or(scenario.data_node_count);
  scenario.universe.vessel_count = options.vessel_count.value_or(scenario.universe.vessel_count);
  const size_t late_count = std::erase_if(
      scenario.faults, [&](const Fault& fault) { return fault.at_s >= scenario.duration_s; });
  if (late_count > 0)
    fmt::print("Skipping {} faults scheduled after the {} s duration\n", late_count,
               scenario.duration_s);
  if (!options.addresses.empty()) SUBSPACE_RETURN_IF_ERROR(check_external_cluster(scenario));

  std::vector<CatalogEntry> catalog;
  if (!options.catalog_file.empty()) {
    SUBSPACE_ASSIGN_OR_RETURN(
        catalog, read_catalog(options.catalog_file, SolarSystem::get_built_in().get_body(kEarth)));
  }
  Plan plan = make_plan(std::move(scenario), options.seed, std::move(catalog));
  plan.first_player_id = options.first_player_id;
  plan.part = options.part.value_or(RunPart());
  if (!plan.part.is_observer() && plan.count_local_bots() == 0) {
    return absl::InvalidArgumentError(fmt::format("--partition {}/{} has no bots at this --scale",
                                                  plan.part.number, plan.part.count));
  }
  const MachineLimits machine = MachineLimits::read_current();
  SUBSPACE_RETURN_IF_ERROR(complete_cluster_layout(machine, plan.bots.size(), plan.scenario,
                                                   options.server_cpus.size()));
  plan.server_cpu_count = std::max<size_t>(plan.scenario.node_count,
                                           count_loaded_cpus(machine, plan.bots.size(), options));
  return plan;
}

}  // namespace subspace::bench
