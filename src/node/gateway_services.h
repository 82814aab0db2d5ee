#pragma once

#include "gateway/gateway.h"
#include "model/validation.h"
#include "node/gateway_load_exchange.h"
#include "node/node_context.h"
#include "node/pressure_exchange.h"
#include "node/settings_service.h"
#include "node/universe_rules.h"
#include "operations/operator_service.h"
#include "shard_link/shard_client.h"
#include "shard_link/subspace_directory.h"
#include "view/view_service.h"

namespace subspace {

// What every member of a cluster runs. Each member uses only those declared before it.
struct GatewayServices {
  GatewayServices(NodeContext& node, const UniverseRules& rules, ControlChannel& channel);

  // Call it after the topology has changed, or some node has begun or ceased to stop.
  void apply_topology(const NodeContext& node);
  std::vector<std::pair<const char*, const WaitHistogram*>> list_waits() const;
  // Empty unless this is a gateway-only node that can take players.
  std::optional<internal::GatewayLoad> find_load(NodeContext& node) const;

  RequestValidator validator;
  SubspaceDirectory directory;
  ShardClient shards;
  ViewService views;
  SettingsService settings_service;
  OperatorService operations;
  PressureExchange pressures;
  DefinitionCache definitions;
  Gateway gateway;
  GatewayLoadExchange loads;
};

}  // namespace subspace
