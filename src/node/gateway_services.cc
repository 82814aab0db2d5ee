#include "node/gateway_services.h"

#include "cluster/topology_format.h"

namespace subspace {
namespace {

bool is_gateway_only(const NodeContext& node) {
  const internal::NodeRecord* record = find_node_record(*node.topologies.find_topology(), node.id);
  return record != nullptr && record->is_gateway_only();
}

GatewayOptions make_gateway_options(const NodeContext& node) {
  GatewayOptions options = node.options.gateway;
  options.epoch = node.topologies.find_topology()->epoch();
  return options;
}

// The nodes that clients may move to. Gateway-only nodes do not hear of each other's stop. So a
// stopping node avoids its own machine, and takes the stop of all data nodes for the cluster's.
std::vector<std::string> list_client_addresses(const NodeContext& node) {
  const internal::Topology& topology = *node.topologies.find_topology();
  const internal::NodeRecord* local_record = find_node_record(topology, node.id);
  const bool is_stopping = local_record != nullptr && node.router.is_stopping(node.id);
  std::vector<std::string> addresses;
  std::vector<std::string> avoided_addresses;
  bool has_data_node = false;
  for (const internal::NodeRecord& record : topology.nodes()) {
    if (node.router.is_stopping(NodeId(record.id()))) continue;
    has_data_node |= !record.is_gateway_only();
    if (record.is_draining() || is_fenced(topology, record.id())) continue;
    const bool is_avoided = is_stopping && record.machine() == local_record->machine();
    (is_avoided ? avoided_addresses : addresses).push_back(record.client_address());
  }
  if (!has_data_node) return {};
  return addresses.empty() ? avoided_addresses : addresses;
}

}  // namespace

GatewayServices::GatewayServices(NodeContext& node, const UniverseRules& rules,
                                 ControlChannel& channel)
    : validator(rules.settings, rules.solar_system),
      directory(node.loop, Milliseconds(rules.settings.subspace_retention_ms())),
      shards(node.loop, node.mesh, node.router, rules.settings),
      views(node.loop, node.mesh, node.router, node.clock, rules.settings, rules.solar_system,
            node.options.view),
      settings_service(node, channel, shards),
      operations(node.loop, rules.settings, node.topologies.find_topology()->cluster_id(),
                 validator, node.clock, shards, views, directory),
      pressures(node.loop, node.mesh, [&node] { return node.get_pressure(); }),
      definitions(node.options.gateway.definition_cache_bytes),
      gateway({node.loop, rules.settings, validator, node.tokens, node.router, shards, directory,
               views, operations, node.clock, definitions},
              node.id, make_gateway_options(node), [this] { return pressures.get_pressure(); }),
      loads(node, gateway.get_redirect_policy().get_pool(),
            [this, &node] { return find_load(node); }) {
  shards.set_directory_listener(&directory);
  if (is_gateway_only(node)) {
    shards.enable_update_batching(node.clock, node.options.replication.round_interval);
  }
  operations.set_settings_handler(
      std::bind_front(&SettingsService::change_settings, &settings_service));
}

std::vector<std::pair<const char*, const WaitHistogram*>> GatewayServices::list_waits() const {
  const GatewayStatistics& statistics = gateway.get_statistics();
  const DeliveryWaits& deliveries = views.get_delivery_waits();
  return {
      {"update_ack", &statistics.update_ack},
      {"update_delivery", &deliveries.update_delivery},
      {"replay", &deliveries.replay},
      {"correction", &deliveries.correction},
      {"command", &statistics.command},
      {"read", &statistics.read},
      {"landing", &statistics.landing},
      {"login", &statistics.login},
      {"chat", &statistics.chat},
      {"chat_delivery", &statistics.chat_delivery},
      {"chat_broadcast", &statistics.chat_broadcast},
  };
}

std::optional<internal::GatewayLoad> GatewayServices::find_load(NodeContext& node) const {
  if (!is_gateway_only(node) || node.router.is_stopping(node.id)) return std::nullopt;
  internal::GatewayLoad load;
  load.set_node_id(node.id.value);
  load.set_player_count(gateway.get_statistics().player_count);
  load.set_pressure(static_cast<float>(node.get_pressure()));
  return load;
}

void GatewayServices::apply_topology(const NodeContext& node) {
  const internal::Topology& topology = *node.topologies.find_topology();
  shards.set_settings_version(topology.settings_version());
  pressures.set_topology(topology);
  gateway.set_cluster_addresses(list_client_addresses(node));
  gateway.get_redirect_policy().set_topology(topology);
  const internal::NodeRecord* record = find_node_record(topology, node.id);
  gateway.set_draining(record == nullptr || record->is_draining());
}

}  // namespace subspace
