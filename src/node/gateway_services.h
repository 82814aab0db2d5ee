#pragma once

#include "gateway/gateway.h"
#include "model/validation.h"
#include "node/gateway_report.h"
#include "node/loop_context.h"
#include "node/node_options.h"
#include "operations/operator_service.h"
#include "shard_link/directory_barrier.h"
#include "view/view_service.h"

namespace subspace {

struct GatewayServicesDependencies {
  LoopContext& context;
  const NodeOptions& options;
  const SolarSystem& solar_system;
  const TokenVerifier& tokens;
  DefinitionCache& definitions;
  // That of the main loop's services, or null for those.
  NodeDirectory* directory;
  // Null if the loop takes no clients.
  GatewayGroup* group;
  size_t group_index;
  Callback<double()> get_pressure;
  // See ShardClient::enable_update_batching().
  Task on_update_batch;
};

// The services with which one loop serves players and operators. Each gateway loop runs them, and
// so does the main loop, for the HTTP API and the shards' coordinators. Each member uses only those
// declared before it.
struct GatewayServices {
  explicit GatewayServices(GatewayServicesDependencies dependencies);

  // Call it after the topology has changed, or some node has begun or ceased to stop.
  void apply_topology();
  // OK if this loop reaches every shard.
  Status check_readiness() const;
  GatewayReport make_report() const;

  LoopContext& context;
  RequestValidator validator;
  ShardClient shards;
  // Only the main loop has one.
  std::optional<NodeDirectory> own_directory;
  NodeDirectory& directory;
  ViewService views;
  OperatorService operations;
  Gateway gateway;
  // The one that apply_topology() last saw.
  std::shared_ptr<const internal::Topology> applied_topology = context.topology;
};

}  // namespace subspace
