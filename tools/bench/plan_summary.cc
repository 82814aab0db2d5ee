#include "bench/plan_summary.h"

#include <numeric>
#include <set>

#include <boost/container_hash/hash.hpp>

#include "bench/vessels.h"

namespace subspace::bench {
namespace {

std::string format_cohort(const Plan& plan, size_t cohort_index) {
  const Cohort& cohort = plan.scenario.cohorts[cohort_index];
  std::set<SubspaceId> subspaces;
  for (const BotPlan& bot : plan.bots) {
    if (bot.cohort_index == cohort_index) subspaces.insert(bot.subspace);
  }
  const auto& action_rates = cohort.actions_per_hour.values;
  const double update_rate = cohort.get_mean_update_rate(cohort.activity);
  return fmt::format("{:<20}{:>10}{:>11}{:>11.1f}{:>11.2f}{:>7}\n", cohort.name, cohort.count,
                     subspaces.size(), cohort.count * update_rate,
                     cohort.count * std::reduce(action_rates.begin(), action_rates.end()) / 3600,
                     cohort.steps.size());
}

}  // namespace

std::string format_plan(const Plan& plan) {
  const Scenario& scenario = plan.scenario;
  std::string text = fmt::format("{:<20}{:>10}{:>11}{:>11}{:>11}{:>7}\n", "cohort", "players",
                                 "subspaces", "updates/s", "actions/s", "steps");
  for (size_t index = 0; index < scenario.cohorts.size(); ++index)
    text += format_cohort(plan, index);
  size_t vessel_count = 0;
  size_t definition_bytes = 0;
  size_t checksum = 0;
  generate_vessels(plan, {}, [&](const v1::ImportedVessel& imported) {
    ++vessel_count;
    definition_bytes += imported.vessel().definition().size();
    boost::hash_combine(checksum, imported.SerializeAsString());
  });
  text += fmt::format(
      "\n{} accounts, {} vessels with {} bytes of definitions, checksum {:016x}\n{} s on {} "
      "nodes\n",
      plan.get_account_count(), vessel_count, definition_bytes, checksum, scenario.duration_s,
      scenario.node_count);
  for (const Fault& fault : scenario.faults)
    text += fmt::format("At {} s: {}\n", fault.at_s, describe_fault(fault));
  return text;
}

}  // namespace subspace::bench
