#include <algorithm>

#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/shared_arguments.h"
#include "cluster/topology_format.h"
#include "deployment/cluster_calls.h"
#include "deployment/cluster_directory.h"
#include "net/address.h"

namespace subspace {
namespace {

struct HostArguments {
  std::string directory = kDefaultClusterDirectory;
  std::vector<std::string> entries;
};

Status move_hosts(const HostArguments& arguments) {
  SUBSPACE_ASSIGN_OR_RETURN(auto directory, ClusterDirectory::open(arguments.directory));
  std::map<NodeId, std::string> new_hosts;
  std::vector<NodeId> moved_nodes;
  for (const std::string& entry : arguments.entries) {
    const size_t separator = entry.find('=');
    const std::string new_host = entry.substr(separator + 1);
    if (separator == std::string::npos || (!is_ip_address(new_host) && !is_host_name(new_host))) {
      return absl::InvalidArgumentError(fmt::format("\"{}\" is not OLD_HOST=NEW_HOST", entry));
    }
    const std::string old_host = entry.substr(0, separator);
    SUBSPACE_ASSIGN_OR_RETURN(const auto nodes, directory.list_host_nodes(old_host));
    for (const NodeId node : nodes) {
      if (!new_hosts.emplace(node, new_host).second) {
        return absl::InvalidArgumentError(fmt::format("host {} is listed twice", old_host));
      }
      moved_nodes.push_back(node);
    }
  }
  SUBSPACE_RETURN_IF_ERROR(directory.move_nodes(new_hosts));
  fmt::print(
      "Rewrote node.toml, node.crt and node.key of these nodes: {}.\n"
      "Copy those files to their hosts, and restart the nodes with their data.\n",
      fmt::join(moved_nodes, ", "));
  return absl::OkStatus();
}

// Passes if no member answers, as before the first start.
Status check_not_members(const std::vector<AdminClient>& clients,
                         const std::vector<NodeId>& nodes) {
  const StatusOr<AdminClient> member = find_cluster_member(clients);
  if (absl::IsUnauthenticated(member.status())) return member.status();
  if (!member.ok()) return absl::OkStatus();
  SUBSPACE_ASSIGN_OR_RETURN(const auto topology,
                            member->get_message<internal::Topology>("/v1/cluster/topology"));
  for (const NodeId node : nodes) {
    if (find_node_record(topology, node) == nullptr) continue;
    return absl::FailedPreconditionError(
        fmt::format("node {0} is a member of the cluster; run `subspace cluster drain {0}` and "
                    "`subspace cluster remove {0}` first",
                    node));
  }
  return absl::OkStatus();
}

Status remove_hosts(const HostArguments& arguments) {
  SUBSPACE_ASSIGN_OR_RETURN(auto directory, ClusterDirectory::open(arguments.directory));
  std::vector<NodeId> removed_nodes;
  for (const std::string& host : arguments.entries) {
    SUBSPACE_ASSIGN_OR_RETURN(const auto nodes, directory.list_host_nodes(host));
    std::ranges::copy(nodes, std::back_inserter(removed_nodes));
  }
  const std::vector<AdminClient> all_clients = directory.make_admin_clients();
  directory.erase_nodes(removed_nodes);
  // A mistyped host may be anybody's, so it is contacted only if no other node speaks for the
  // cluster.
  const StatusOr<ClusterMember> member = select_cluster_member(directory.make_admin_clients());
  const bool is_confirmed = member.ok() && member->reaches_all_shards();
  SUBSPACE_RETURN_IF_ERROR(
      check_not_members(is_confirmed ? std::vector{member->client} : all_clients, removed_nodes));
  SUBSPACE_RETURN_IF_ERROR(directory.write_manifest());
  fmt::print("Removed these nodes from cluster.json: {}. {}\n", fmt::join(removed_nodes, ", "),
             is_confirmed ? "Their directories can be deleted."
                          : "No running cluster has confirmed that it does not need them, so keep "
                            "their directories if they have ever been members.");
  return absl::OkStatus();
}

void add_host_options(CommandLine command, Status (*action)(const HostArguments&),
                      const std::string& entry_description) {
  HostArguments& arguments = command.set_action(action);
  command.add_option("hosts", arguments.entries, entry_description, Presence::kRequired);
  add_cluster_directory_option(command, arguments.directory);
}

}  // namespace

void add_cluster_host_commands(CommandLine& cluster) {
  CommandLine host = cluster.add_group("host", "Correct the hosts of the cluster directory");
  add_host_options(
      host.add_command("move", "Rewrite configuration and certificates for hosts' new addresses"),
      move_hosts, "Each is OLD_HOST=NEW_HOST");
  add_host_options(host.add_command("remove", "Remove hosts whose nodes are not members"),
                   remove_hosts, "As they were passed to `subspace cluster configure`");
}

}  // namespace subspace
