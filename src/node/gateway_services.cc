#include "node/gateway_services.h"

#include <algorithm>

#include "cluster/topology_format.h"

namespace subspace {
namespace {

GatewayOptions make_gateway_options(const GatewayServicesDependencies& dependencies) {
  GatewayOptions options = dependencies.options.gateway;
  options.epoch = dependencies.context.topology->epoch();
  return options;
}

// The nodes that clients may move to. Gateway-only nodes do not hear of each other's stop. So a
// stopping node avoids its own machine, and takes the stop of all data nodes for the cluster's.
std::vector<std::string> list_client_addresses(const LoopContext& context) {
  const internal::Topology& topology = *context.topology;
  const NodeId local_node = context.network.get_local_node();
  const internal::NodeRecord* local_record = find_node_record(topology, local_node);
  const bool is_stopping = local_record != nullptr && context.router.is_stopping(local_node);
  std::vector<std::string> addresses;
  std::vector<std::string> avoided_addresses;
  bool has_data_node = false;
  for (const internal::NodeRecord& record : topology.nodes()) {
    if (context.router.is_stopping(NodeId(record.id()))) continue;
    has_data_node |= !record.is_gateway_only();
    if (record.is_draining() || is_fenced(topology, record.id())) continue;
    const bool is_avoided = is_stopping && record.machine() == local_record->machine();
    // The nodes behind a load balancer share its address.
    auto& list = is_avoided ? avoided_addresses : addresses;
    if (std::ranges::count(list, record.client_address()) == 0)
      list.push_back(record.client_address());
  }
  if (!has_data_node) return {};
  return addresses.empty() ? avoided_addresses : addresses;
}

}  // namespace

GatewayServices::GatewayServices(GatewayServicesDependencies dependencies)
    : context(dependencies.context),
      validator(context.settings, dependencies.solar_system),
      shards(context.loop, context.network, context.router, context.settings),
      directory(
          dependencies.directory != nullptr
              ? *dependencies.directory
              : own_directory.emplace(context.loop, shards,
                                      Milliseconds(context.settings.subspace_retention_ms()))),
      views(context.loop, context.network, context.router, context.clock, context.settings,
            dependencies.solar_system, dependencies.options.view),
      operations(context.loop, context.settings, context.topology->cluster_id(), validator,
                 context.clock, shards, views, directory.subspaces),
      gateway({context.loop, context.settings, validator, dependencies.tokens, context.router,
               shards, directory, views, operations, context.clock, dependencies.definitions},
              context.network.get_local_node(), make_gateway_options(dependencies),
              std::move(dependencies.get_pressure), dependencies.group, dependencies.group_index) {
  const auto [local_node, local_loop] = context.network.get_local_endpoint();
  if (local_loop != kMainLoop ||
      find_node_record(*context.topology, local_node)->is_gateway_only()) {
    shards.enable_update_batching(context.clock, dependencies.options.replication.round_interval,
                                  std::move(dependencies.on_update_batch));
  }
}

void GatewayServices::apply_topology() {
  const internal::Topology& topology = *context.topology;
  const auto previous = std::exchange(applied_topology, context.topology);
  if (topology.settings_version() != previous->settings_version()) {
    if (own_directory)
      own_directory->subspaces.set_retention(
          Milliseconds(context.settings.subspace_retention_ms()));
    gateway.announce_settings(previous->settings());
  }
  shards.set_settings_version(topology.settings_version());
  gateway.set_cluster_addresses(list_client_addresses(context));
  gateway.get_redirect_policy().set_topology(topology);
  const internal::NodeRecord* record = find_node_record(topology, context.network.get_local_node());
  gateway.set_draining(record == nullptr || record->is_draining());
  gateway.set_slow(context.router.is_slow(context.network.get_local_node()));
}

Status GatewayServices::check_readiness() const {
  for (uint32_t index = 0; index < shards.get_shard_count(); ++index) {
    // A leadership transfer would otherwise fail the readiness probes of all nodes at once.
    if (shards.is_attached(ShardId(index)) || shards.is_changing_leader(ShardId(index))) continue;
    return absl::UnavailableError(fmt::format("shard {} has no reachable leader", index));
  }
  if (!views.is_complete()) return absl::UnavailableError("some shard has no current feed");
  return absl::OkStatus();
}

GatewayReport GatewayServices::make_report() const {
  const GatewayStatistics& statistics = gateway.get_statistics();
  const DeliveryWaits& deliveries = views.get_delivery_waits();
  GatewayReport report{check_readiness(), statistics, views.get_statistics()};
  report.waits = {
      {"update_ack", statistics.update_ack},
      {"update_delivery", deliveries.update_delivery},
      {"replay", deliveries.replay},
      {"correction", deliveries.correction},
      {"command", statistics.command},
      {"read", statistics.read},
      {"landing", statistics.landing},
      {"login", statistics.login},
      {"chat", statistics.chat},
      {"chat_delivery", statistics.chat_delivery},
      {"chat_broadcast", statistics.chat_broadcast},
  };
  const BufferAdmission& buffers = gateway.get_context().buffers;
  for (const auto& [name, pool] :
       {std::pair("input", BufferPool::kInput), {"output", BufferPool::kOutput}}) {
    report.budgets.push_back({name, buffers.get_used_bytes(pool), buffers.get_capacity_bytes(pool),
                              buffers.get_wait_count(pool)});
  }
  return report;
}

}  // namespace subspace
