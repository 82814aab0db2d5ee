#include "admin/admin_routes.h"

#include <algorithm>

#include "admin/cluster_routes.h"
#include "admin/dashboard_routes.h"
#include "admin/metrics_route.h"
#include "admin/openapi_route.h"
#include "admin/operator_routes.h"
#include "metadata/cluster_status.h"
#include "subspace/internal/control.pb.h"

namespace subspace {
namespace {

void add_probe_route(RouteTable& routes, std::string path, std::string summary,
                     std::function<Status()> check) {
  const auto handler = [check](const HttpRequest& /*request*/, const HttpResponder& respond) {
    const Status status = check();
    respond(status.ok() ? HttpResponse{kHttpOk, "ok\n", "text/plain"}
                        : make_error_response(status));
  };
  routes.add_route(std::move(path),
                   {.summary = std::move(summary), .access = Access::kPublic, .handler = handler});
}

void add_reachability(Node& node, internal::NodeIdentity& identity) {
  const internal::Topology& topology = *node.find_topology();
  identity.set_topology_version(topology.version());
  const ShardClient& shards = node.find_gateway_services()->shards;
  uint32_t unreachable_count = 0;
  for (uint32_t index = 0; index < shards.get_shard_count(); ++index) {
    unreachable_count += !shards.is_attached(ShardId(index));
  }
  identity.set_unreachable_shard_count(unreachable_count);
  const NodeContext& context = node.get_context();
  identity.set_reachable_data_node_count(std::ranges::count_if(
      list_data_nodes(topology),
      [&](NodeId peer) { return peer == context.id || context.mesh.is_link_up(peer); }));
  *identity.mutable_excluded_node_ids() = topology.fenced_node_ids();
  identity.mutable_excluded_node_ids()->MergeFrom(topology.removed_node_ids());
}

internal::NodeIdentity get_identity(const AdminContext& context) {
  internal::NodeIdentity identity;
  *identity.mutable_record() = context.record;
  identity.set_has_orphaned_records(
      context.node.get_context().restore_target.has_orphaned_records());
  identity.set_cluster_name(context.node.get_context().topologies.get_join_policy().cluster_name);
  if (const internal::Topology* topology = context.node.find_topology()) {
    identity.set_cluster_name(get_cluster_name(*topology));
    identity.set_cluster_id(topology->cluster_id());
    identity.set_is_member(find_node_record(*topology, NodeId(context.record.id())) != nullptr);
  }
  if (identity.is_member() && context.node.find_gateway_services() != nullptr) {
    add_reachability(context.node, identity);
  }
  return identity;
}

void add_node_routes(RouteTable& routes, const AdminContext& context) {
  add_probe_route(routes, "/healthz", "Succeeds while the event loops run",
                  [&] { return context.node.get_context().check_loops_run(); });
  add_probe_route(routes, "/readyz", "Succeeds while the node should receive players", [&] {
    SUBSPACE_RETURN_IF_ERROR(context.node.get_context().check_loops_run());
    return context.node.check_local_readiness();
  });
  routes.add_json_route<NoBody, NoBody>(
      "/v1/cluster/ready", "Succeeds while this node reaches every shard and its replicas serve",
      [&](const NoBody& /*request*/, const auto& respond) {
        const Status status = context.node.check_readiness();
        if (!status.ok()) return respond(status);
        respond(NoBody());
      });
  routes.add_json_route<NoBody, internal::NodeIdentity>(
      "/v1/node", "This process's id, addresses and cluster",
      [&](const NoBody& /*request*/, const auto& respond) { respond(get_identity(context)); },
      Access::kModerator);
  routes.add_json_route<internal::ReloadNode, NoBody>(
      "/v1/node/reload", "Reads this node's configuration again, as SIGHUP does",
      [&](const internal::ReloadNode& /*request*/, const auto& respond) {
        const Status status = context.reload_config();
        if (!status.ok()) return respond(status);
        respond(NoBody());
      });
  routes.add_json_route<NoBody, internal::Topology>(
      "/v1/cluster/topology", "The settings, nodes and placements that this node knows",
      [&](const NoBody& /*request*/, const auto& respond) {
        const internal::Topology* topology = context.node.find_topology();
        if (topology == nullptr) return respond(context.node.check_readiness());
        respond(*topology);
      });
  routes.add_json_route<internal::Topology, NoBody>(
      "/v1/cluster/init", "Founds a cluster",
      [&](const internal::Topology& topology, const auto& respond) {
        const Status status = context.node.initialize(topology);
        if (!status.ok()) return respond(status);
        respond(NoBody());
      });
}

}  // namespace

void add_admin_routes(RouteTable& routes, const AdminContext& context) {
  add_node_routes(routes, context);
  add_cluster_routes(routes, context.node);
  add_metrics_route(routes, context);
  add_operator_routes(routes, context.node);
  add_dashboard_routes(routes);
  add_openapi_route(routes);
}

}  // namespace subspace
