#include "simulation/seed_run.h"

#include "common/path_counter.h"
#include "simulation/backup_check.h"
#include "simulation/cluster_operator.h"
#include "simulation/event_consumer.h"
#include "simulation/liveness.h"
#include "simulation/node_costs.h"
#include "simulation/object_store_faults.h"
#include "simulation/replica_comparison.h"
#include "simulation/trace_log.h"

namespace subspace {
namespace {

Counts read_path_counters() {
  Counts counts;
  for (const PathCounter* counter : get_path_counters()) {
    counts[fmt::format("path.{}", counter->get_name())] = counter->get_count();
  }
  return counts;
}

std::optional<SimulatedBackup> run_fault_phase(RunContext& context, const World& world) {
  Simulation& simulation = context.simulation;
  const Duration end_time = simulation.get_time() + context.config.fault_phase_duration;
  std::optional<SimulatedBackup> newest_backup;
  while (context.config.takes_backup && simulation.get_time() + 3s < end_time) {
    simulation.run_for(context.get_random().generate_duration({0s, 3s}));
    StatusOr<SimulatedBackup> backup = take_backup(context, world);
    context.write_trace("backup: {}", backup.status().ToString());
    ++context.result.counts[backup.ok() ? "operation.backup" : "operation.backup_interrupted"];
    if (backup.ok()) newest_backup = *std::move(backup);
  }
  simulation.run_for(std::max(end_time - simulation.get_time(), 0ns));
  return newest_backup;
}

void run_phases(RunContext& context) {
  SUBSPACE_CHECK(context.cluster.initialize().ok());
  if (!wait_until_ok(context, 30s, [&] { return context.cluster.check_readiness(); })) return;

  RunRecord record(context);
  NodeSupervisor supervisor(context);
  FaultInjector faults(context, supervisor);
  ClusterOperator cluster_operator(context, supervisor);
  Workload workload(context, record, faults);
  workload.populate_universe();

  workload.start_requests();
  EventConsumer event_consumer(context, workload.get_world());
  faults.start_faults();
  start_object_store_faults(context);
  cluster_operator.start_changes();
  const std::optional<SimulatedBackup> backup = run_fault_phase(context, workload.get_world());
  faults.heal_all();
  cluster_operator.stop_changes();
  // The workload continues into the recovery, which is where retries meet new requests.
  context.simulation.run_for(2s);
  workload.stop_requests();
  faults.cancel_pending_crashes();

  if (!wait_until_ok(context, 60s, [&] { return cluster_operator.check_balance(); })) return;
  if (context.config.options.node_count > 0) count_node_costs(context);
  compare_replicas(context);
  if (context.config.ends_with_cut_link) cut_link_permanently(context);
  if (!check_liveness(context, workload, supervisor)) return;
  event_consumer.check_stream();
  record.read_back_and_check();
  // An interrupted backup holds deletions back for a minute.
  if (!wait_until_ok(context, 90s, [&] { return check_object_store(context); })) return;
  if (!backup) return;
  ++context.result.counts["operation.restore"];
  if (const Status status = check_restore(context, *backup); !status.ok()) {
    context.add_failure("restore: " + status.ToString());
  }
}

}  // namespace

RunResult run_seed(uint64_t seed, const RunOptions& options) {
  const Counts initial_paths = read_path_counters();
  RunContext context(choose_object_store(generate_run_config(seed, options)));
  const TraceLog trace_log(context);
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
