#include "admin/budget_metrics.h"

#include <utility>

namespace subspace {
namespace {

void add_memory_budget(MetricSet& metrics, const MemoryBudgetSample& budget) {
  const MetricSet::Labels labels = {{"budget", budget.name}};
  metrics.add_gauge("memory_budget_used_bytes", "Used part of a memory budget", budget.used_bytes,
                    labels);
  metrics.add_gauge("memory_budget_capacity_bytes", "Its share of buffer_memory_mib",
                    budget.capacity_bytes, labels);
  if (!budget.wait_count) return;
  metrics.add_counter("memory_budget_waits", "Times that something had to wait for memory",
                      *budget.wait_count, labels);
}

void add_gateway_budgets(MetricSet& metrics, const GatewayReport& report) {
  for (const MemoryBudgetSample& budget : report.budgets) add_memory_budget(metrics, budget);
  metrics.add_counter("definition_cache_misses", "Those that were read from a replica",
                      report.views.definition_read_count);
  for (const auto& [name, kind] :
       {std::pair("storage", kStorageBudget), {"cpu", kCpuBudget}, {"reads", kReadRateBudget}}) {
    metrics.add_counter("account_budget_throttles", "Delays and refusals by an account's budget",
                        report.gateway.throttle_counts[kind], {{"budget", name}});
  }
}

}  // namespace

void add_budget_metrics(MetricSet& metrics, Node& node) {
  for (const GatewayReport& report : node.get_gateways().collect_reports())
    add_gateway_budgets(metrics, report);
  const DefinitionCache::Statistics cache = node.get_gateways().get_definitions().get_statistics();
  add_memory_budget(metrics, {"definitions", cache.used_bytes, cache.capacity_bytes});
  metrics.add_counter("definition_cache_requests", "Definitions that players asked for",
                      cache.request_count);
  const DataServices* data = node.find_data_services();
  if (data == nullptr || data->replicas == nullptr) return;
  const NodeOptions& options = node.get_context().options;
  add_memory_budget(metrics, {"log", data->replicas->get_log_memory_bytes(),
                              data->replicas->get_max_log_memory_bytes(),
                              data->replicas->get_counters().log_budget_waits});
  add_memory_budget(metrics, {"proposals", data->shard_server.get_queued_proposal_bytes(),
                              options.shard_server.max_proposal_queue_bytes});
}

}  // namespace subspace
