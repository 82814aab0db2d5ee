#include "simulation/seed_run.h"

#include "common/log.h"
#include "common/path_counter.h"
#include "simulation/liveness.h"

namespace subspace {
namespace {

Counts read_path_counters() {
  Counts counts;
  for (const PathCounter* counter : get_path_counters()) {
    counts[fmt::format("path.{}", counter->get_name())] = counter->get_count();
  }
  return counts;
}

void run_phases(RunContext& context) {
  SUBSPACE_CHECK(context.cluster.initialize().ok());
  if (!wait_until_ok(context, 30s, [&] { return context.cluster.check_readiness(); })) return;

  RunRecord record(context);
  NodeSupervisor supervisor(context);
  FaultInjector faults(context, supervisor);
  Workload workload(context, record, faults);
  workload.populate_universe();

  workload.start_requests();
  faults.start_faults();
  context.simulation.run_for(context.config.fault_phase_duration);
  faults.heal_all();
  // The workload continues into the recovery, which is where retries meet new requests.
  context.simulation.run_for(2s);
  workload.stop_requests();

  if (check_liveness(context, workload)) record.read_back_and_check();
}

}  // namespace

RunResult run_seed(uint64_t seed, const RunOptions& options) {
  set_log_level(options.is_traced ? LogLevel::kDebug : LogLevel::kOff);
  const Counts initial_paths = read_path_counters();
  RunContext context(generate_run_config(seed, options));
  context.write_trace("{}", describe_run_config(context.config));
  run_phases(context);

  RunResult result = std::move(context.result);
  const Simulation& simulation = context.simulation;
  result.trace_hash = simulation.get_trace_hash();
  add_zero_request_counts(result.counts);
  for (const auto& [name, count] : read_path_counters())
    result.counts[name] = count - initial_paths.at(name);
  for (const auto& [name, count] : simulation.get_fault_counts())
    result.counts["fault." + name] = count;
  result.counts["total.events"] = simulation.get_event_count();
  result.counts["total.simulated_seconds"] = simulation.get_time() / 1s;
  return result;
}

}  // namespace subspace
