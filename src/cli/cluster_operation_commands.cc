#include <algorithm>

#include <absl/strings/str_join.h>

#include "cli/cluster_output.h"
#include "cli/commands.h"
#include "cluster/topology_format.h"
#include "deployment/cluster_calls.h"
#include "deployment/cluster_directory.h"

namespace subspace {
namespace {

struct OperationArguments {
  ConnectionArguments connection;
  std::vector<uint64_t> node_ids;
  std::vector<std::string> node_urls;
  uint64_t stall_timeout_s = 600;
  bool skips_wait = false;
  bool is_cancellation = false;
  bool accepts_data_loss = false;
};

std::string describe_remaining_players(const internal::ClusterStatus& status) {
  uint64_t player_count = 0;
  for (const internal::NodeStatus& node : status.nodes()) {
    if (node.record().is_draining()) player_count += node.report().player_count();
  }
  return player_count == 0 ? "" : fmt::format("{} players to move", player_count);
}

std::string describe_remaining_moves(const internal::ClusterStatus& status) {
  if (status.is_balanced()) return describe_remaining_players(status);
  int64_t move_count = 0;
  for (const internal::GroupHealth& group : status.groups()) {
    const internal::Placement& placement = group.placement();
    move_count += placement.arriving_nodes_size();
    move_count += std::ranges::count_if(placement.target_nodes(), [&](uint32_t node) {
      return std::ranges::count(placement.nodes(), node) == 0;
    });
  }
  return move_count == 0 ? "planning moves" : fmt::format("{} replicas to move", move_count);
}

// Waits for `topology_version` and, unless --no-wait is set, for the moves that follow from it.
Status wait_for_change(const OperationArguments& arguments, uint64_t topology_version) {
  const auto describe_wait = [&](const internal::ClusterStatus& status) -> std::string {
    if (status.topology_version() < topology_version) return "waiting for the new topology";
    for (const internal::NodeStatus& node : status.nodes()) {
      if (node.has_report() || node.record().is_draining() || arguments.skips_wait) continue;
      if (std::ranges::count(arguments.node_ids, node.record().id()) == 0) continue;
      return fmt::format("node {} is unreachable at {}", node.record().id(),
                         node.record().peer_address());
    }
    return arguments.skips_wait ? "" : describe_remaining_moves(status);
  };
  return wait_and_print_status(arguments.connection, arguments.stall_timeout_s * 1s, describe_wait);
}

Status show_status(const ConnectionArguments& connection) {
  SUBSPACE_ASSIGN_OR_RETURN(const AdminClient member, connection.find_member());
  SUBSPACE_ASSIGN_OR_RETURN(const internal::ClusterStatus status, get_cluster_status(member));
  print_cluster_status(status, connection.prints_json);
  return absl::OkStatus();
}

// The nodes of the manifest that have never been members.
StatusOr<std::vector<std::string>> list_new_urls(const std::string& directory,
                                                 const AdminClient& member) {
  SUBSPACE_ASSIGN_OR_RETURN(const auto cluster, ClusterDirectory::open(directory));
  SUBSPACE_ASSIGN_OR_RETURN(const auto topology,
                            member.get_message<internal::Topology>("/v1/cluster/topology"));
  std::vector<std::string> urls;
  for (const internal::NodeManifest& node : cluster.get_manifest().nodes()) {
    if (find_node_record(topology, NodeId(node.id())) == nullptr &&
        std::ranges::count(topology.removed_node_ids(), node.id()) == 0) {
      urls.push_back(node.admin_url());
    }
  }
  if (!urls.empty()) return urls;
  return absl::FailedPreconditionError(
      "cluster.json lists no new node; run `subspace cluster configure`, or pass the nodes' URLs");
}

Status add_nodes(const OperationArguments& arguments) {
  SUBSPACE_ASSIGN_OR_RETURN(const AdminClient member, arguments.connection.find_member());
  std::vector<std::string> urls = arguments.node_urls;
  if (urls.empty()) {
    SUBSPACE_ASSIGN_OR_RETURN(urls, list_new_urls(arguments.connection.directory, member));
  }
  std::vector<AdminClient> new_nodes;
  for (const std::string& url : urls) new_nodes.emplace_back(member).url = url;
  SUBSPACE_ASSIGN_OR_RETURN(const auto request, make_add_request(member, new_nodes));
  SUBSPACE_ASSIGN_OR_RETURN(const uint64_t version, change_membership(member, "add", request));
  OperationArguments wait_arguments = arguments;
  for (const auto& record : request.nodes()) wait_arguments.node_ids.push_back(record.id());
  return wait_for_change(wait_arguments, version);
}

Status drain_nodes(const OperationArguments& arguments) {
  internal::DrainNodes request;
  request.mutable_node_ids()->Assign(arguments.node_ids.begin(), arguments.node_ids.end());
  request.set_cancel(arguments.is_cancellation);
  SUBSPACE_ASSIGN_OR_RETURN(const AdminClient member, arguments.connection.find_member());
  SUBSPACE_ASSIGN_OR_RETURN(const uint64_t version, change_membership(member, "drain", request));
  return wait_for_change(arguments, version);
}

Status remove_nodes(const OperationArguments& arguments) {
  internal::RemoveNodes request;
  request.mutable_node_ids()->Assign(arguments.node_ids.begin(), arguments.node_ids.end());
  SUBSPACE_ASSIGN_OR_RETURN(const AdminClient member, arguments.connection.find_member());
  SUBSPACE_ASSIGN_OR_RETURN(const uint64_t version, change_membership(member, "remove", request));
  internal::ControlResult result;
  result.set_topology_version(version);
  if (arguments.connection.prints_json) {
    fmt::print("{}", encode_json(result, JsonDefaults::kOmit));
  } else {
    fmt::print("Removed from the cluster: {}. Stop the processes and delete their data.\n",
               absl::StrJoin(arguments.node_ids, ", "));
  }
  return absl::OkStatus();
}

Status recover_cluster(const OperationArguments& arguments) {
  if (!arguments.accepts_data_loss) {
    return absl::FailedPreconditionError(
        "recovery loses any acknowledged write that only the named nodes hold, and they can never "
        "rejoin; pass --accept-data-loss to go on");
  }
  internal::RecoverCluster request;
  request.mutable_lost_node_ids()->Assign(arguments.node_ids.begin(), arguments.node_ids.end());
  SUBSPACE_ASSIGN_OR_RETURN(const AdminClient member, arguments.connection.find_member());
  SUBSPACE_ASSIGN_OR_RETURN(const auto result, member.post_message("/v1/cluster/recover", request));
  fmt::print(stderr, "{} replicas have stopped waiting.\n", result.recovered_replica_count());
  return wait_and_print_status(
      arguments.connection, 30s, [](const internal::ClusterStatus& status) {
        const uint32_t group_count = status.leaderless_group_count();
        return group_count == 0 ? "" : fmt::format("{} groups have no leader", group_count);
      });
}

void add_wait_options(CommandLine& command, OperationArguments& arguments) {
  command.add_flag("--no-wait", arguments.skips_wait, "Return while replicas are still moving");
  command.add_option("--stall-timeout", arguments.stall_timeout_s, {1, 86'400},
                     "Fail after this many seconds without progress");
}

OperationArguments& set_node_action(CommandLine& command,
                                    Status (*action)(const OperationArguments&)) {
  OperationArguments& arguments = command.set_action(action);
  command.add_option("node_ids", arguments.node_ids, {1, UINT32_MAX}, "", Presence::kRequired);
  arguments.connection.add_options(command);
  return arguments;
}

}  // namespace

void add_cluster_operation_commands(CommandLine& cluster) {
  CommandLine status = cluster.add_command("status", "Show the health of nodes and groups");
  status.set_action(show_status).add_options(status);

  CommandLine add = cluster.add_command("add", "Add running nodes and move replicas to them");
  OperationArguments& add_arguments = add.set_action(add_nodes);
  add.add_option("node_urls", add_arguments.node_urls,
                 "The new nodes' HTTP APIs; by default those of all new nodes in cluster.json");
  add_arguments.connection.add_options(add);
  add_wait_options(add, add_arguments);

  CommandLine drain = cluster.add_command("drain", "Move replicas and players off nodes");
  OperationArguments& drain_arguments = set_node_action(drain, drain_nodes);
  drain.add_flag("--cancel", drain_arguments.is_cancellation, "Return the nodes to service");
  add_wait_options(drain, drain_arguments);

  CommandLine remove = cluster.add_command("remove", "Remove drained nodes for good");
  set_node_action(remove, remove_nodes);

  CommandLine recover =
      cluster.add_command("recover", "Let restarted replicas go on without lost nodes");
  recover.add_flag("--accept-data-loss",
                   set_node_action(recover, recover_cluster).accepts_data_loss,
                   "Confirm that writes which only those nodes hold may be lost");
}

}  // namespace subspace
